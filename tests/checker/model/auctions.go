// The checker's own module, which uses time, rolls, ranges and timers as docs/procedures.md describes them.

package model

import (
	"fmt"

	. "lockstep/checker/history"
)

const (
	Auctions     = "checker-auctions"
	MaxAuctionMs = 1500
)

// auctions keeps in each lot's row the time at which its timer is due. So a lot has a row exactly while it has a timer.
func (t *transaction) auctions(procedure string, request Request) {
	switch key := request.Args[0]; procedure {
	case "open":
		t.require(0 <= request.Roll && request.Roll < MaxAuctionMs, "no outcome, since the time or the roll is wrong")
		t.Result = fmt.Sprint(request.NowMs + request.Roll)
		t.put(key, t.Result)
	case "close":
		t.require(t.has(key), "no outcome, since the timer has run or was cancelled")
		t.require(t.number(key) <= request.NowMs, "no outcome, since the timer is not due")
		t.remove(key)
	case "withdraw":
		if lots := t.page(Range{Prefix: key, Limit: 1}); t.require(len(lots) > 0, "0") {
			t.Result = lots[0].Key
			t.remove(t.Result)
		}
	}
}
