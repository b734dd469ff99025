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

func TestALateTimeIsExcusedOnlyWhileItStandsStill(t *testing.T) {
	const unanswered = -1
	type ran struct {
		sentS, timeS int64
		procedure    string
	}
	open, close := model.Auctions+".open", model.Auctions+".close"
	for _, test := range []struct {
		story  string
		feed   []ran
		passes bool
	}{
		{"it stands still, and catches up", []ran{{10, 10, ""}, {60, 11, ""}, {70, 11, ""}, {71, 71, open}}, true},
		{"a call reads it", []ran{{10, 10, ""}, {60, 10, open}, {71, 71, ""}}, false},
		{"a timer reads it", []ran{{10, 10, ""}, {60, 10, ""}, {unanswered, 10, close}, {71, 71, ""}}, false},
		{"it follows a slow clock", []ran{{10, 10, ""}, {60, 11, ""}, {61, 12, ""}, {71, 71, ""}}, false},
		{"it does so between lost answers", []ran{{10, 10, ""}, {60, 11, ""}, {unanswered, 12, ""}, {62, 13, ""}, {71, 71, ""}}, false},
		{"it leaps to a late time", []ran{{10, 10, ""}, {100, 50, ""}, {101, 101, ""}}, false},
		{"it never catches up", []ran{{10, 10, ""}, {60, 10, ""}, {70, 10, ""}}, false},
	} {
		var s story
		s.add(Event{World: &World{Name: "lots", Style: Timed}})
		page := &FeedPage{ReadNs: 200e9}
		for _, it := range test.feed {
			if it.sentS == unanswered {
				s.step++
			} else {
				s.nowNs = it.sentS * 1e9
				s.send("lots", "", put("", "{lots.0}", "1"), Answer{Status: Committed})
			}
			position := Position{Epoch: uint64(s.step)}
			page.Transactions = append(page.Transactions, FeedTransaction{Position: position, TimeMs: 1000 * it.timeS, Procedure: it.procedure, Args: []string{"{lots.0}", "close"}})
		}
		s.add(Event{FeedPage: page})
		if found := failures(s.events)["time"]; (found == "") != test.passes {
			t.Errorf("%s: the verdict is %q", test.story, found)
		}
	}
}
