package check

import (
	"testing"

	. "lockstep/checker/history"
	"lockstep/checker/model"
)

func TestTimeRollsAndTimersAreJudged(t *testing.T) {
	for _, test := range []struct {
		lie, caughtBy string
		doctor        func(page *FeedPage)
	}{
		{"none", "", func(*FeedPage) {}},
		{"a timer is early", "feed", func(p *FeedPage) { p.Transactions[1].TimeMs-- }},
		{"a timer runs twice", "feed", func(p *FeedPage) {
			again := p.Transactions[1]
			again.Position.Index, again.Writes = 2, []FeedWrite{{Key: "{lots.0}"}}
			p.Transactions = append(p.Transactions, again)
		}},
		{"a timer's run is missing", "feed", func(p *FeedPage) { p.Transactions = p.Transactions[:1] }},
		{"a roll is out of bounds", "feed", func(p *FeedPage) { p.Transactions[0].TimeMs -= model.MaxAuctionMs }},
		{"time goes back", "time", func(p *FeedPage) { p.Transactions[1].TimeMs = 99_999 }},
		{"time passes within an epoch", "time", func(p *FeedPage) { p.Transactions[1].Position.Epoch = 1 }},
		{"time follows a fast clock", "time", func(p *FeedPage) { p.StartedAtMs -= 60_000 }},
		{"time follows a slow clock", "time", func(p *FeedPage) { p.StartedAtMs += 60_000 }},
	} {
		var s story
		s.add(Event{World: &World{Name: "lots", Style: Timed}})
		open := s.send("lots", "", call(model.Auctions+".open", "{lots.0}", "close"), Answer{Status: Committed, Result: "100700"})
		s.send("lots", "", readAll, rows("{lots.0}", "100700"))
		s.send("lots", Final, readAll, rows())
		page := s.page(map[*Attempt][]string{open: {"{lots.0}", "", "100700"}})
		page.StartedAtMs, page.Transactions[0].TimeMs = 100_000, 100_000
		page.Transactions = append(page.Transactions, FeedTransaction{
			Position: Position{Epoch: 2, Index: 1}, TimeMs: 100_700, Timer: true,
			Procedure: model.Auctions + ".close", Args: []string{"{lots.0}"}, Writes: []FeedWrite{{Key: "{lots.0}", Before: Ptr("100700")}},
		})
		test.doctor(page)
		found := failures(s.events)
		if test.caughtBy == "" && found["feed"]+found["time"] != "" || test.caughtBy != "" && found[test.caughtBy] == "" {
			t.Errorf("%s: what failed is %v", test.lie, found)
		}
	}
}
