// Faults aimed at contended sets. Sequencers send a set's transactions to one partition, its host,
// and one lane's leader paces those that bridge two sets. A stale hint or a lost cadence may cost
// time, but must never change an answer.

package faults

import (
	"fmt"
	"time"

	"lockstep/checker/load"
)

var contentionFaults = map[string]func(*run){
	"stale-hints":         staleHints,
	"stop-cadence-leader": stopCadenceLeader,
}

// contentionCounters must all be above zero in a hand that is required to reach contention.
var contentionCounters = []string{"hinted", "hinted_away_from_home", "host_changed", "sent_early",
	"paced", "cadence_waited", "renewed_past_reader", "deposits_collected"}

func init() {
	for name, fault := range contentionFaults {
		deck[name] = fault
	}
}

// aim repeats a search for a fault's target. One partition has no sets, and a fast network needs no
// cadence, so only a run that requires contention fails if there is none.
func (r *run) aim(target string, found func() bool) {
	patience := time.Second
	if r.requiresContention {
		patience = load.Deadline
	}
	for start := time.Now(); !found(); time.Sleep(25 * time.Millisecond) {
		if time.Since(start) > patience {
			if r.requiresContention {
				must(fmt.Errorf("found no %s in %v", target, patience))
			}
			r.say("  MISSED: found no %s", target)
			return
		}
	}
}

// staleHints pauses a sequencer, and stops the host of the busiest set that this sequencer knows.
// The sequencer wakes with callers waiting, and with hints that name a host which is still down or
// has only just returned.
func staleHints(r *run) {
	sleeper, host := pick(r, r.Sequencers()), pick(r, r.Partitions)
	r.aim("contended set", func() bool {
		status, _ := sleeper.Status() // A node that does not answer has no sets.
		if len(status.ContendedSets) > 0 {
			host = r.Partitions[status.ContendedSets[0].Host]
		}
		return len(status.ContendedSets) > 0
	})
	r.pause(sleeper)
	r.killOrPause(host...)
	r.sleep(1200, 2200) // Sets are formed from the last second of the log.
	if r.Intn(2) == 0 {
		r.say("  %s wakes while the host is down", sleeper)
		sleeper.Resume()
		r.hold()
	}
}

// stopCadenceLeader stops a lane's leader just after it was seen to hold batches back.
func stopCadenceLeader(r *run) {
	leader, waits := r.leaderOf(false), map[*Node]uint64{}
	r.aim("leader that holds a cadence", func() bool {
		for _, node := range r.Sequencers() {
			status, err := node.Status()
			if err != nil {
				continue
			}
			before, known := waits[node]
			if waits[node] = status.Counters["cadence_waited"]; known && waits[node] > before {
				leader = node
				return true
			}
		}
		return false
	})
	r.killOrPause(leader)
	r.holdMinority(leader)
}

func (r *run) requireContention() {
	for _, name := range contentionCounters {
		if r.total(name) == 0 {
			r.recorder.Incident("no node counted %s, so this hand did not cover contended sets", name)
		}
	}
}
