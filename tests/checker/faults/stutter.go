// Faults of machines that are slow, but never silent for long. The cluster moves its leaders and its
// routes away from them while it serves.

package faults

import (
	"fmt"
	"time"

	"lockstep/checker/cluster"
	"lockstep/checker/load"
)

// handoverWait is several times what a leader needs to find that it is slow.
const handoverWait = 8 * time.Second

var stutters = map[string]func(*run){
	"stutter-leader":       func(r *run) { r.stutter(r.leaderOf(false)); r.holdStutter() },
	"stutter-epoch-leader": func(r *run) { r.stutter(r.leaderOf(true)); r.holdStutter() },
	"stutter-each-lane":    stutterEachLane,

	"stutter-pause-successor":       func(r *run) { r.strikeSuccessor(r.pause) },
	"stutter-kill-successor":        func(r *run) { r.strikeSuccessor(r.kill) },
	"stutter-kill-successor+reboot": func(r *run) { r.rebootFromNow(); r.strikeSuccessor(r.kill) },
}

func init() {
	for name, fault := range stutters {
		deck[name] = fault
	}
}

// stutter lasts until the run heals.
func (r *run) stutter(node *Node) {
	r.say("  %s stutters", node)
	r.stutterEnds = append(r.stutterEnds, node.Stutter(r.Int63()))
}

func (r *run) endStutters() {
	for _, end := range r.stutterEnds {
		end()
	}
	r.stutterEnds = nil
}

// holdStutter sends owed requests while leaders and routes move, and again afterwards. A slow
// sequencer owes its answers like any other.
func (r *run) holdStutter() {
	r.holdMinority()
	r.hold()
	r.holdMinority()
}

func stutterEachLane(r *run) {
	for _, lane := range r.Lanes {
		r.stutter(pick(r, lane))
	}
	r.holdStutter()
}

// leaderOf finds the epoch leader, or else the leader of some lane.
func (r *run) leaderOf(epochs bool) *Node {
	candidates := pick(r, r.Lanes)
	if epochs {
		candidates = r.Sequencers()
	}
	var leaders []*Node
	must(r.await(func() error {
		leaders = filter(candidates, func(node *Node) bool {
			status, _ := node.Status() // A node that does not answer does not lead.
			return epochs && status.EpochLeader || !epochs && status.LaneLeader
		})
		if len(leaders) == 0 {
			return fmt.Errorf("no leader in %v", load.Deadline)
		}
		return nil
	}))
	return leaders[0]
}

// strikeSuccessor makes a leader stutter until it hands over, and then stops the successor. What
// the leader sends is delayed too, so the blow can land before the successor hears of the handover,
// while it campaigns, or just after it has won. The slow node may then be needed for a majority.
//
// An election can take the lead away first, and a leader that has handed over lately waits before
// it does so again. So the fault tries several leaders, and at last stops a member regardless.
func (r *run) strikeSuccessor(strike func(...*Node)) {
	const tries, delayMs = 3, 10
	for try := 1; ; try++ {
		leader := r.leaderOf(r.Intn(2) == 0)
		successor, err := leader.AwaitHandover(handoverWait, func() {
			for _, peer := range r.others(leader) {
				r.Network.Delay(leader, peer, delayMs*time.Millisecond)
			}
			r.stutter(leader)
		})
		must(err)
		if successor != nil {
			r.sleep(0, 2*delayMs)
			strike(successor)
			r.say("  %s was handing over to %s", leader, successor)
		} else if try < tries {
			status, _ := leader.Status() // It is only evidence.
			r.say("  %s did not hand over: it leads its lane %t and the epoch log %t, has handed over %d times, and notes %q",
				leader, status.LaneLeader, status.EpochLeader, status.Counters["handed_over"], status.Notes)
			must(r.heal())
			continue
		} else {
			r.say("  MISSED: no leader handed over")
			zone := (leader.Zone + 1) % cluster.Zones
			successor = pick(r, inZone(r.Sequencers(), zone))
			strike(successor)
		}
		r.holdMinority(successor)
		return
	}
}
