// Faults at the edge of what the documents promise to serve through, and just past it.

package faults

import (
	"fmt"
	"regexp"

	"lockstep/checker/cluster"
	"lockstep/checker/history"
	"lockstep/checker/load"
)

// epochLog finds the members of the epoch log: three with one lane, and otherwise five.
func (r *run) epochLog() (members []*Node) {
	size := 5
	if len(r.Lanes) == 1 {
		size = 3
	}
	must(r.await(func() error {
		members = filter(r.Sequencers(), func(node *Node) bool {
			status, _ := node.Status() // A node that does not answer is asked again.
			return status.EpochVoter
		})
		if len(members) != size {
			return fmt.Errorf("the epoch log's voters are %v, not %d", members, size)
		}
		return nil
	}))
	return members
}

func (r *run) demandServiceThrough(sequencers []*Node, when string) {
	for _, node := range sequencers {
		if err := r.await(func() error { return r.load.ProbeThrough(node.Name) }); err != nil {
			must(fmt.Errorf("no write through %s committed in %v %s: %w", node, load.Deadline, when, err))
		}
	}
}

// demandLeader tells a lane that works from one whose requests the other lanes take.
func (r *run) demandLeader(members []*Node) {
	must(r.await(func() error {
		for _, node := range members {
			if status, _ := node.Status(); status.LaneLeader {
				return nil
			}
		}
		return fmt.Errorf("none of %v led its lane in %v", members, load.Deadline)
	}))
}

// demandServiceOrReason lets the cluster wait for a dead member, if `lockstep status` names it.
func (r *run) demandServiceOrReason(dead *Node) {
	r.hold()
	r.hold()
	reason := regexp.MustCompile(`.*until it hears from .*\b` + dead.Name + `\b.*`)
	living := filter(r.Sequencers(), (*Node).Alive)
	must(r.await(func() error {
		if r.load.ProbeThrough(living[0].Name) == nil {
			r.say("  it serves without %s", dead)
			return nil
		}
		report, err := r.Report(living[0])
		if line := reason.FindString(report); err == nil && line != "" {
			r.say("  it waits: %s", line)
			return nil
		}
		return fmt.Errorf("it neither serves nor says that it waits for %s (%v):\n%s", dead, err, report)
	}))
}

// powerCut reboots every machine, and one member of the epoch log stays dead.
func (r *run) powerCut() (dead *Node) {
	dead = pick(r, r.epochLog())
	r.rebootFromNow()
	r.kill(r.Nodes...)
	r.startSlowly(r.others(dead))
	r.demandServiceOrReason(dead)
	return dead
}

// deadAndRebooted kills one member of a group for good and reboots another. With one lane that may wait.
func (r *run) deadAndRebooted(group []*Node) {
	order := r.Perm(len(group))
	dead, rebooted := group[order[0]], group[order[1]]
	before, err := rebooted.Status()
	must(err)
	r.rebootFromNow()
	r.kill(dead)
	r.sleep(0, pick(r, []int{1, 1000}))
	r.kill(rebooted)
	r.start(rebooted)
	if len(r.Lanes) == 1 {
		r.demandServiceOrReason(dead)
		return
	}
	r.hold()
	must(r.await(func() error {
		status, err := rebooted.Status()
		if err != nil || !status.Serving || !status.LaneVoter || before.EpochVoter && !status.EpochVoter {
			return fmt.Errorf("%s did not serve and vote in %v while %s was dead (%v): it notes %q", rebooted, load.Deadline, dead, err, status.Notes)
		}
		return nil
	}))
	for _, lane := range r.Lanes {
		r.demandLeader(filter(lane, (*Node).Alive))
	}
	r.demandServiceThrough(filter(r.Sequencers(), (*Node).Alive), "with one sequencer dead and one rebooted")
}

// loneSequencer takes two members of a lane, and demands that other lanes take its requests. They
// go one after the other, since service is not promised if both go in one unlucky instant.
func loneSequencer(r *run) {
	lane, zones := pick(r, r.Lanes), r.Perm(cluster.Zones)
	first, second, lone := lane[zones[0]], lane[zones[1]], lane[zones[2]]
	r.killOrPause(first)
	r.demandLeader([]*Node{second, lone})
	r.holdServing()
	r.killOrPause(second)
	if len(r.Lanes) == 1 {
		r.holdOutage("")
		return
	}
	r.hold()
	living := filter(r.Sequencers(), func(node *Node) bool { return node != first && node != second })
	r.demandServiceThrough(living, "while "+lone.Name+" was alone in its lane")
}

// deadLane kills all of a lane that the epoch log can do without. What names the lane's partitions
// must be refused as unavailable, and the other partitions must serve through every living
// sequencer, also after each of those has restarted.
func deadLane(r *run) {
	members := r.epochLog()
	var dispensable []int
	for lane, nodes := range r.Lanes {
		if lost := filter(members, func(node *Node) bool { return nodes[node.Zone] == node }); 2*len(lost) < len(members) {
			dispensable = append(dispensable, lane)
		}
	}
	if len(dispensable) == 0 {
		r.say("  the epoch log needs every lane")
		return
	}
	dead := pick(r, dispensable)
	var fed, unfed []int
	for partition := range r.Partitions {
		if partition%len(r.Lanes) == dead {
			unfed = append(unfed, partition)
		} else {
			fed = append(fed, partition)
		}
	}
	r.kill(r.Lanes[dead]...)
	living := filter(r.Sequencers(), (*Node).Alive)
	demand := func(partitions []int, status history.Status, code string) {
		for _, node := range living {
			must(r.await(func() error {
				owners, err := r.SlotOwners(node)
				hasSlots := map[int]bool{}
				for _, owner := range owners {
					hasSlots[owner] = true
				}
				partitions := filter(partitions, func(partition int) bool { return hasSlots[partition] })
				if len(partitions) == 0 {
					return err
				}
				if answer := r.load.WriteThrough(node.Name, owners, partitions...); answer.Status != status || answer.Code() != code {
					return fmt.Errorf("with lane %d dead, a write to partitions %v through %s was not %s %s in %v: %s",
						dead, partitions, node, status, code, load.Deadline, history.JSON(answer))
				}
				return nil
			}))
		}
	}
	r.hold()
	demand(unfed, history.Refused, "partition_unavailable")
	demand(fed, history.Committed, "")
	for _, i := range r.Perm(len(living)) {
		r.kill(living[i])
		r.start(living[i])
		must(r.await(func() error {
			if status, err := living[i].Status(); err != nil || !status.Serving {
				return fmt.Errorf("%s did not serve in %v with lane %d dead (%v): it notes %q", living[i], load.Deadline, dead, err, status.Notes)
			}
			return nil
		}))
	}
	demand(fed, history.Committed, "")
}

// loneReplica leaves each partition one replica, which has no flipped bit, for several checkpoints.
func loneReplica(r *run) {
	for _, partition := range r.Partitions {
		lone := pick(r, filter(partition, func(node *Node) bool { return !r.flipped[node] }))
		r.killOrPause(filter(partition, func(node *Node) bool { return node != lone })...)
	}
	r.holdServing()
	r.hold()
	r.demandServiceThrough(r.Sequencers(), "while each partition had one replica")
}
