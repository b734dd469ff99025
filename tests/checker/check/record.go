// Gathers a history's attempts into transactions, and finds what is known of each.

package check

import (
	"fmt"
	"math"
	"sort"

	. "lockstep/checker/history"
)

const never = math.MaxInt64

// A transaction is one request, with all its repeats and hedges.
type transaction struct {
	*Attempt // the first, which gives the request
	attempts []*Attempt
	// startNs is when the first attempt that was not refused was sent. It cannot have run before.
	startNs int64
	// ackNs is when it was first known to be ordered, by an answer or by a look-up.
	ackNs int64
	// outcome is nil if nothing says that it ran.
	outcome *Answer
}

func (t *transaction) String() string {
	text := fmt.Sprintf("op %d (sent at %s to %s) %s", t.Op, Seconds(t.SentNs), t.Node, brief(t.Request))
	if t.outcome != nil {
		text += " => " + brief(t.outcome)
	}
	return text
}

func brief(value any) string {
	text := JSON(value)
	if len(text) > 600 {
		return text[:600] + "..."
	}
	return text
}

func (t *transaction) position() Position { return *t.outcome.Position }

func (t *transaction) refused() bool { return t.startNs == never }

func (t *transaction) learn(answer *Answer, atNs int64) {
	if atNs < t.ackNs {
		t.ackNs = atNs
	}
	if t.outcome == nil && answer.Status.IsOutcome() {
		t.outcome = answer
	}
}

// An identity is all that was done with one request id.
type identity struct {
	id      string
	users   []*transaction
	lookUps []*transaction // those that were answered
}

// owner is the one request that may run under the id, or nil if several raced for it.
func (i *identity) owner() *transaction {
	for _, user := range i.users {
		if user.Purpose != Reuse && user.Purpose != Rival {
			return user
		}
	}
	return nil
}

type world struct {
	World
	transactions []*transaction
}

// ran lists the world's transactions that have an outcome.
func (w *world) ran() []*transaction { return withOutcome(w.transactions) }

// last is the world's last transaction of some purpose that committed, or nil.
func (w *world) last(purpose Purpose) (found *transaction) {
	for _, t := range w.ran() {
		if t.Purpose == purpose && t.outcome.Status == Committed {
			found = t
		}
	}
	return found
}

func withOutcome(transactions []*transaction) (ran []*transaction) {
	for _, t := range transactions {
		if t.outcome != nil {
			ran = append(ran, t)
		}
	}
	return ran
}

type record struct {
	events       []Event
	attempts     []*Attempt // by time of sending, as are all lists here
	transactions []*transaction
	identities   []*identity
	worlds       []*world
}

func gather(events []Event) *record {
	r := &record{events: events}
	worlds := map[string]*world{}
	for _, event := range events {
		if event.World != nil {
			worlds[event.World.Name] = &world{World: *event.World}
			r.worlds = append(r.worlds, worlds[event.World.Name])
		} else if event.Attempt != nil {
			r.attempts = append(r.attempts, event.Attempt)
		}
	}
	sort.SliceStable(r.attempts, func(i, j int) bool { return r.attempts[i].SentNs < r.attempts[j].SentNs })

	byOp := map[int64]*transaction{}
	for _, attempt := range r.attempts {
		t := byOp[attempt.Op]
		if t == nil {
			t = &transaction{Attempt: attempt, startNs: never, ackNs: never}
			byOp[attempt.Op], r.transactions = t, append(r.transactions, t)
			if w := worlds[attempt.World]; w != nil {
				w.transactions = append(w.transactions, t)
			}
		}
		t.add(attempt)
	}
	r.gatherIdentities()
	return r
}

func (t *transaction) add(attempt *Attempt) {
	t.attempts = append(t.attempts, attempt)
	answer := &attempt.Answer
	if answer.Status != Refused && t.startNs == never {
		t.startNs = attempt.SentNs
	}
	// A change to a module has no id, so the attempt that was saved need not be the one whose outcome is seen.
	if placed(answer) && (answer.Status.IsOutcome() || !t.Request.Kind.ChangesModule()) {
		t.learn(answer, attempt.AnsweredNs)
	}
}

// placed tells whether an answer is an ack that has its position. One without is reported apart.
func placed(answer *Answer) bool {
	return answer != nil && answer.Status.IsAck() && answer.Position != nil
}

func (r *record) gatherIdentities() {
	byID := map[string]*identity{}
	for _, t := range r.transactions {
		id := t.Request.ID
		if id == "" {
			continue
		}
		if byID[id] == nil {
			byID[id] = &identity{id: id}
			r.identities = append(r.identities, byID[id])
		}
		if i := byID[id]; t.Request.Kind != LookUp {
			i.users = append(i.users, t)
		} else if t.outcome != nil {
			i.lookUps = append(i.lookUps, t)
		}
	}
	for _, i := range r.identities {
		for _, lookUp := range i.lookUps {
			if owner := i.owner(); owner != nil && !owner.refused() && placed(lookUp.outcome.Found) {
				owner.learn(lookUp.outcome.Found, lookUp.ackNs)
			}
		}
	}
}
