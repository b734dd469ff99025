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
