// Each test doctors one detail of an honest history, and names the checks that must then fail.

package check

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	. "lockstep/checker/history"
	"lockstep/checker/model"
)

// A story is a history in the making, in which each request is answered before the next is sent.
type story struct {
	events []Event
	nowNs  int64
	step   int64
}

func (s *story) add(event Event) { s.events = append(s.events, event) }

func (s *story) tick() int64 {
	s.nowNs += 10
	return s.nowNs
}

func (s *story) send(world string, purpose Purpose, request Request, answer Answer) *Attempt {
	s.step++
	attempt := &Attempt{Op: s.step, World: world, Purpose: purpose, Node: "seq-0-0", Request: request, Answer: answer}
	attempt.SentNs, attempt.AnsweredNs = s.tick(), s.tick()
	if answer.Status.IsAck() && answer.Position == nil {
		attempt.Answer.Position = &Position{Epoch: uint64(s.step)}
	}
	attempt.HTTPStatus = map[Status]int{Committed: 200, Aborted: 409, Saved: 202, Refused: 503, Unknown: 504}[answer.Status]
	if request.Kind == LookUp && answer.Found == nil {
		attempt.HTTPStatus = http.StatusNotFound
	}
	s.add(Event{Attempt: attempt})
	return attempt
}

func (s *story) hash(zone int, newest bool) *Hash {
	hash := &Hash{Node: fmt.Sprint("rep-0-", zone), Epoch: uint64(s.step), Hash: "abc", Newest: newest, SentNs: s.tick()}
	s.add(Event{Hash: hash})
	return hash
}

// page has each transaction's writes as a key, its value before and its value after. An empty value is absent.
func (s *story) page(writes map[*Attempt][]string) *FeedPage {
	page := &FeedPage{Next: Position{Epoch: uint64(s.step) + 1}}
	value := func(text string) *string { return map[bool]*string{true: &text}[text != ""] }
	for _, event := range s.events {
		if rest, a := writes[event.Attempt], event.Attempt; rest != nil {
			t := FeedTransaction{Position: Position{Epoch: uint64(a.Op)}, ID: a.Request.ID, Procedure: a.Request.Procedure, Args: a.Request.Args, Result: a.Answer.Result}
			for ; len(rest) > 0; rest = rest[3:] {
				t.Writes = append(t.Writes, FeedWrite{Key: rest[0], Before: value(rest[1]), After: value(rest[2])})
			}
			page.Transactions = append(page.Transactions, t)
		}
	}
	s.add(Event{FeedPage: page})
	return page
}

func rows(pairs ...string) Answer {
	answer := Answer{Status: Committed}
	for ; len(pairs) > 0; pairs = pairs[2:] {
		answer.Rows = append(answer.Rows, Row{Key: pairs[0], Value: pairs[1]})
	}
	return answer
}

func put(id string, pairs ...string) Request {
	request := Request{Kind: Update, Body: Body{ID: id}}
	for _, row := range rows(pairs...).Rows {
		request.Mutations = append(request.Mutations, Mutation{Key: row.Key, Put: Ptr(row.Value)})
	}
	return request
}

func count1(id, name string) Request {
	one := Ptr[int64](1)
	return Request{Kind: Update, Body: Body{ID: id, Mutations: []Mutation{{Key: "{a}" + name, Add: one}, {Key: "{b}" + name, Add: one}}}}
}

func call(procedure string, args ...string) Request {
	return Request{Kind: Call, Body: Body{Procedure: procedure, Args: args}}
}

func lookUp(id string) Request { return Request{Kind: LookUp, Body: Body{ID: id}} }

func failed(status Status, code string) Answer {
	return Answer{Status: status, Reason: &Reason{Code: code, Retryable: status != Aborted}}
}

var (
	done    = Answer{Status: Committed}
	readAll = Request{Kind: Read, Body: Body{Prefixes: []string{"{"}}}
)

// honest is a history that keeps every promise, with handles on the parts that tests doctor.
type honest struct {
	story
	write, read, repeat, reuse, loser, savedWrite, savedLookUp, refusedLookUp, keys *Attempt
	stamp, tally, secondClaim, poorBuyer, market, inOutage, skip                    *Attempt
	returned, lastHash                                                              *Hash
	outage                                                                          *Outage
	keysPage, tallyPage, marketPage                                                 *FeedPage
}

func newHonest() *honest {
	h := &honest{}
	h.add(Event{World: &World{Name: "keys", Style: Few}})
	first := h.send("keys", "", put("", "{a}", "old", "{b}", "old"), done)
	h.write = h.send("keys", "", put("write", "{a}", "new", "{b}", "new"), done)
	h.read = h.send("keys", "", readAll, rows("{a}", "new", "{b}", "new"))
	h.repeat = h.send("keys", "", h.write.Request, h.write.Answer)
	h.repeat.Op = h.write.Op
	h.reuse = h.send("keys", Reuse, put("write", "{c}", "stray"), failed(Refused, "id_reused"))
	h.reuse.HTTPStatus = http.StatusUnprocessableEntity
	h.savedWrite = h.send("keys", "", put("saved", "{a}", "saved"), Answer{Status: Saved})
	h.outage = &Outage{FromNs: h.tick()}
	h.inOutage = h.send("keys", "", put("refused", "{b}", "refused"), failed(Refused, "no_leader"))
	h.outage.ToNs = h.tick()
	h.add(Event{Outage: h.outage})
	h.send("keys", "", Request{Kind: Deploy, Module: "m", Version: 1, Stamp: 71}, Answer{Status: Committed, Modules: []Module{{Name: "m", Version: 1}}})
	h.send("keys", "", Request{Kind: Deploy, Module: "m", Version: 1, Stamp: 72}, failed(Aborted, "version_conflict"))
	h.skip = h.send("keys", "", Request{Kind: Deploy, Module: "m", Version: 3, Stamp: 73}, failed(Refused, "version_ahead"))
	h.skip.HTTPStatus, h.skip.Answer.Reason.Retryable = http.StatusUnprocessableEntity, false
	h.stamp = h.send("keys", "", call("m.stamp"), Answer{Status: Committed, Result: "71"})
	h.keys = h.send("keys", Final, readAll, rows("{a}", "saved", "{b}", "new"))
	h.keysPage = h.page(map[*Attempt][]string{
		first:        {"{a}", "", "old", "{b}", "", "old"},
		h.write:      {"{a}", "old", "new", "{b}", "old", "new"},
		h.savedWrite: {"{a}", "new", "saved"},
	})

	h.add(Event{World: &World{Name: "tally", Style: Tally}})
	onlySaved := h.send("tally", "", count1("", "1"), Answer{Status: Saved})
	unanswered := h.send("tally", "", count1("", "2"), failed(Unknown, "no_answer"))
	h.send("tally", "", count1("", "3"), failed(Refused, "no_leader"))
	winner := h.send("tally", Rival, count1("raced", "4"), done)
	h.loser = h.send("tally", Rival, count1("raced", "5"), failed(Unknown, "no_answer"))
	h.tally = h.send("tally", Final, readAll, rows("{a}1", "1", "{a}2", "1", "{a}4", "1", "{b}1", "1", "{b}2", "1", "{b}4", "1"))
	h.tallyPage = h.page(map[*Attempt][]string{
		onlySaved:  {"{a}1", "", "1", "{b}1", "", "1"},
		unanswered: {"{a}2", "", "1", "{b}2", "", "1"},
		winner:     {"{a}4", "", "1", "{b}4", "", "1"},
	})

	h.add(Event{World: &World{Name: "gold", Style: Few, Market: true}})
	setUp := h.send("gold", SetUp, put("", "{ann}/coins", "9", "{ann}/i/axe", "x", "{bob}/coins", "9", "{drop:gold}", "5 0 2 0"), done)
	trade := h.send("gold", "", call("marketplace.trade", "ann", "bob", "axe", "8"), done)
	claim := h.send("gold", "", call("marketplace.claim", "ann", "gold", "c1"), Answer{Status: Committed, Result: "1"})
	h.secondClaim = h.send("gold", "", call("marketplace.claim", "ann", "gold", "c2"), Answer{Status: Committed, Result: "2"})
	h.poorBuyer = h.send("gold", "", call("marketplace.claim", "bob", "gold", "c3"), failed(Aborted, "rejected"))
	h.poorBuyer.Answer.Reason.Message = "not enough coins"
	h.market = h.send("gold", Final, readAll, rows("{ann}/coins", "13", "{ann}/i/c1", "gold#1", "{ann}/i/c2", "gold#2",
		"{bob}/coins", "1", "{bob}/i/axe", "x", "{drop:gold}", "3 2 2 4"))
	h.marketPage = h.page(map[*Attempt][]string{
		setUp:         {"{ann}/coins", "", "9", "{ann}/i/axe", "", "x", "{bob}/coins", "", "9", "{drop:gold}", "", "5 0 2 0"},
		trade:         {"{ann}/coins", "9", "17", "{ann}/i/axe", "x", "", "{bob}/coins", "9", "1", "{bob}/i/axe", "", "x"},
		claim:         {"{ann}/coins", "17", "15", "{ann}/i/c1", "", "gold#1", "{drop:gold}", "5 0 2 0", "4 1 2 2"},
		h.secondClaim: {"{ann}/coins", "15", "13", "{ann}/i/c2", "", "gold#2", "{drop:gold}", "4 1 2 2", "3 2 2 4"},
	})

	h.savedLookUp = h.send("", Final, lookUp("saved"), Answer{Status: Committed, Found: &Answer{Status: Committed, Position: h.savedWrite.Answer.Position}})
	h.refusedLookUp = h.send("", Final, lookUp("refused"), done)
	h.add(Event{Fault: &Fault{AtNs: h.tick(), Destroyed: "rep-0-0"}})
	h.returned = h.hash(0, true)
	h.hash(1, false)
	h.lastHash = h.hash(2, false)
	h.add(Event{End: &End{Partitions: 1}})
	return h
}

func failures(events []Event) map[string]string {
	byCheck := map[string]string{}
	for _, verdict := range All(events) {
		if len(verdict.Failures) > 0 {
			byCheck[verdict.Name] = strings.Join(verdict.Failures, "\n")
		}
	}
	return byCheck
}

func TestAnHonestHistoryFailsOnlyForBeingShort(t *testing.T) {
	found := failures(newHonest().events)
	if len(found) != 1 || !strings.Contains(found["enough"], "fewer than") {
		t.Fatal(found)
	}
}

func TestDoctoredHistoriesAreRejected(t *testing.T) {
	add := func(attempt *Attempt, pairs ...string) {
		attempt.Answer.Rows = append(attempt.Answer.Rows, rows(pairs...).Rows...)
	}
	extend := func(page *FeedPage, t FeedTransaction, epochsLater uint64) {
		t.Position = Position{Epoch: t.Position.Epoch + epochsLater, Index: uint32(epochsLater)}
		page.Transactions = append(page.Transactions, t)
	}
	for _, test := range []struct {
		lie, caughtBy string
		doctor        func(h *honest)
	}{
		{"a stale read", "porcupine replay", func(h *honest) { h.read.Answer.Rows = rows("{a}", "old", "{b}", "old").Rows }},
		{"a stale read with a position to match", "porcupine positions", func(h *honest) {
			h.read.Answer.Rows, h.read.Answer.Position = rows("{a}", "old", "{b}", "old").Rows, &Position{Epoch: 1, Index: 1}
		}},
		{"half of a concurrent write", "porcupine replay", func(h *honest) {
			h.read.SentNs, h.read.Answer.Rows[1].Value = h.write.SentNs, "old"
		}},
		{"one position twice", "positions", func(h *honest) { h.read.Answer.Position = h.write.Answer.Position }},
		{"a saved write vanishes", "saved", func(h *honest) { h.savedLookUp.Answer.Found, h.keys.Answer.Rows[0].Value = nil, "new" }},
		{"the loser of an id is saved", "saved tally", func(h *honest) {
			h.loser.HTTPStatus, h.loser.Answer = http.StatusAccepted, Answer{Status: Saved, Position: h.tally.Answer.Position}
		}},
		{"a saved write leaves only its record", "porcupine replay", func(h *honest) { h.keys.Answer.Rows[0].Value = "new" }},
		{"a write runs after its saved position", "saved", func(h *honest) { h.savedLookUp.Answer.Found.Position = &Position{Epoch: 7} }},
		{"a refused write takes effect", "porcupine replay", func(h *honest) { h.keys.Answer.Rows[1].Value = "refused" }},
		{"a refused write leaves a record", "refused", func(h *honest) {
			h.refusedLookUp.Answer.Found = &Answer{Status: Committed, Position: &Position{Epoch: 7}}
		}},
		{"a repeat runs again", "ids", func(h *honest) { h.repeat.Answer.Position = &Position{Epoch: 4} }},
		{"a repeat is taken for a reuse", "ids", func(h *honest) { h.repeat.Answer = h.reuse.Answer }},
		{"a reuse gets the first answer", "ids", func(h *honest) { h.reuse.Answer = h.write.Answer }},
		{"a look-up sees the future", "ids", func(h *honest) { h.savedLookUp.Answer.Position = &Position{Epoch: 5} }},
		{"a losing deploy's code runs", "porcupine replay", func(h *honest) { h.stamp.Answer.Result = "72" }},
		{"a deploy that skips a version aborts", "porcupine replay", func(h *honest) {
			h.skip.Answer, h.skip.HTTPStatus = failed(Aborted, "version_conflict"), http.StatusConflict
			h.skip.Answer.Position = &Position{Epoch: h.stamp.Answer.Position.Epoch - 1}
		}},
		{"a deploy that skips a version commits", "porcupine replay", func(h *honest) {
			h.skip.Answer = Answer{Status: Committed, Modules: []Module{{Name: "m", Version: 3}}}
			h.skip.Answer.Position = &Position{Epoch: h.stamp.Answer.Position.Epoch - 1}
		}},
		{"the next version is called ahead", "answers", func(h *honest) { h.skip.Request.Version = 2 }},
		{"version_ahead is retryable", "answers", func(h *honest) { h.skip.Answer.Reason.Retryable = true }},
		{"version_ahead has another HTTP code", "answers", func(h *honest) { h.skip.HTTPStatus = http.StatusServiceUnavailable }},
		{"an unanswered write runs twice", "tally", func(h *honest) { h.tally.Answer.Rows[1].Value, h.tally.Answer.Rows[4].Value = "2", "2" }},
		{"an unanswered write runs in part", "tally", func(h *honest) { h.tally.Answer.Rows[1].Value = "" }},
		{"a saved write without an id vanishes", "tally", func(h *honest) { h.tally.Answer.Rows[0].Value, h.tally.Answer.Rows[3].Value = "", "" }},
		{"a refused write without an id runs", "tally", func(h *honest) { add(h.tally, "{a}3", "1", "{b}3", "1") }},
		{"both rivals for an id run", "tally", func(h *honest) { add(h.tally, "{a}5", "1", "{b}5", "1") }},
		{"a coin is minted", "market replay", func(h *honest) { h.market.Answer.Rows[0].Value = "14" }},
		{"an item has two owners", "market", func(h *honest) { add(h.market, "{ann}/i/axe", "x") }},
		{"an item vanishes", "market", func(h *honest) { h.market.Answer.Rows[4] = Row{Key: "{cat}/coins", Value: "0"} }},
		{"two copies bear one number", "market", func(h *honest) { h.market.Answer.Rows[2].Value = "gold#1" }},
		{"a buyer is told a number after a gap", "market porcupine", func(h *honest) { h.secondClaim.Answer.Result = "3" }},
		{"an abort has a false reason", "porcupine replay", func(h *honest) { h.poorBuyer.Answer.Reason.Message = "sold out" }},
		{"the feed skips a write", "feed", func(h *honest) { h.keysPage.Transactions = h.keysPage.Transactions[1:] }},
		{"the feed skips a write that was never answered", "feed", func(h *honest) { h.tallyPage.Transactions = h.tallyPage.Transactions[1:] }},
		{"the feed ends early", "feed", func(h *honest) { h.marketPage.Transactions = h.marketPage.Transactions[:3] }},
		{"the feed repeats a write", "feed", func(h *honest) { extend(h.keysPage, h.keysPage.Transactions[2], 0) }},
		{"the feed has an unanswered write at two positions", "feed", func(h *honest) { extend(h.tallyPage, h.tallyPage.Transactions[1], 4) }},
		{"the feed has a refused write", "feed", func(h *honest) {
			extend(h.keysPage, FeedTransaction{ID: "refused", Writes: []FeedWrite{{Key: "{b}", Before: Ptr("new"), After: Ptr("refused")}}}, uint64(h.keys.Op))
		}},
		{"the feed is out of order", "feed", func(h *honest) { t := h.tallyPage.Transactions; t[0], t[1] = t[1], t[0] }},
		{"the feed's cursor goes back", "feed", func(h *honest) { h.keysPage.Next.Epoch = 2 }},
		{"the feed's cursor runs ahead", "feed", func(h *honest) { h.keysPage.Next = h.tallyPage.Next }},
		{"the feed has half of a trade", "feed", func(h *honest) { t := &h.marketPage.Transactions[1]; t.Writes = t.Writes[:2] }},
		{"the feed has a wrong earlier value", "feed", func(h *honest) { h.keysPage.Transactions[2].Writes[0].Before = Ptr("old") }},
		{"the feed has a wrong result", "feed", func(h *honest) { h.marketPage.Transactions[2].Result = "2" }},
		{"a replica differs", "hashes", func(h *honest) { h.lastHash.Hash = "abd" }},
		{"a replica is never compared", "hashes", func(h *honest) { h.lastHash.Epoch++ }},
		{"the history is cut short", "hashes", func(h *honest) { h.events = h.events[:len(h.events)-1] }},
		{"an old disk answers", "caught-up", func(h *honest) { h.returned.Epoch = 3 }},
		{"an ack without a majority", "majority", func(h *honest) { h.outage.FromNs = h.savedWrite.SentNs }},
		{"an outage that nobody tried", "majority", func(h *honest) { h.outage.FromNs = h.inOutage.AnsweredNs }},
		{"a commit without a position", "answers", func(h *honest) { h.read.Answer.Position = nil }},
		{"a valid request is refused for good", "answers", func(h *honest) { h.inOutage.Answer.Reason.Retryable = false }},
		{"a node panics", "incidents", func(h *honest) { h.add(Event{Incident: &Incident{What: "panicked"}}) }},
	} {
		h := newHonest()
		test.doctor(h)
		found := failures(h.events)
		for _, name := range strings.Fields(test.caughtBy) {
			if found[name] == "" {
				t.Errorf("%s: %s passes. What failed: %v", test.lie, name, found)
			}
		}
	}
}

func TestServiceIsDemandedOfEveryHealthySequencer(t *testing.T) {
	for _, test := range []struct {
		story    string
		spoiled  int
		spoil    func(*Attempt)
		rejected bool
	}{
		{"all are served", 0, nil, false},
		{"an election costs two", 2, func(a *Attempt) { a.Answer = failed(Refused, "no_leader") }, false},
		{"three are refused", 3, func(a *Attempt) { a.Answer = failed(Refused, "no_leader") }, true},
		{"three abort", 3, func(a *Attempt) { a.Answer.Status = Aborted }, true},
		{"three are only saved", 3, func(a *Attempt) { a.Answer.Status = Saved }, true},
		{"three commit after their timeout", 3, func(a *Attempt) { a.AnsweredNs += int64(time.Second) }, true},
		{"one is never sent", 1, func(a *Attempt) { a.Node = "seq-0-0" }, true},
	} {
		var s story
		minority := &Minority{Faulty: []string{"seq-0-0"}, Healthy: []string{"seq-0-1", "seq-0-2"}}
		for _, node := range minority.Healthy {
			for n := 0; n < OwedRequests; n++ {
				attempt := s.send("", Owed, count1("", "owed"), done)
				attempt.Node, attempt.Request.TimeoutMs = node, 1000
				if node == "seq-0-2" && n < test.spoiled {
					test.spoil(attempt)
				}
			}
		}
		minority.ToNs = s.tick()
		s.add(Event{Minority: minority})
		if found := failures(s.events)["service"]; (found != "") != test.rejected {
			t.Errorf("%s: service says %q", test.story, found)
		}
	}
}

func TestADeployMayBeAheadOfAVersionNotYetAcknowledged(t *testing.T) {
	h := newHonest()
	h.skip.Request.Version, h.skip.SentNs = 2, h.outage.ToNs+1
	if found := failures(h.events)["answers"]; found != "" {
		t.Fatal(found)
	}
}

func TestAHistoryWithLooseEndsIsNotEnough(t *testing.T) {
	h := newHonest()
	h.keys.Purpose, h.refusedLookUp.Purpose = "", ""
	found := failures(h.events)["enough"]
	if !strings.Contains(found, "keys has no final audit") || !strings.Contains(found, "id refused is not known") {
		t.Fatal(found)
	}
}

// Each key alone has an innocent history. Only real time across the two gives the reader away.
func TestPorcupineSeesOrderAcrossKeys(t *testing.T) {
	for _, seen := range []string{"{a}", "{b}"} {
		var s story
		s.add(Event{World: &World{Name: "keys", Style: Few}})
		s.send("keys", "", put("", "{a}", "1"), done)
		s.send("keys", "", put("", "{b}", "1"), done)
		s.send("keys", "", readAll, rows(seen, "1")).SentNs = 0
		if rejected := failures(s.events)["porcupine"] != ""; rejected != (seen == "{b}") {
			t.Errorf("a read that sees only %s: rejected is %v", seen, rejected)
		}
	}
}

func TestASearchThatTimesOutFails(t *testing.T) {
	defer func(timeout time.Duration) { searchTimeout = timeout }(searchTimeout)
	searchTimeout = 10 * time.Millisecond
	var s story
	s.add(Event{World: &World{Name: "keys", Style: Few}})
	for n := 0; n < 60; n++ {
		s.send("keys", "", put("", model.CoinsKey(fmt.Sprint(n)), "1"), done).SentNs = 0
	}
	s.send("keys", "", readAll, rows())
	if found := failures(s.events)["porcupine"]; !strings.Contains(found, "no verdict") {
		t.Fatal(found)
	}
}
