// The ways in which a client sends one request: once, until it has an outcome, hedged, saved-only.
//
// A client has one operation open at a time, and rarely walks away from one that may still run.
// That keeps Porcupine's search small even when nothing is answered for seconds.

package load

import (
	"math/rand"
	"sync"
	"time"

	. "lockstep/checker/history"
)

const (
	firstTimeoutMs = 150
	lastTimeoutMs  = 2400
	retryPause     = 30 * time.Millisecond
)

type client struct {
	*rand.Rand
	load *Load
	// A client stays with a sequencer for a while, as a real one does.
	sequencer int
}

type operation struct {
	number  int64
	world   string
	purpose Purpose
	request Request
}

func (l *Load) newClient() *client {
	c := &client{Rand: rand.New(rand.NewSource(l.seed<<20 + l.clients.Add(1))), load: l}
	c.move()
	return c
}

func (c *client) move() { c.sequencer = c.Intn(len(c.load.sequencers)) }

func (c *client) chance(percent int) bool { return c.Intn(100) < percent }

func pick[T any](c *client, choices ...T) T { return choices[c.Intn(len(choices))] }

func (l *Load) newOperation(world string, purpose Purpose, request Request) operation {
	request.TimeoutMs = firstTimeoutMs
	// Only these two purposes take an id that another request can have taken first.
	request.IDIsRandom = request.ID != "" && request.Kind != LookUp && purpose != Reuse && purpose != Rival
	return operation{number: l.unique(), world: world, purpose: purpose, request: request}
}

func (l *Load) lookUp(id string, purpose Purpose) operation {
	return l.newOperation("", purpose, Request{Kind: LookUp, Body: Body{ID: id}})
}

// clientTimeout is a little past the request's own, which a paused node cannot keep.
func clientTimeout(request Request) time.Duration {
	return time.Duration(request.TimeoutMs+200) * time.Millisecond
}

func unanswered(cause error) Answer {
	return Answer{Status: Unknown, Reason: &Reason{Code: "connection", Message: cause.Error(), Retryable: true}}
}

// attempt is the only way to the cluster's order, so every request is on record.
func (l *Load) attempt(sequencer int, op operation) Answer {
	node := l.sequencers[sequencer]
	record := Attempt{Op: op.number, World: op.world, Purpose: op.purpose, Node: node.Name, Request: op.request}
	record.SentNs = l.recorder.NowNs()
	// The protocols alternate, so a repeat often takes the other one.
	if record.GRPC = l.attempts.Add(1)%2 == 0; record.GRPC {
		record.Answer = l.pipelines[sequencer].execute(op.request)
	} else {
		record.HTTPStatus, record.Answer = l.execute(node.Address, op.request)
	}
	record.AnsweredNs = l.recorder.NowNs()
	unpad(&record.Answer)
	l.recorder.Record(Event{Attempt: &record})
	l.note(op, record.Answer)
	return record.Answer
}

func (c *client) once(op operation) Answer {
	answer := c.load.attempt(c.sequencer, op)
	if !answer.Status.IsAck() {
		time.Sleep(retryPause)
	}
	if !answer.Status.IsAck() || c.chance(20) {
		c.move()
	}
	return answer
}

// persist repeats a request until it has an outcome, or the load gives up.
func (c *client) persist(op operation) Answer {
	op.request.SavedOnly = false // or it might be answered saved for ever
	for {
		answer := c.once(op)
		hopeless := answer.Status == Refused && (answer.Reason == nil || !answer.Reason.Retryable)
		if answer.Status.IsOutcome() || hopeless || c.load.gaveUp.Load() {
			return answer
		}
		if op.request.TimeoutMs < lastTimeoutMs {
			op.request.TimeoutMs *= 2
		}
		// Without an id, each attempt is a transaction of its own. Only a change to a module is safe to repeat.
		if op.request.Kind == LookUp || op.request.ID == "" && !op.request.Kind.ChangesModule() {
			op.number = c.load.unique()
		}
	}
}

// together sends operations at one moment, through neighbouring sequencers.
func (c *client) together(ops ...operation) {
	var group sync.WaitGroup
	for i, op := range ops {
		group.Add(1)
		go func(sequencer int, op operation) {
			defer group.Done()
			c.load.attempt(sequencer%len(c.load.sequencers), op)
		}(c.sequencer+2*i, op)
	}
	group.Wait()
}

// submit sends a request that has an id, in a manner drawn at random.
func (c *client) submit(op operation) Answer {
	first := op
	switch roll := c.Intn(100); {
	case roll < 10:
		c.together(op, op, op)
	case roll < 25:
		first.request.SavedOnly = true
	case roll < 30:
		first.request.TimeoutMs = 1 + c.Intn(8)
	}
	answer := c.once(first)
	switch {
	case answer.Status.IsOutcome():
	case answer.Status == Refused && c.chance(50):
		// Sending it again would hide an effect that it must not have.
	case answer.Status == Saved && c.chance(50):
		// Sending it again would hide its loss. The look-up at the end finds its outcome.
	case c.chance(20):
		c.persist(c.load.lookUp(op.request.ID, ""))
	default:
		answer = c.persist(op)
	}
	if answer.Status.IsOutcome() && c.chance(12) {
		c.revisit(op)
	}
	return answer
}

// revisit uses an id that has an outcome: to repeat its request, to look it up, or wrongly.
func (c *client) revisit(op operation) {
	c.move()
	switch c.Intn(3) {
	case 0:
		c.once(op)
	case 1:
		c.once(c.load.lookUp(op.request.ID, ""))
	default:
		// Every audit of the world reads this key, and no model expects it.
		stray := Mutation{Key: strayKey(op.world), Put: Ptr(op.request.ID)}
		body := Body{ID: op.request.ID, SavedOnly: c.chance(20), Mutations: []Mutation{stray}}
		c.once(c.load.newOperation(op.world, Reuse, Request{Kind: Update, Body: body}))
	}
}

func strayKey(world string) string { return "{" + world + ".stray}" }
