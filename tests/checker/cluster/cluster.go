// Package cluster runs a real cluster on this machine, one `lockstep node` process a node, and can
// break its processes, disks and network. It needs Linux, and no privileges.
//
// Each node has a loopback address of its own, in a range drawn at random, so that several
// clusters can run at once on the same ports.
package cluster

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"lockstep/checker/history"
)

const (
	Zones     = 3
	firstPort = 14000
	MostNodes = 250
)

// Checkpoints are frequent and the cache is tiny, so that trimming, eviction and state transfer happen
// within seconds.
const settings = "[settings]\ncheckpoint_interval_s = 1\ncache_mb = 1\n"

type Cluster struct {
	Lanes, Partitions [][]*Node // each by zone
	Nodes             []*Node
	Network           *Network
	program, dir, id  string
	clockShifter      string
	recorder          *history.Recorder
	movesSlots        bool
}

// Start runs every node, and founds the cluster. Each node delays what it sends to its peers by linkDelay.
func Start(recorder *history.Recorder, program, clockShifter, dir string, lanes, partitions int, linkDelay time.Duration) (*Cluster, error) {
	var id [8]byte
	if _, err := rand.Read(id[:]); err != nil {
		return nil, err
	}
	subnet := fmt.Sprintf("127.%d.%d", 1+id[0]%250, id[1])
	c := &Cluster{Network: newNetwork(), program: program, clockShifter: clockShifter, dir: dir, id: fmt.Sprintf("%x", id), recorder: recorder}
	c.Lanes = c.addGroups("seq", lanes, subnet)
	c.Partitions = c.addGroups("rep", partitions, subnet)
	header := fmt.Sprintf("id = \"%x\"\npartitions = %d\nlanes = %d\n\n%s", id, partitions, lanes, settings)
	if linkDelay > 0 {
		header += fmt.Sprintf("link_delay_us = %d\n", linkDelay.Microseconds())
	}
	for _, node := range c.Nodes {
		if err := c.configure(node, header); err != nil {
			c.Stop()
			return nil, err
		}
	}
	for _, node := range c.Nodes {
		if err := node.Start(); err != nil {
			c.Stop()
			return nil, err
		}
	}
	if output, err := exec.Command(program, "init", "--endpoint", c.Nodes[0].Address()).CombinedOutput(); err != nil {
		c.Stop()
		return nil, fmt.Errorf("lockstep init: %w: %s", err, output)
	}
	return c, nil
}

func (c *Cluster) addGroups(role string, count int, subnet string) [][]*Node {
	groups := make([][]*Node, count)
	for group := range groups {
		for zone := 0; zone < Zones; zone++ {
			index := len(c.Nodes)
			node := &Node{Name: fmt.Sprintf("%s-%d-%d", role, group, zone), Zone: zone, cluster: c, index: index}
			node.host = fmt.Sprint(subnet, ".", index+1)
			groups[group], c.Nodes = append(groups[group], node), append(c.Nodes, node)
		}
	}
	return groups
}

// configure writes the node's own cluster file, in which every peer is behind the proxy.
func (c *Cluster) configure(node *Node, text string) error {
	for _, peer := range c.Nodes {
		text += fmt.Sprintf("\n[[node]]\nname = %q\napi = %q\npeer = %q\n", peer.Name, peer.Address(), peer.peerAddressFor(node))
		if peer != node {
			if err := c.Network.listen(node, peer); err != nil {
				return err
			}
		}
	}
	if err := node.shiftClock(0); err != nil {
		return err
	}
	return os.WriteFile(node.path(".toml"), []byte(text), 0o644)
}

func (c *Cluster) Sequencers() []*Node { return c.Nodes[:Zones*len(c.Lanes)] }

func (c *Cluster) Replicas() []*Node { return c.Nodes[Zones*len(c.Lanes):] }

// Verify runs `lockstep verify`, as an operator would. It reads every stored row, so it may be the
// first to meet a flipped bit. It may blame a flipped node once, and must then pass.
func (c *Cluster) Verify() {
	verify := exec.Command(c.program, "verify", "--timeout", "60", "--endpoint", c.Nodes[0].Address())
	output, err := verify.CombinedOutput()
	if err == nil {
		return
	}
	_, damaged, isExcused := strings.Cut(string(output), "DAMAGED: the stored rows of ")
	for _, node := range c.Nodes {
		if strings.Contains(damaged, node.Name) {
			isExcused, node.flipped = isExcused && node.flipped, false
		}
	}
	if isExcused && !strings.Contains(string(output), "DIFFERENT") {
		c.Verify()
	} else {
		c.recorder.Incident("lockstep verify: %v\n%s", err, output)
	}
}

// Report is what `lockstep status` prints when it asks this node.
func (c *Cluster) Report(through *Node) (string, error) {
	output, err := exec.Command(c.program, "status", "--endpoint", through.Address()).CombinedOutput()
	return string(output), err
}

// Recover runs `lockstep recover`, and returns what it printed. The error is nil if it exited with 0.
func (c *Cluster) Recover(through *Node, flags ...string) (string, error) {
	args := append([]string{"recover", "--endpoint", through.Address()}, flags...)
	output, err := exec.Command(c.program, args...).CombinedOutput()
	return string(output), err
}

// Stop kills every node and removes its note, and then reads the logs for panics that did not end
// a process.
func (c *Cluster) Stop() {
	for _, node := range c.Nodes {
		node.Kill()
	}
	c.RemoveNotes()
	c.Network.close()
	for _, node := range c.Nodes {
		for _, line := range node.logLines() {
			if strings.Contains(line, "panicked") {
				c.recorder.Incident("%s: %s", filepath.Base(node.path(".log")), line)
			}
		}
	}
}
