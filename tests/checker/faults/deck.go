// The faults. Each leaves its damage in place: the run heals it.

package faults

import (
	"fmt"
	"strings"
	"time"

	"lockstep/checker/cluster"
	"lockstep/checker/history"
)

var deck = map[string]func(*run){
	"kill-leader":      func(r *run) { node := r.leader(); r.kill(node); r.holdMinority(node) },
	"pause-leader":     func(r *run) { node := r.leader(); r.pause(node); r.holdMinority(node) },
	"stop-replica":     func(r *run) { node := pick(r, r.Replicas()); r.killOrPause(node); r.holdMinority(node) },
	"cut-leader":       cutLeader,
	"cut-one-way":      cutOneWay,
	"cut-some":         cutSome,
	"split-zones":      splitZones,
	"lose-zone":        loseZone,
	"lose-majority":    loseMajority,
	"lose-lane":        func(r *run) { r.killOrPause(pick(r, r.Lanes)[r.Intn(2):]...); r.hold() },
	"lose-partition":   func(r *run) { r.killOrPause(pick(r, r.Partitions)...); r.hold(); r.hold() },
	"kill-all":         func(r *run) { r.kill(r.Nodes...); r.startSlowly(r.Nodes) },
	"trusted-majority": func(r *run) { r.restartMajority("--trust-disk", "--accept-data-loss") },
	"bare-majority":    func(r *run) { r.restartMajority() },
	"storm":            storm,

	"wipe-sequencer":      func(r *run) { r.wipe(r.leader()); r.hold() },
	"wipe-replica":        wipeReplica,
	"roll-back-sequencer": func(r *run) { r.rollBack(pick(r, r.Sequencers())) },
	"roll-back-replica":   func(r *run) { r.watchReturn(r.rollBack(r.expendableReplica())) },
	"flip-sequencer":      func(r *run) { r.flip(pick(r, r.Sequencers())) },
	"flip-replica":        flipReplica,
	"forgetful-majority":  forgetfulMajority,
	"kill-all-and-wipe":   killAllAndWipe,
	"long-outage":         longOutage,

	"bare-majority-again":     bareMajorityAgain,
	"roll-back-zone":          rollBackZone,
	"roll-back-zone-again":    rollBackZoneAgain,
	"roll-back-zone-bad-note": rollBackZoneBadNote,
	"roll-back-zone-twin":     rollBackZoneTwin,
	privileged:                rollBackZoneOtherUser,

	"power-cut":                   func(r *run) { r.powerCut() },
	"power-cut-and-recover":       powerCutAndRecover,
	"power-cut-and-replace":       powerCutAndReplace,
	"roll-back-and-replace":       rollBackAndReplace,
	"return-and-replace":          returnAndReplace,
	"dead-and-rebooted-lane":      func(r *run) { r.deadAndRebooted(pick(r, r.Lanes)) },
	"dead-and-rebooted-epoch-log": func(r *run) { r.deadAndRebooted(r.epochLog()) },
	"lone-sequencer":              loneSequencer,
	"dead-lane":                   deadLane,
	"lone-replica":                loneReplica,
}

// A killed sequencer keeps its note. So each fault that kills one is also dealt as NAME+reboot, in
// which it does not. The exceptions are the two bare-majority faults, whose twin is power-cut, and
// those that are about the note itself.
func init() {
	for _, name := range strings.Fields(`kill-leader lose-zone lose-majority lose-lane kill-all
		trusted-majority storm wipe-sequencer roll-back-sequencer flip-sequencer forgetful-majority
		kill-all-and-wipe long-outage roll-back-zone roll-back-zone-again`) {
		fault := deck[name]
		deck[name+"+reboot"] = func(r *run) { r.rebootFromNow(); fault(r) }
	}
}

func cutLeader(r *run) {
	leader := r.leader()
	r.isolate(leader)
	r.holdOutage(leader.Name)
	r.recordMinority(leader)
}

func cutOneWay(r *run) {
	node := pick(r, []*Node{r.leader(), r.leader(), pick(r, r.Nodes)})
	if r.Intn(2) == 0 {
		r.hinder(node.Name+" is not heard", func() { r.cut([]*Node{node}, r.others(node)) })
	} else {
		r.hinder(node.Name+" hears nothing", func() { r.cut(r.others(node), []*Node{node}) })
	}
	r.holdMinority(node)
}

func cutSome(r *run) {
	r.hinder("cut a fifth of all links, one way each, and slow another fifth", func() {
		for _, from := range r.Nodes {
			for _, to := range r.others(from) {
				switch r.Intn(5) {
				case 0:
					r.Network.Cut(from, to)
				case 1:
					r.Network.Delay(from, to, time.Duration(1+r.Intn(80))*time.Millisecond)
				}
			}
		}
	})
	r.hold()
}

func splitZones(r *run) {
	r.hinder("cut the three zones apart", func() {
		for _, node := range r.Nodes {
			r.cut([]*Node{node}, filter(r.Nodes, func(other *Node) bool { return other.Zone != node.Zone }))
		}
	})
	r.holdOutage("")
}

func loseZone(r *run) {
	zone := r.Intn(cluster.Zones)
	lost := filter(r.Nodes, func(node *Node) bool { return node.Zone == zone })
	r.killOrPause(lost...)
	r.holdMinority(lost...)
}

// loseMajority spares a leader, which is the node most tempted to answer.
func loseMajority(r *run) {
	zone := r.leader().Zone
	r.killOrPause(filter(r.Sequencers(), func(node *Node) bool { return node.Zone != zone })...)
	r.holdOutage("")
}

func (r *run) startSlowly(nodes []*Node, flags ...string) {
	r.say("  start %v one by one", nodes)
	for _, i := range r.Perm(len(nodes)) {
		r.sleep(0, 100)
		must(nodes[i].Start(flags...))
	}
}

// restartMajority kills two zones, or all three, and leaves one dead. Every disk is intact.
func (r *run) restartMajority(flags ...string) {
	zones := r.Perm(cluster.Zones)
	spared := pick(r, []int{zones[1], -1})
	dead := filter(r.Nodes, func(node *Node) bool { return node.Zone != spared })
	r.kill(dead...)
	r.startSlowly(filter(dead, func(node *Node) bool { return node.Zone != zones[0] }), flags...)
	r.holdServing()
}

// storm lets faults overlap, and strikes nodes while they recover. It destroys no data.
func storm(r *run) {
	for blow := 0; blow < 16; blow++ {
		switch node := pick(r, r.Nodes); r.Intn(6) {
		case 0:
			r.kill(node)
			r.start(node)
		case 1:
			r.kill(node)
		case 2:
			r.pause(node)
		case 3:
			r.say("  %s is not heard", node)
			r.cut([]*Node{node}, r.others(node))
		case 4:
			r.say("  %s hears nothing", node)
			r.cut(r.others(node), []*Node{node})
		default:
			r.say("  heal")
			must(r.heal())
		}
		r.sleep(20, 400)
	}
}

func (r *run) destroyed(node *Node, how string) {
	r.record(history.Fault{What: fmt.Sprintf("  %s: %s", node, how), Destroyed: node.Name})
}

func (r *run) wipe(node *Node) {
	r.kill(node)
	must(node.Wipe())
	delete(r.flipped, node)
	r.destroyed(node, "wiped")
}

// killAllAndWipe takes one disk of every partition, and one sequencer's, in a crash of everything.
func killAllAndWipe(r *run) {
	epochLog, wiped := r.epochLog(), pick(r, r.Sequencers())
	r.kill(r.Nodes...)
	r.wipe(wiped)
	for _, partition := range r.Partitions {
		r.wipe(r.expendable(partition))
	}
	r.startSlowly(r.Nodes)
	r.recoverIfPrescribed(epochLog, wiped)
}

// longOutage keeps a partition down for many checkpoints, so that only the sequencers hold what it
// has missed. Then they all restart, one of them with nothing.
func longOutage(r *run) {
	r.kill(pick(r, r.Partitions)...)
	r.sleep(5000, 8000)
	epochLog, wiped := r.epochLog(), pick(r, r.Sequencers())
	r.kill(r.Sequencers()...)
	r.wipe(wiped)
	r.startSlowly(r.Sequencers())
	r.recoverIfPrescribed(epochLog, wiped)
	r.hold()
}

func (r *run) rollBack(node *Node) *Node {
	must(node.Copy())
	r.hold()
	r.hold()
	r.kill(node)
	must(node.RollBack())
	r.destroyed(node, "rolled back")
	return node
}

func (r *run) flip(node *Node) {
	r.kill(node)
	places, err := node.Flip(r.Rand)
	must(err)
	r.destroyed(node, fmt.Sprint("flipped ", places))
}

func (r *run) expendableReplica() *Node { return r.expendable(pick(r, r.Partitions)) }

func (r *run) expendable(partition []*Node) *Node {
	if flipped := filter(partition, func(node *Node) bool { return r.flipped[node] }); len(flipped) > 0 {
		return flipped[0]
	}
	return pick(r, partition)
}

// watchReturn starts a replica and records the first hash that it is willing to give.
func (r *run) watchReturn(node *Node) {
	r.start(node)
	must(r.await(func() error {
		_, err := r.load.AskHash(node.Name, node.Address(), 0)
		return err
	}))
}

// wipeReplica also restarts a sibling, at about the time when it may be giving its state.
func wipeReplica(r *run) {
	node := r.expendableReplica()
	r.wipe(node)
	r.hold()
	r.start(node)
	for _, partition := range r.Partitions {
		if partition[node.Zone] == node {
			sibling := partition[(node.Zone+1+r.Intn(2))%cluster.Zones]
			r.sleep(10, 250)
			r.kill(sibling)
			r.start(sibling)
		}
	}
	r.watchReturn(node)
}

func flipReplica(r *run) {
	node := r.expendableReplica()
	r.flip(node)
	r.flipped[node] = true
	r.watchReturn(node)
}

// forgetfulMajority has two members of a lane acknowledge writes that the third never sees. One of
// the two then forgets them while the other is paused. The forgetful and the ignorant are now a
// majority, and would lose those writes if they acted as one.
func forgetfulMajority(r *run) {
	lane, zones := pick(r, r.Lanes), r.Perm(cluster.Zones)
	forgetful, ignorant, knowing := lane[zones[0]], lane[zones[1]], lane[zones[2]]
	r.isolate(ignorant)
	r.demandService("while only " + ignorant.Name + " was cut off")
	must(forgetful.Copy())
	r.holdServing()
	r.pause(knowing)
	r.kill(forgetful)
	must(forgetful.RollBack())
	if r.Intn(3) == 0 {
		must(forgetful.Wipe())
		r.destroyed(forgetful, "wiped")
	} else {
		r.destroyed(forgetful, "rolled back")
	}
	r.Network.Heal(true)
	r.start(forgetful)
	r.hold()
	r.hold()
}
