// The change feed, against the serial replay.

package check

import (
	"sort"

	. "lockstep/checker/history"
	"lockstep/checker/model"
)

// feed replays each world from the requests, and demands exactly those transactions and rows of the
// feed. Only for a write that was never answered does the feed say whether and where it ran.
func feed(r *record, v *Verdict) {
	fed := feedInOrder(r, v)
	told := map[Position]*transaction{}
	for _, t := range withOutcome(r.transactions) {
		if t.Request.Kind != LookUp {
			told[t.position()] = t
		}
	}
	open, order, unanswered := openWrites(r), []Position{}, 0
	for position := range told {
		order = append(order, position)
	}
	for position := range fed {
		if told[position] == nil {
			order = append(order, position)
		}
	}
	sort.Slice(order, func(i, j int) bool { return order[i].Before(order[j]) })

	// Probes and owed requests count as one more world, without a name.
	states := map[string]model.State{}
	for _, position := range order {
		t, given := told[position], fed[position]
		if t == nil {
			if t = open.take(given); t == nil {
				v.fail("nobody sent, or the feed repeats, %s", brief(given))
				continue
			}
			unanswered++
		}
		if states[t.World] == nil {
			states[t.World] = model.State{}
		}
		state := states[t.World]
		effect := model.Run(state, t.Request)
		if wanted := effect.InFeed(state, t.Request, position); JSON(wanted) != JSON(given) {
			v.fail("at %v the feed has %s, but a serial run of %v gives %s", position, brief(given), t, brief(wanted))
		}
		// A tally's audit shows which unanswered writes ran.
		if t.outcome != nil && !effect.Explains(t.Request, *t.outcome) {
			v.fail("%v, but the feed's transactions give %s", t, brief(effect))
		}
		effect.Apply(state)
	}
	v.cover("%d transactions with their rows, of which %d were never answered", len(fed), unanswered)
}

// feedInOrder holds each page to the range between its cursor and the one before.
func feedInOrder(r *record, v *Verdict) map[Position]*FeedTransaction {
	fed, next := map[Position]*FeedTransaction{}, Position{}
	for _, event := range r.events {
		page := event.FeedPage
		if page == nil {
			continue
		}
		for i, t := range page.Transactions {
			if t.Position.Before(next) {
				v.fail("%s gave %v to a reader that had reached %v", page.Node, t.Position, next)
			}
			fed[t.Position], next = &page.Transactions[i], Position{Epoch: t.Position.Epoch, Index: t.Position.Index + 1}
		}
		if page.Next.Before(next) {
			v.fail("%s gave the cursor %s to a reader that had reached %v", page.Node, page.Cursor, next)
		}
		next = page.Next
	}
	return fed
}

// unansweredWrites are the updates that may have run unseen, by id and keys. Those that share both are equal.
type unansweredWrites map[string][]*transaction

func signature(id string, keys map[string]bool) string { return id + JSON(keys) }

func openWrites(r *record) unansweredWrites {
	open := unansweredWrites{}
	for _, t := range r.transactions {
		if t.outcome == nil && !t.refused() && t.Request.Kind == Update {
			keys := map[string]bool{}
			for _, mutation := range t.Request.Mutations {
				keys[mutation.Key] = true
			}
			name := signature(t.Request.ID, keys)
			open[name] = append(open[name], t)
		}
	}
	return open
}

func (open unansweredWrites) take(given *FeedTransaction) (t *transaction) {
	keys := map[string]bool{}
	for _, write := range given.Writes {
		keys[write.Key] = true
	}
	if name := signature(given.ID, keys); len(open[name]) > 0 {
		t, open[name] = open[name][0], open[name][1:]
	}
	return t
}
