// Package model is the database as its documents describe it: one map, one transaction at a time.
//
// It knows nothing of positions, repeats or time. Where several reasons to abort hold at once, any
// of them is accepted.
package model

import (
	"fmt"
	"math/big"
	"regexp"
	"sort"
	"strconv"
	"strings"

	. "lockstep/checker/history"
)

type State map[string]string

// An Effect is what a request does to a state, and what it must answer.
type Effect struct {
	Aborts  []string // codes, or the messages of `rejected`. Empty if it commits
	Result  string
	Rows    []Row
	Version int64
	writes  map[string]*string
	// Its deposits, and the keys with which it has done anything else.
	deposits []Mutation
	seen     []string
}

// Run leaves the state as it is.
func Run(state State, request Request) Effect {
	t := &transaction{state: state, Effect: Effect{writes: map[string]*string{}}}
	switch request.Kind {
	case Read:
		t.read(request)
	case Update:
		t.update(request)
	case Call:
		t.call(request)
	case Deploy:
		t.deploy(request)
	case RollBack, Disable, Enable:
		t.revise(request)
	case ListModules:
		t.Version = t.number(request.Module)
	default:
		panic("no model of " + request.Kind)
	}
	if !t.aborted() && (request.ID != "" || request.Discovers() || len(request.Writes)+len(request.Deposits) > 0) {
		t.require(t.returnedBytes() <= recordedBytes, "too_large")
	}
	if t.aborted() {
		return Effect{Aborts: t.Aborts}
	}
	return t.Effect
}

// recordedBytes is the most that a request may return if it leaves a record.
const recordedBytes = 64 << 10

func (e Effect) returnedBytes() int {
	bytes := len(e.Result)
	for _, row := range e.Rows {
		bytes += row.Bytes()
	}
	return bytes
}

// Explains tells whether the answer is the one that the request must get.
func (e Effect) Explains(request Request, answer Answer) bool {
	if answer.Status == Aborted {
		reason := answer.Code()
		if reason == "rejected" {
			reason = answer.Reason.Message
		}
		for _, allowed := range e.Aborts {
			if allowed == reason {
				return true
			}
		}
		return false
	}
	if len(e.Aborts) > 0 || e.Result != answer.Result || len(e.Rows) != len(answer.Rows) {
		return false
	}
	for i, row := range e.Rows {
		if row != answer.Rows[i] {
			return false
		}
	}
	return e.Version == answer.VersionOf(request.Module)
}

// Apply changes the state in place.
func (e Effect) Apply(state State) {
	for key, value := range e.writes {
		if value == nil {
			delete(state, key)
		} else {
			state[key] = *value
		}
	}
}

// After returns the next state, and leaves the given one as it is.
func (e Effect) After(state State) State {
	if len(e.writes) == 0 {
		return state
	}
	next := make(State, len(state)+len(e.writes))
	for key, value := range state {
		next[key] = value
	}
	e.Apply(next)
	return next
}

func (s State) Equal(other State) bool {
	if len(s) != len(other) {
		return false
	}
	for key, value := range s {
		if theirs, ok := other[key]; !ok || theirs != value {
			return false
		}
	}
	return true
}

type transaction struct {
	state State
	Effect
}

func (t *transaction) aborted() bool { return len(t.Aborts) > 0 }

// require notes a reason to abort, and carries on so as to find the others.
func (t *transaction) require(condition bool, reason string) bool {
	if !condition {
		t.Aborts = append(t.Aborts, reason)
	}
	return condition
}

func (t *transaction) get(key string) (string, bool) {
	t.seen = append(t.seen, key)
	return t.value(key)
}

func (t *transaction) value(key string) (string, bool) {
	if value, written := t.writes[key]; written {
		if value == nil {
			return "", false
		}
		return *value, true
	}
	value, ok := t.state[key]
	return value, ok
}

func (t *transaction) has(key string) bool {
	_, ok := t.get(key)
	return ok
}

func (t *transaction) put(key, value string) { t.writes[key], t.seen = &value, append(t.seen, key) }

func (t *transaction) remove(key string) { t.writes[key], t.seen = nil, append(t.seen, key) }

func (t *transaction) number(key string) int64 {
	value, ok := t.get(key)
	if !ok {
		return 0
	}
	number, err := strconv.ParseInt(value, 10, 64)
	t.require(err == nil, "not_a_number")
	return number
}

func (t *transaction) add(key string, amount int64) {
	sum := new(big.Int).Add(big.NewInt(t.number(key)), big.NewInt(amount))
	t.require(sum.IsInt64(), "overflow")
	t.put(key, sum.String())
}

// endsInSum matches a number of up to 40 bytes, alone or behind a value that is not a number.
var endsInSum = regexp.MustCompile(`(?s)^(|.* \+ )([0-9]{1,40}|[+-][0-9]{1,39})$`)

// wrap reduces a number to a signed one of 128 bits.
func wrap(number *big.Int) *big.Int {
	half := new(big.Int).Lsh(big.NewInt(1), 127)
	wrapped := new(big.Int).Add(number, half)
	return wrapped.Sub(wrapped.Mod(wrapped, new(big.Int).Lsh(half, 1)), half)
}

func (t *transaction) deposit(key string, amount int64) {
	text, sum := "", new(big.Int)
	if value, exists := t.value(key); exists {
		text = value + " + "
		if parts := endsInSum.FindStringSubmatch(value); parts != nil {
			if number, _ := new(big.Int).SetString(parts[2], 10); wrap(number).Cmp(number) == 0 {
				text, sum = parts[1], number
			}
		}
	}
	t.writes[key] = Ptr(text + wrap(sum.Add(sum, big.NewInt(amount))).String())
	t.deposits = append(t.deposits, Mutation{Key: key, Deposit: &amount})
}

// scan is only for transactions that write nothing.
func (t *transaction) scan(keys, prefixes []string) []Row {
	var rows []Row
	for key, value := range t.state {
		wanted := false
		for _, asked := range keys {
			wanted = wanted || key == asked
		}
		for _, prefix := range prefixes {
			wanted = wanted || strings.HasPrefix(key, prefix)
		}
		if wanted {
			rows = append(rows, Row{Key: key, Value: value})
		}
	}
	sort.Slice(rows, func(i, j int) bool { return rows[i].Key < rows[j].Key })
	return rows
}

func descend(rows []Row) { sort.Slice(rows, func(i, j int) bool { return rows[i].Key > rows[j].Key }) }

// page is only for transactions that have written nothing yet.
func (t *transaction) page(wanted Range) (rows []Row) {
	all := t.scan(nil, []string{wanted.Prefix})
	if wanted.Reverse {
		descend(all)
	}
	for _, row := range all {
		isPast := wanted.After == "" || row.Key != wanted.After && (row.Key < wanted.After) == wanted.Reverse
		if isPast && len(rows) < wanted.Limit {
			rows = append(rows, row)
		}
	}
	return rows
}

func (t *transaction) read(request Request) {
	keys, descends := append([]string{}, request.Keys...), len(request.Ranges) > 0
	for _, wanted := range request.Ranges {
		descends = descends && wanted.Reverse
		for _, row := range t.page(wanted) {
			keys = append(keys, row.Key)
		}
	}
	if t.Rows = t.scan(keys, request.Prefixes); descends {
		descend(t.Rows)
	}
}

func (t *transaction) holds(check Check) bool {
	value, exists := t.get(check.Key)
	switch {
	case check.Exists != nil:
		return exists == *check.Exists
	case check.Equals != nil:
		return exists && value == *check.Equals
	case check.AtLeast != nil:
		return t.number(check.Key) >= *check.AtLeast
	default:
		return t.number(check.Key) <= *check.AtMost
	}
}

func (t *transaction) update(request Request) {
	for _, check := range request.Checks {
		if holds := t.holds(check); t.aborted() || !t.require(holds, "check_failed") {
			return
		}
	}
	for _, mutation := range request.Mutations {
		switch {
		case t.aborted():
			return
		case mutation.Put != nil:
			t.put(mutation.Key, *mutation.Put)
		case mutation.Add != nil:
			t.add(mutation.Key, *mutation.Add)
		case mutation.DeleteFirst > 0:
			rows := t.page(Range{Prefix: mutation.Key, Limit: mutation.DeleteFirst})
			for _, row := range rows {
				t.remove(row.Key)
			}
			t.Result = fmt.Sprint(len(rows))
		case mutation.Deposit != nil:
			t.deposit(mutation.Key, *mutation.Deposit)
		default:
			t.remove(mutation.Key)
		}
	}
}

func (t *transaction) call(request Request) {
	module, procedure, _ := strings.Cut(request.Procedure, ".")
	if module == "marketplace" {
		t.marketplace(procedure, request.Args)
		return
	}
	if module == Auctions {
		t.auctions(procedure, request)
		return
	}
	if t.require(t.number(module) > 0, "unknown_procedure") {
		current := t.version(module, t.number(module))
		t.require(!current.disabled, "procedure_disabled")
		t.Result = fmt.Sprint(current.stamp)
	}
}
