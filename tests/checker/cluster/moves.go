package cluster

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// MoveSlots runs `lockstep resize` over and over, which in turn drains the last partition and fills it again.
// A fault may stop a resize, but no copy may turn out wrong. Call finish once every node is back: the resize
// that is under way must then succeed within patience, if need be by being run once more.
func (c *Cluster) MoveSlots(patience time.Duration) (finish func()) {
	c.movesSlots = true
	ctx, cancel := context.WithCancel(context.Background())
	var healed atomic.Bool
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for done, stopped := 0, 0; ; {
			isLastTry := healed.Load()
			output, err := c.resize(ctx, done%2 == 0)
			switch {
			case err != nil && (isLastTry || strings.Contains(output, "hash")):
				c.recorder.Incident("lockstep resize: %v\n%s", err, output)
				return
			case err != nil:
				stopped++
				time.Sleep(200 * time.Millisecond)
			case healed.Load():
				fmt.Fprintf(os.Stderr, "%d resizes were done, and %d tries were stopped by faults\n", done+1, stopped)
				return
			default:
				done++
			}
		}
	}()
	return func() {
		healed.Store(true)
		defer time.AfterFunc(patience, cancel).Stop()
		<-ended
	}
}

// SlotOwners gives the node's slot map, in which slot S belongs to the partition at S modulo the length.
func (c *Cluster) SlotOwners(node *Node) (owners []int, err error) {
	if !c.movesSlots {
		for partition := range c.Partitions {
			owners = append(owners, partition)
		}
		return owners, nil
	}
	var config struct {
		Owners []int `json:"slot_owners"`
	}
	output, err := exec.Command(c.program, "config", "--json", "--endpoint", node.Address()).CombinedOutput()
	if err != nil || json.Unmarshal(output, &config) != nil || len(config.Owners) == 0 {
		return nil, fmt.Errorf("%s gives no slot map (%v): %s", node, err, output)
	}
	return config.Owners, nil
}

func (c *Cluster) resize(ctx context.Context, drainsLast bool) (string, error) {
	var endpoints []string
	for _, node := range c.Sequencers() {
		endpoints = append(endpoints, node.Address())
	}
	args := []string{"resize", "--endpoint", strings.Join(endpoints, ","), "--partitions", fmt.Sprint(len(c.Partitions))}
	if drainsLast {
		args = append(args, "--isolate", "checker")
	}
	command := exec.CommandContext(ctx, c.program, args...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	output, err := command.CombinedOutput()
	return string(output), err
}
