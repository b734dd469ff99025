// The operations.

package lockstep

import (
	"math"
	"time"

	"lockstep.invalid/lockstep.git/clients/go/internal/pb"
)

// An Operation is a [Read], an [Update] or a [Call].
type Operation interface {
	// encode also tells whether an id is needed.
	encode() (request *pb.Request, writes bool)
}

// A Read returns the rows that exist, all from one point in the order.
type Read struct {
	Keys []string
	// Each prefix must contain a whole {tag}.
	Prefixes []string
	Ranges   []Range
	// A positive MaxAge lets the rows be that old, so that one replica can answer at once. They are
	// never older than what this client has seen or written.
	MaxAge time.Duration
}

// A Range is one page of the rows under a prefix. It costs the same however many rows the prefix has.
type Range struct {
	// Prefix must contain a whole {tag}.
	Prefix string
	// A page has fewer rows than Limit only if it is the last.
	Limit uint32
	// The page begins just past After. Give the last key of one page to get the next.
	After string
	// Reverse goes from the greatest key down.
	Reverse bool
	// Write lets a procedure change and delete the page's rows.
	Write bool
}

// An Update applies its mutations in order if all its checks hold, and otherwise aborts.
type Update struct {
	Checks    []Check
	Mutations []Mutation
}

// A Call runs a deployed procedure. If it declares no keys, reconnaissance finds them.
type Call struct {
	// Procedure is MODULE.PROCEDURE.
	Procedure string
	Args      []string
	// What it may touch. What is written may also be read. The first written key places the
	// request's id, so do not start with a hot one.
	Writes, WritePrefixes, Reads, ReadPrefixes []string
	// Deposits are keys that it only deposits into, and never reads. Such a key does not become hot.
	Deposits []string
	Ranges   []Range
	// Discover lets reconnaissance add to the declared keys.
	Discover bool
}

// A Check is a condition of an [Update]. Numbers are decimal text, and a missing key counts as 0.
type Check struct{ check *pb.Check }

// A Mutation is a change made by an [Update].
type Mutation struct{ mutation *pb.Mutation }

// Exists holds if the key exists.
func Exists(key string) Check {
	return Check{&pb.Check{Key: []byte(key), Condition: &pb.Check_Exists{Exists: true}}}
}

// Absent holds if the key does not exist.
func Absent(key string) Check {
	return Check{&pb.Check{Key: []byte(key), Condition: &pb.Check_Exists{Exists: false}}}
}

// Equals holds if the key exists with this value.
func Equals(key string, value []byte) Check {
	return Check{&pb.Check{Key: []byte(key), Condition: &pb.Check_Equals{Equals: copyOf(value)}}}
}

// AtLeast holds if the key's number is n or more.
func AtLeast(key string, n int64) Check {
	return Check{&pb.Check{Key: []byte(key), Condition: &pb.Check_AtLeast{AtLeast: n}}}
}

// AtMost holds if the key's number is n or less.
func AtMost(key string, n int64) Check {
	return Check{&pb.Check{Key: []byte(key), Condition: &pb.Check_AtMost{AtMost: n}}}
}

// Put sets the key.
func Put(key string, value []byte) Mutation {
	return Mutation{&pb.Mutation{Key: []byte(key), Change: &pb.Mutation_Put{Put: copyOf(value)}}}
}

// Delete removes the key, if it exists.
func Delete(key string) Mutation {
	return Mutation{&pb.Mutation{Key: []byte(key), Change: &pb.Mutation_Delete{Delete: true}}}
}

// DeleteFirst removes the first rows of a prefix, up to n. The result is the number removed, in decimal.
func DeleteFirst(prefix string, n uint32) Mutation {
	return Mutation{&pb.Mutation{Key: []byte(prefix), Change: &pb.Mutation_DeleteFirst{DeleteFirst: n}}}
}

// Add adds to the key's number, and aborts on overflow.
func Add(key string, n int64) Mutation {
	return Mutation{&pb.Mutation{Key: []byte(key), Change: &pb.Mutation_Add{Add: n}}}
}

// Deposit adds without reading the key, so it never aborts, and waits for no other deposit.
func Deposit(key string, n int64) Mutation {
	return Mutation{&pb.Mutation{Key: []byte(key), Change: &pb.Mutation_Deposit{Deposit: n}}}
}

func (r Read) encode() (*pb.Request, bool) {
	read := &pb.Read{Keys: asBytes(r.Keys), Prefixes: asBytes(r.Prefixes), Ranges: asRanges(r.Ranges)}
	if r.MaxAge > 0 {
		maxAgeMs := uint32(clamp(r.MaxAge, 0, math.MaxUint32*time.Millisecond).Milliseconds())
		read.MaxAgeMs = &maxAgeMs
	}
	return &pb.Request{Operation: &pb.Request_Read{Read: read}}, false
}

func (u Update) encode() (*pb.Request, bool) {
	update := &pb.Update{}
	for _, c := range u.Checks {
		update.Checks = append(update.Checks, c.check)
	}
	for _, m := range u.Mutations {
		update.Mutations = append(update.Mutations, m.mutation)
	}
	return &pb.Request{Operation: &pb.Request_Update{Update: update}}, len(u.Mutations) > 0
}

func (c Call) encode() (*pb.Request, bool) {
	call := &pb.Call{
		Procedure:     c.Procedure,
		Args:          asBytes(c.Args),
		Reads:         asBytes(c.Reads),
		Writes:        asBytes(c.Writes),
		ReadPrefixes:  asBytes(c.ReadPrefixes),
		WritePrefixes: asBytes(c.WritePrefixes),
		Deposits:      asBytes(c.Deposits),
		Ranges:        asRanges(c.Ranges),
		Discover:      c.Discover,
	}
	readsOnly := !c.Discover && len(c.Writes)+len(c.WritePrefixes)+len(c.Deposits) == 0 &&
		len(c.Reads)+len(c.ReadPrefixes)+len(c.Ranges) > 0
	for _, r := range c.Ranges {
		readsOnly = readsOnly && !r.Write
	}
	return &pb.Request{Operation: &pb.Request_Call{Call: call}}, !readsOnly
}

// build leaves the id empty, and sets IdIsRandom, if the client is to make the id.
func build(op Operation, options []Option) *pb.Request {
	request, writes := op.encode()
	for _, option := range options {
		option(request)
	}
	request.IdIsRandom = writes && len(request.Id) == 0
	return request
}

// copyOf lets a caller reuse its buffer, though the request may be encoded much later.
func copyOf(value []byte) []byte {
	return append([]byte{}, value...)
}

func asRanges(list []Range) (converted []*pb.Range) {
	for _, r := range list {
		converted = append(converted, &pb.Range{
			Prefix: []byte(r.Prefix), Limit: r.Limit, After: []byte(r.After), Reverse: r.Reverse, Write: r.Write,
		})
	}
	return converted
}

func asBytes(list []string) [][]byte {
	converted := make([][]byte, len(list))
	for i, item := range list {
		converted[i] = []byte(item)
	}
	return converted
}
