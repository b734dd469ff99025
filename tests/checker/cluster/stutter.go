// A machine that is slow but never silent, and the handovers with which the cluster answers it.

package cluster

import (
	"io"
	"math/rand"
	"os"
	"regexp"
	"syscall"
	"time"
)

// Stutter stops the node's process half of the time, for 5 to 25 ms at once, until end is called.
func (n *Node) Stutter(seed int64) (end func()) {
	process, random := n.process, rand.New(rand.NewSource(seed))
	ending, ended := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(ended)
		for {
			for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
				_ = process.Signal(signal) // A process that has ended is reported elsewhere.
				time.Sleep(time.Duration(5+random.Intn(21)) * time.Millisecond)
			}
			select {
			case <-ending:
				return
			default:
			}
		}
	}()
	return func() { close(ending); <-ended }
}

var handover = regexp.MustCompile(`handing over to (seq-\d+-\d+)\D`)

// AwaitHandover calls provoke, and returns the successor as soon as the node logs a handover, as
// docs/runbook.md says it does. The successor is nil if the node logs none within the limit.
func (n *Node) AwaitHandover(limit time.Duration, provoke func()) (successor *Node, err error) {
	log, err := os.Open(n.path(".log"))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	if _, err := log.Seek(0, io.SeekEnd); err != nil {
		return nil, err
	}
	provoke()
	var text []byte
	for start := time.Now(); time.Since(start) < limit; time.Sleep(200 * time.Microsecond) {
		more, err := io.ReadAll(log)
		if err != nil {
			return nil, err
		}
		text = append(text, more...)
		if match := handover.FindSubmatch(text); match != nil {
			for _, node := range n.cluster.Sequencers() {
				if node.Name == string(match[1]) {
					return node, nil
				}
			}
		}
	}
	return nil, nil
}
