// Strict serializability, twice over. Porcupine searches for an order from times and answers alone.
// The replay takes the order that the server claims, and holds it to both.

package check

import (
	"sort"
	"time"

	"github.com/anishathalye/porcupine"

	. "lockstep/checker/history"
	"lockstep/checker/model"
)

var searchTimeout = 2 * time.Minute

// A whole world is one object, and a transaction one operation on it. Linearizability of that
// object is strict serializability across its keys and partitions.
var worldModel = porcupine.Model{
	Init: func() any { return model.State{} },
	Step: func(state, input, output any) (bool, any) {
		before, request := state.(model.State), input.(Request)
		effect := model.Run(before, request)
		if !effect.Explains(request, output.(Answer)) {
			return false, nil
		}
		return true, effect.After(before)
	},
	Equal: func(a, b any) bool { return a.(model.State).Equal(b.(model.State)) },
}

// porcupineCheck leaves out what has no outcome even after the closing look-ups. Had such a write
// run before the final audit, the reads after it could not be explained.
func porcupineCheck(r *record, v *Verdict) {
	worlds, searched := 0, 0
	for _, w := range r.worlds {
		if w.Style != Few {
			continue
		}
		var operations []porcupine.Operation
		for _, t := range w.ran() {
			answer := *t.outcome
			answer.Position = nil
			operations = append(operations, porcupine.Operation{Input: t.Request, Call: t.startNs, Output: answer, Return: t.ackNs})
		}
		worlds, searched = worlds+1, searched+len(operations)
		switch porcupine.CheckOperationsTimeout(worldModel, operations, searchTimeout) {
		case porcupine.Ok:
		case porcupine.Illegal:
			v.fail("no serial order that respects real time explains world %s", w.Name)
		default:
			v.fail("no verdict on world %s in %v", w.Name, searchTimeout)
		}
	}
	v.cover("%d transactions in %d worlds, without their positions", searched, worlds)
}

func byPosition(ran []*transaction) []*transaction {
	sort.SliceStable(ran, func(i, j int) bool { return ran[i].position().Before(ran[j].position()) })
	return ran
}

// positions walks the order backwards, keeping the earliest ack of all that is ordered later.
func positions(r *record, v *Verdict) {
	ran := byPosition(withOutcome(r.transactions))
	var earliest *transaction
	for i := len(ran) - 1; i >= 0; i-- {
		t := ran[i]
		if i > 0 && ran[i-1].position() == t.position() {
			v.fail("%v shares its position with %v", t, ran[i-1])
		}
		if earliest != nil && earliest.ackNs < t.startNs {
			v.fail("%v is ordered before %v, which was acknowledged at %s, before it was sent", t, earliest, Seconds(earliest.ackNs))
		}
		if earliest == nil || t.ackNs < earliest.ackNs {
			earliest = t
		}
	}
	v.cover("%d positions, distinct and in the order of real time", len(ran))
}

// replay stops at a world's first wrong answer, since the rest would only follow from it.
func replay(r *record, v *Verdict) {
	replayed := 0
	for _, w := range r.worlds {
		if w.Style == Tally || w.Style == Timed {
			continue
		}
		state := model.State{}
		for _, t := range byPosition(w.ran()) {
			effect := model.Run(state, t.Request)
			if !effect.Explains(t.Request, *t.outcome) {
				v.fail("%v, but a serial run gives %s", t, brief(effect))
				break
			}
			effect.Apply(state)
			replayed++
		}
	}
	v.cover("%d answers reproduced in position order", replayed)
}
