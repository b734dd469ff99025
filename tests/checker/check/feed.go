// The change feed, against the serial replay.

package check

import (
	"sort"
	"strings"

	. "lockstep/checker/history"
	"lockstep/checker/model"
)

// feed replays each world from the requests, and demands exactly those transactions and rows of the
// feed. Only for a timer, and a write that was never answered, does the feed say whether and where it ran.
func feed(r *record, v *Verdict) {
	fed := feedInOrder(r, v)
	told := map[Position]*transaction{}
	for _, t := range withOutcome(r.transactions) {
		if t.Request.Kind != LookUp {
			told[t.position()] = t
		}
	}
	open, order, unanswered, timers := openWrites(r), []Position{}, 0, 0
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
		if t == nil && given.Timer && len(given.Args) == 1 {
			t, timers = timerRun(given.Args[0]), timers+1
		} else if t == nil {
			if t = open.take(given); t == nil {
				v.fail("nobody sent, or the feed repeats, %s", brief(given))
				continue
			}
			unanswered++
		}
		if states[t.World] == nil {
			states[t.World] = model.State{}
		}
		state, request := states[t.World], t.Request
		if given != nil {
			request.NowMs, request.Roll = given.TimeMs, roll(given)
		}
		effect := model.Run(state, request)
		if wanted := effect.InFeed(state, request, position); JSON(wanted) != JSON(given) {
			v.fail("at %v the feed has %s, but a serial run of %v gives %s", position, brief(given), t, brief(wanted))
		}
		// Reads show which timers and unanswered writes ran.
		if t.outcome != nil && !effect.Explains(t.Request, *t.outcome) {
			v.fail("%v, but the feed's transactions give %s", t, brief(effect))
		}
		effect.Apply(state)
	}
	v.cover("%d transactions with their rows, of which %d were never answered and %d were timers", len(fed), unanswered, timers)
}

// timerRun is what the timer of a lot, whose key begins with {WORLD., must call.
func timerRun(lot string) *transaction {
	world, _, _ := strings.Cut(strings.TrimPrefix(lot, "{"), ".")
	request := Request{Kind: Call, Body: Body{Procedure: model.Auctions + ".close", Args: []string{lot}}}
	return &transaction{Attempt: &Attempt{World: world, Request: request}}
}

// roll is how long the auction that a transaction has opened is to last.
func roll(t *FeedTransaction) int64 { return model.Amount(t.Result) - t.TimeMs }

// maxClockErrorMs is far above the skew of the good clocks, and far below the long jumps of a wrong one.
const maxClockErrorMs = 30_000

func timeCheck(r *record, v *Verdict) {
	sentNs := map[Position]int64{}
	for _, t := range withOutcome(r.transactions) {
		sentNs[t.position()] = t.startNs
	}
	last, lastSentNs, wasLate, rolls, rolled := FeedTransaction{}, int64(0), false, 0, map[int64]bool{}
	for _, event := range r.events {
		page := event.FeedPage
		if page == nil {
			continue
		}
		for _, t := range page.Transactions {
			if t.TimeMs < last.TimeMs || t.Position.Epoch == last.Position.Epoch && t.TimeMs != last.TimeMs {
				v.fail("the time is %d at %v, and %d at %v", last.TimeMs, last.Position, t.TimeMs, t.Position)
			}
			ms := t.TimeMs - page.StartedAtMs
			// While the clocks disagree, the time stands still, and only what does not depend on it runs.
			readsTime := t.Procedure == model.Auctions+".open" || t.Procedure == model.Auctions+".close"
			// A timer, or a call whose answer was lost, was ordered after every earlier transaction was sent.
			if sent := sentNs[t.Position]; sent > lastSentNs {
				lastSentNs = sent
			}
			isLate := ms < lastSentNs/1e6-maxClockErrorMs
			standsStill := t.TimeMs == last.TimeMs || !wasLate && t.TimeMs-last.TimeMs <= maxClockErrorMs
			wasLate = isLate
			if isLate && (readsTime || !standsStill) || ms > page.ReadNs/1e6+maxClockErrorMs {
				v.fail("%v was ordered after %s and read at %s, but saw the time %s", t.Position, Seconds(lastSentNs), Seconds(page.ReadNs), Seconds(ms*1e6))
			}
			if last = t; t.Procedure == model.Auctions+".open" {
				rolls, rolled[roll(&last)] = rolls+1, true
			}
		}
	}
	if wasLate {
		v.fail("the time still stands at %v, the feed's last transaction", last.Position)
	}
	if len(rolled) < rolls/4 && len(rolled) < model.MaxAuctionMs/4 {
		v.fail("%d rolls have only %d values", rolls, len(rolled))
	}
	v.cover("the feed's times, and %d rolls with %d values", rolls, len(rolled))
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
