// The requests by which service during a minority's fault is judged.

package load

import (
	"fmt"
	"sync"
	"time"

	. "lockstep/checker/history"
)

// owedTimeoutMs is a hundred takeovers long, so that a busy machine is not mistaken for a stall.
const owedTimeoutMs = 5000

// SendOwed sends OwedRequests writes through each of the named sequencers, and waits for the answers.
//
// Each write needs every partition, and none is retried. A sequencer gets its next write only after
// it has answered the last, so the share that succeeds does not depend on the machine's speed.
func (l *Load) SendOwed(names []string) {
	var group sync.WaitGroup
	for sequencer, node := range l.sequencers {
		for _, name := range names {
			if node.Name == name {
				group.Add(1)
				go func(sequencer int) {
					defer group.Done()
					l.sendOwedThrough(sequencer)
				}(sequencer)
			}
		}
	}
	group.Wait()
}

func (l *Load) sendOwedThrough(sequencer int) {
	for sent := 0; sent < OwedRequests; sent++ {
		op := l.newOperation("", Owed, l.writeEverywhere(fmt.Sprintf("owed%d.", sequencer)))
		op.request.TimeoutMs = owedTimeoutMs
		l.attempt(sequencer, op)
		time.Sleep(retryPause)
	}
}
