// Wrong wall clocks. A preloaded library adds the seconds in a node's own file to what that node sees.

package cluster

import (
	"encoding/binary"
	"math/rand"
	"os"
	"time"
)

const jumpInterval = 700 * time.Millisecond

func (n *Node) shiftClock(seconds int64) error {
	// The node has the file mapped, so it must never be empty.
	file, err := os.OpenFile(n.path(".clock"), os.O_CREATE|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer file.Close()
	return binary.Write(file, binary.LittleEndian, seconds)
}

// DisturbClocks skews every clock by up to a second. Those of one sequencer and of all replicas then
// jump by up to a day either way, until stop is called.
func (c *Cluster) DisturbClocks(seed int64) (stop func()) {
	dice, stopping := rand.New(rand.NewSource(seed)), make(chan struct{})
	shift := func(nodes []*Node, sizes ...int64) {
		for _, node := range nodes {
			if err := node.shiftClock((dice.Int63n(3) - 1) * sizes[dice.Intn(len(sizes))]); err != nil {
				c.recorder.Incident("cannot set the clock of %s: %v", node, err)
			}
		}
	}
	shift(c.Nodes, 1)
	jumping := append([]*Node{c.Lanes[0][dice.Intn(Zones)]}, c.Replicas()...)
	go func() {
		for {
			select {
			case <-stopping:
				return
			case <-time.After(jumpInterval):
				shift(jumping, 5, 3600, 86400)
			}
		}
	}()
	return func() { stopping <- struct{}{} }
}
