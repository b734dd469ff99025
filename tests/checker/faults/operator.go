// Faults after which the documents say that the cluster waits for an operator, and what the operator
// then does. Until the operator acts, nothing may be acknowledged.

package faults

import (
	"fmt"
	"strings"

	"lockstep/checker/cluster"
)

const acceptDataLoss = "--accept-data-loss"

// awaitAnswers waits until every node that runs has opened its port.
func (r *run) awaitAnswers(nodes []*Node) {
	for _, node := range filter(nodes, (*Node).Alive) {
		must(r.await(func() error { _, err := node.Status(); return err }))
	}
}

// demandRefusal runs `lockstep recover`, which must fail with these words and change nothing.
func (r *run) demandRefusal(through *Node, words string, flags ...string) {
	r.say("  recover %v, which must refuse", flags)
	if output, err := r.Recover(through, flags...); err == nil || !strings.Contains(output, words) {
		must(fmt.Errorf("lockstep recover %v did not refuse with %q (%v):\n%s", flags, words, err, output))
	}
	r.holdOutage("")
}

// recoverCluster is for a cluster that waits although no disk is old.
func (r *run) recoverCluster(through *Node) {
	r.demandRefusal(through, "ASSUME")
	r.say("  recover %s", acceptDataLoss)
	if output, err := r.Recover(through, acceptDataLoss); err != nil {
		must(fmt.Errorf("lockstep recover: %w\n%s", err, output))
	}
}

// recoverIfPrescribed follows a restart of all sequencers, one of them wiped. If the machines
// rebooted and the wiped one is a member of the epoch log, nobody can vouch for the others' disks.
func (r *run) recoverIfPrescribed(epochLog []*Node, wiped *Node) {
	if r.rebooting && len(filter(epochLog, func(node *Node) bool { return node == wiped })) > 0 {
		r.awaitAnswers(r.Nodes)
		r.startRegistrars(epochLog, wiped)
		r.recoverCluster(wiped)
	}
}

// startRegistrars is for an epoch log of three, whose two intact members are a bare majority. With one
// or two partitions every replica is a registrar, and `recover` must refuse until most of them run.
// Only so many are started.
func (r *run) startRegistrars(epochLog []*Node, through *Node) {
	var dead []*Node
	for _, partition := range r.Partitions {
		dead = append(dead, filter(partition, func(node *Node) bool { return !node.Alive() })...)
	}
	lacking := len(dead) - (3*len(r.Partitions)-1)/2
	if len(epochLog) == 3 && len(r.Partitions) <= 2 && lacking > 0 {
		r.demandRefusal(through, "most of the registrars must run", acceptDataLoss)
		r.start(dead[:lacking]...)
		r.awaitAnswers(r.Nodes)
	}
}

func powerCutAndRecover(r *run) {
	dead := r.powerCut()
	r.awaitAnswers(r.Nodes)
	living := filter(r.Sequencers(), (*Node).Alive)
	r.recoverCluster(living[0])
	r.demandServiceThrough(living, "after recovery without "+dead.Name)
	r.hold()
}

func powerCutAndReplace(r *run) {
	dead := r.powerCut()
	r.awaitAnswers(r.Nodes)
	through := filter(r.Sequencers(), (*Node).Alive)[0]
	r.wipe(dead)
	r.replaceInVain(dead)
	r.recoverCluster(through)
}

// replaceInVain starts `lockstep replace`, which must neither exit nor run the nodes for now.
func (r *run) replaceInVain(nodes ...*Node) {
	r.say("  replace %v, which must wait", nodes)
	for _, node := range nodes {
		must(node.Replace())
	}
	r.holdOutage("")
	for _, node := range nodes {
		if _, err := node.Status(); err == nil {
			must(fmt.Errorf("%s was replaced, though it may hold the only copy of a write", node))
		}
	}
}

func (r *run) replaceAnyway(nodes []*Node, flags ...string) {
	flags = append(flags, acceptDataLoss)
	r.say("  replace %v %v", nodes, flags)
	for _, node := range nodes {
		must(node.Replace(flags...))
	}
	r.awaitAnswers(nodes)
}

// rollBackAndReplace gives one zone old disks, while a second missed the last writes, and replaces the
// third with empty machines. Those must not vouch for the old disks. In the end the third zone's real
// disks turn up, and take their names back.
func rollBackAndReplace(r *run) {
	zones := r.Perm(cluster.Zones)
	r.rebootFromNow()
	a := r.prepareAmnesia(r.Sequencers(), zones)
	knowing := inZone(r.Sequencers(), zones[2])
	r.kill(knowing...)
	a.forget()
	for _, node := range knowing {
		must(node.SetAside())
	}
	a.tempt()
	r.awaitAnswers(a.forgetful)

	r.replaceInVain(knowing...)
	r.kill(knowing...)
	r.replaceAnyway(knowing)
	r.holdOutage("")
	r.demandRefusal(a.forgetful[0], "provably an old copy", acceptDataLoss)

	r.kill(knowing...)
	for _, node := range knowing {
		must(node.RollBack())
	}
	r.say("  their own disks are back")
	r.replaceAnyway(knowing, "--adopt-log")
}

// returnAndReplace moves one zone's sequencers to empty machines, which acknowledge writes that a
// second zone misses. The names then return to their first folders while the third zone is paused. No
// disk was restored, yet those folders must not vote, whatever the operator vouches for.
func returnAndReplace(r *run) {
	zones := r.Perm(cluster.Zones)
	moving, ignorant := inZone(r.Sequencers(), zones[0]), inZone(r.Nodes, zones[1])
	r.kill(moving...)
	for _, node := range moving {
		must(node.SetAside())
		must(node.Replace())
	}
	r.awaitServing()
	r.kill(ignorant...)
	r.holdServing()

	r.pause(inZone(r.Nodes, zones[2])...)
	r.kill(moving...)
	for _, node := range moving {
		must(node.RollBack())
		r.destroyed(node, "back in its first folder")
	}
	r.start(ignorant...)
	r.awaitAnswers(ignorant)
	r.replaceAnyway(moving)
	r.holdOutage("")
	r.demandRefusal(ignorant[0], "not a majority", acceptDataLoss)

	r.kill(moving...)
	r.startSlowly(moving, "--trust-disk", acceptDataLoss)
	r.awaitAnswers(moving)
	r.holdOutage("")
}
