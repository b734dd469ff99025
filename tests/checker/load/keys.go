// Workloads of plain reads and updates, on keys under a few tags.

package load

import (
	"fmt"
	"math"

	. "lockstep/checker/history"
)

const tags = 5

func prefix(world string, tag int) string { return fmt.Sprintf("{%s.%d}/", world, tag) }

func keysLayout(world string) (rows []Row, audit Body) {
	for tag := 0; tag < tags; tag++ {
		audit.Prefixes = append(audit.Prefixes, prefix(world, tag))
	}
	return nil, audit
}

func (c *client) key(w *world, perTag int) string {
	return fmt.Sprint(prefix(w.Name, c.Intn(tags)), c.Intn(perTag))
}

func update(mutations ...Mutation) Request {
	return Request{Kind: Update, Body: Body{Mutations: mutations}}
}

// keysStep mixes every check and mutation, and every way for an update to abort, on ten keys.
func keysStep(c *client, w *world, _ int) {
	switch roll := c.Intn(100); {
	case roll < 15:
		c.read(w, Audit, w.audit)
	case roll < 30:
		c.read(w, "", Request{Kind: Read, Body: Body{Keys: []string{c.key(w, 2), c.key(w, 2), c.key(w, 2)}}})
	case roll < 40:
		c.read(w, "", Request{Kind: Read, Body: Body{Prefixes: []string{prefix(w.Name, c.Intn(tags))}}})
	default:
		request := update()
		for n := c.Intn(3); n > 0; n-- {
			request.Checks = append(request.Checks, c.check(c.key(w, 2)))
		}
		for n := 1 + c.Intn(4); n > 0; n-- {
			request.Mutations = append(request.Mutations, c.mutation(c.key(w, 2)))
		}
		c.write(w, request.Mutations[0].Key, request)
	}
}

func (c *client) check(key string) Check {
	recent := c.load.counter.Load() - int64(c.Intn(1000))
	return pick(c,
		Check{Key: key, Exists: Ptr(c.chance(80))},
		Check{Key: key, Exists: Ptr(true)},
		Check{Key: key, Equals: Ptr("word")},
		Check{Key: key, AtLeast: Ptr(recent / 2)},
		Check{Key: key, AtMost: &recent})
}

func (c *client) mutation(key string) Mutation {
	switch roll := c.Intn(100); {
	case roll < 45:
		return Mutation{Key: key, Put: Ptr(fmt.Sprint(c.load.unique()))}
	case roll < 50:
		return Mutation{Key: key, Put: Ptr("word")}
	case roll < 62:
		return Mutation{Key: key, Delete: true}
	case roll < 64:
		return Mutation{Key: key, Add: Ptr[int64](math.MaxInt64 - 1)}
	case roll < 76:
		return Mutation{Key: key, Deposit: Ptr(pick(c, 1, -7, 30, c.Int63n(200), math.MaxInt64))}
	default:
		return Mutation{Key: key, Add: Ptr(c.Int63n(200) - 100)}
	}
}

// watchStep keeps one reader on each sequencer, whatever happens to it, while the other clients
// write one key at a time. A deposed leader's stale read shows here, as do two writes to different
// partitions that are seen in the wrong order.
func watchStep(c *client, w *world, index int) {
	if index < len(c.load.sequencers) {
		c.load.attempt(index, c.load.newOperation(w.Name, Audit, w.audit))
		return
	}
	key := c.key(w, 1)
	c.write(w, key, update(Mutation{Key: key, Put: Ptr(fmt.Sprint(c.load.unique()))}))
}

// feesStep has all clients deposit into one key, from whichever partition, while that key is read
// and emptied. A read that misses an acknowledged deposit, or sees one without its payment, shows here.
func feesStep(c *client, w *world, _ int) {
	fees, payer := prefix(w.Name, 0)+"fees", c.key(w, 2)
	switch roll := c.Intn(100); {
	case roll < 20:
		c.read(w, "", Request{Kind: Read, Body: Body{Keys: []string{fees}}})
	case roll < 25:
		c.read(w, Audit, w.audit)
	case roll < 30:
		c.write(w, payer, update(Mutation{Key: fees, Delete: true}, Mutation{Key: payer, Put: Ptr("0")}))
	default:
		fee := 1 + c.Int63n(1000)
		c.write(w, payer, update(Mutation{Key: payer, Add: Ptr(-fee)}, Mutation{Key: fees, Deposit: &fee}))
	}
}

// pagesStep reads ranges while their rows come and go.
func pagesStep(c *client, w *world, _ int) {
	key := c.key(w, 8)
	switch roll := c.Intn(100); {
	case roll < 45:
		c.read(w, "", c.pageRead(w))
	case roll < 60:
		first := Mutation{Key: prefix(w.Name, c.Intn(tags)), DeleteFirst: 1 + c.Intn(3)}
		c.write(w, key, update(first))
	default:
		value := Ptr(fmt.Sprint(c.load.unique()))
		c.write(w, key, update(Mutation{Key: key, Put: value}, Mutation{Key: c.key(w, 8), Put: value}))
	}
}

func (c *client) pageRead(w *world) Request {
	request := Request{Kind: Read}
	for n := 1 + c.Intn(2); n > 0; n-- {
		page := Range{Prefix: prefix(w.Name, c.Intn(tags)), Limit: 1 + c.Intn(4), Reverse: c.chance(50)}
		if c.chance(50) {
			page.After = fmt.Sprint(page.Prefix, c.Intn(8))
		}
		request.Ranges = append(request.Ranges, page)
	}
	return request
}

// bulkStep writes about a megabyte a second, so that logs are trimmed and caches evict.
func bulkStep(c *client, w *world, _ int) {
	keys := []string{c.key(w, 12), c.key(w, 12)}
	if c.chance(40) {
		c.read(w, "", Request{Kind: Read, Body: Body{Keys: keys}})
		return
	}
	value := Ptr(fmt.Sprint("~", c.load.unique()))
	c.write(w, keys[0], update(Mutation{Key: keys[0], Put: value}, Mutation{Key: keys[1], Put: value}))
}

// tallyStep keeps one writer on each sequencer, which never sends a request again.
func tallyStep(c *client, w *world, index int) {
	fresh := func(id string, purpose Purpose) operation {
		request := update()
		for n := 0; n < 2; n++ {
			key := fmt.Sprint(prefix(w.Name, c.Intn(tags)), c.load.unique())
			request.Mutations = append(request.Mutations, Mutation{Key: key, Add: Ptr[int64](1)})
		}
		request.ID, request.SavedOnly = id, c.chance(40)
		op := c.load.newOperation(w.Name, purpose, request)
		op.request.TimeoutMs = pick(c, 2, 20, firstTimeoutMs, firstTimeoutMs)
		return op
	}
	c.sequencer = index
	switch id, roll := c.newID(c.key(w, 1)), c.Intn(100); {
	case roll < 60:
		c.once(fresh("", ""))
	case roll < 75:
		c.once(fresh(id, ""))
	case roll < 90:
		op := fresh(id, "")
		c.together(op, op)
	default:
		c.together(fresh(id, Rival), fresh(id, Rival))
	}
}
