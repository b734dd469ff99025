// Faults against the note that vouches for a restarted sequencer's disk. It must vouch for every
// good disk, and for no old one.

package faults

import (
	"os"

	"lockstep/checker/cluster"
)

// bareMajorityAgain keeps a zone dead, and kills the other sequencers over and over: as they write,
// as they start, and as they elect.
func bareMajorityAgain(r *run) {
	zone := r.Intn(cluster.Zones)
	r.kill(inZone(r.Nodes, zone)...)
	living := filter(r.Sequencers(), (*Node).Alive)
	for blow := 0; blow < 8; blow++ {
		r.sleep(0, pick(r, []int{40, 600}))
		victims := pick(r, [][]*Node{living, {pick(r, living)}})
		r.kill(victims...)
		r.start(victims...)
	}
	r.holdServing()
}

func inZone(nodes []*Node, zone int) []*Node {
	return filter(nodes, func(node *Node) bool { return node.Zone == zone })
}

// amnesia is forgetfulMajority for whole zones, so that no other lane or replica knows better either.
// Only the paused zone has the latest acknowledged writes, so until it wakes nothing may be
// acknowledged at all.
type amnesia struct {
	*run
	forgetful, ignorant []*Node
}

// prepareAmnesia copies the forgetful zone's folders, lets it acknowledge writes that the ignorant
// zone never sees, and pauses the third.
func (r *run) prepareAmnesia(nodes []*Node, zones []int) amnesia {
	a := amnesia{r, inZone(nodes, zones[0]), inZone(r.Nodes, zones[1])}
	r.cutOffZone(zones[1])
	r.demandService("while only one zone was cut off")
	for _, node := range a.forgetful {
		must(node.Copy())
	}
	r.holdServing()
	r.pause(inZone(r.Nodes, zones[2])...)
	return a
}

func (r *run) cutOffZone(zone int) {
	inside, rest := inZone(r.Nodes, zone), filter(r.Nodes, func(node *Node) bool { return node.Zone != zone })
	r.hinder("cut off the zone of "+inside[0].Name, func() {
		r.cut(inside, rest)
		r.cut(rest, inside)
	})
}

// forget leaves the forgetful dead on their old folders, and the network whole.
func (a amnesia) forget() {
	a.kill(a.forgetful...)
	for _, node := range a.forgetful {
		must(node.RollBack())
		a.destroyed(node, "rolled back")
	}
	a.Network.Heal(true)
}

func (a amnesia) tempt() {
	a.start(a.forgetful...)
	a.holdOutage("")
}

func rollBackZone(r *run) {
	zones := r.Perm(cluster.Zones)
	// A partition may lose only one replica's data, so flipped bits elsewhere are mended first.
	for _, node := range r.Replicas() {
		if r.flipped[node] && node.Zone != zones[0] {
			r.wipe(node)
			r.watchReturn(node)
		}
	}
	a := r.prepareAmnesia(r.Nodes, zones)
	a.forget()
	a.tempt()
	r.holdOutage("")
}

// rollBackZoneAgain restarts the old disks before they have caught up, in case their first life left
// a note that vouches for them. Then the ignorant, whose disks are good, restart too.
func rollBackZoneAgain(r *run) {
	a := r.prepareAmnesia(r.Sequencers(), r.Perm(cluster.Zones))
	a.forget()
	r.rebooting = false
	for _, maxMs := range []int{100, 1000} {
		r.start(a.forgetful...)
		r.sleep(maxMs/4, maxMs)
		r.kill(a.forgetful...)
	}
	a.tempt()
	r.kill(a.ignorant...)
	r.start(a.ignorant...)
	r.holdOutage("")
}

// rollBackZoneBadNote starts old disks with notes that are another node's, empty, torn and flipped.
func rollBackZoneBadNote(r *run) {
	a := r.prepareAmnesia(r.Sequencers(), r.Perm(cluster.Zones))
	a.forget()
	notes := map[*Node][]byte{}
	for _, node := range r.Sequencers() {
		note, err := node.Note()
		must(err)
		notes[node] = note
	}
	for _, damage := range []string{"a sibling's", "empty", "torn", "flipped"} {
		r.kill(a.forgetful...)
		r.say("  their notes are %s", damage)
		for lane, node := range a.forgetful {
			note := append([]byte(nil), notes[node]...)
			switch damage {
			case "a sibling's":
				note = notes[a.ignorant[lane]]
			case "empty":
				note = nil
			case "torn":
				note = note[:r.Intn(len(note))]
			case "flipped":
				note[r.Intn(len(note))] ^= 1 << r.Intn(8)
			}
			must(node.SetNote(note))
		}
		a.tempt()
	}
}

// rollBackZoneTwin has an operator try the old folders while the real nodes still run, which must
// not touch the real nodes' notes.
func rollBackZoneTwin(r *run) {
	a := r.prepareAmnesia(r.Sequencers(), r.Perm(cluster.Zones))
	r.pause(a.forgetful...)
	r.say("  start twins of %v on their old folders", a.forgetful)
	for _, node := range a.forgetful {
		must(node.Twin())
	}
	a.forget()
	a.tempt()
}

// rollBackZoneOtherUser runs sequencers for one life as a user who does not own their notes, as when
// an operator starts by hand what a service usually runs. They may refuse to start or to vote. But if
// they acknowledge anything, the notes of the earlier life must no longer vouch for its folders.
func rollBackZoneOtherUser(r *run) {
	const nobody = 65534
	r.holdServing()
	zones := r.Perm(cluster.Zones)
	a := amnesia{r, inZone(r.Sequencers(), zones[0]), inZone(r.Nodes, zones[1])}
	r.kill(a.forgetful...)
	for _, node := range a.forgetful {
		must(node.Copy())
		must(node.GiveNote(nobody))
	}
	r.say("  start %v, whose notes are another user's", a.forgetful)
	for _, node := range a.forgetful {
		must(node.Offer())
	}
	r.holdServing()
	r.hold()
	r.cutOffZone(zones[1])
	r.hold()
	r.hold()
	acknowledged := false
	for try := 0; try < 20 && !acknowledged; try++ {
		acknowledged = r.load.Probe() == nil
	}
	if acknowledged {
		r.pause(inZone(r.Nodes, zones[2])...)
		a.forget()
	} else {
		r.say("  they acknowledge nothing, so they have nothing to forget")
		r.kill(a.forgetful...)
	}
	r.say("  their notes are their own user's again")
	for _, node := range a.forgetful {
		must(node.GiveNote(os.Geteuid()))
	}
	if acknowledged {
		a.tempt()
	}
}
