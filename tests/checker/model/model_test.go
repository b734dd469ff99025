package model

import (
	"strings"
	"testing"

	. "lockstep/checker/history"
)

func TestTooLargeIsDemandedOfAReadWithAnIDOverTheLimitAndOfNoOther(t *testing.T) {
	tooLarge := Answer{Status: Aborted, Reason: &Reason{Code: "too_large"}}
	fits := strings.Repeat("x", recordedBytes-1)
	for story, c := range map[string]struct {
		id     string
		state  State
		aborts bool
	}{
		"at the limit":      {"id", State{"a": fits}, false},
		"a byte over":       {"id", State{"a": fits + "x"}, true},
		"without an id":     {"", State{"a": fits + "x"}, false},
		"one padded value":  {"id", State{"a": "~1"}, false},
		"two padded values": {"id", State{"a": "~1", "b": "~2"}, true},
	} {
		read := Request{Kind: Read, Body: Body{Keys: []string{"a", "b"}}}
		rows := Answer{Status: Committed, Rows: Run(c.state, read).Rows}
		read.ID = c.id
		effect := Run(c.state, read)
		if effect.Explains(read, tooLarge) != c.aborts || effect.Explains(read, rows) == c.aborts {
			t.Errorf("%s: it aborts with %q", story, effect.Aborts)
		}
	}
}

func TestACallShowsWhatRollBacksAndSwitchesHaveLeft(t *testing.T) {
	state := State{}
	for i, step := range []struct {
		change     Request
		abort, run string
	}{
		{Request{Kind: Deploy, Version: 1, Stamp: 71}, "", "71"},
		{Request{Kind: RollBack, Version: 2}, "version_unavailable", "71"},
		{Request{Kind: Deploy, Version: 2, Stamp: 72}, "", "72"},
		{Request{Kind: Disable, Version: 3}, "", "procedure_disabled"},
		{Request{Kind: Deploy, Version: 4, Stamp: 73}, "", "procedure_disabled"},
		{Request{Kind: RollBack, Version: 5}, "", "procedure_disabled"},
		{Request{Kind: Enable, Version: 5}, "version_conflict", "procedure_disabled"},
		{Request{Kind: Enable, Version: 6}, "", "72"},
		{Request{Kind: RollBack, Version: 5}, "", "72"},
		{Request{Kind: RollBack, Version: 7}, "", "71"},
		{Request{Kind: Deploy, Version: 8, Stamp: 74}, "", "74"},
		{Request{Kind: Deploy, Version: 9, Stamp: 75}, "", "75"},
		{Request{Kind: RollBack, Version: 10, To: 4}, "version_unavailable", "75"},
		{Request{Kind: RollBack, Version: 10, To: 2}, "", "72"},
	} {
		step.change.Module = "m"
		effect := Run(state, step.change)
		effect.Apply(state)
		call := Run(state, Request{Kind: Call, Body: Body{Procedure: "m.stamp"}})
		abort, run := strings.Join(effect.Aborts, " "), call.Result+strings.Join(call.Aborts, " ")
		if abort != step.abort || run != step.run {
			t.Errorf("step %d aborts with %q, and a call then gives %q", i, abort, run)
		}
	}
}
