// A workload is a few clients that share a world. After a set number of steps they move on to a
// fresh one, which keeps each of Porcupine's searches short, and leaves cold data behind for the
// faults to lose.

package load

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	. "lockstep/checker/history"
)

type workload struct {
	name    string
	style   Style
	market  bool
	clients int
	pause   time.Duration
	steps   int
	// layout returns the rows that a new world starts with, and the read that covers all of it.
	layout func(world string) (rows []Row, audit Body)
	// step is told which of the workload's clients takes it.
	step func(c *client, w *world, index int)
}

type world struct {
	World
	audit    Request
	version  atomic.Int64 // the newest that a client has seen of the world's module
	disabled atomic.Bool  // whether its procedure is disabled
}

func workloads(sequencers int) []workload {
	const ms = time.Millisecond
	return []workload{
		{"keys", Few, false, 5, 15 * ms, 1000, keysLayout, keysStep},
		{"watch", Few, false, sequencers + 2, 40 * ms, 1000, keysLayout, watchStep},
		{"fees", Few, false, 4, 15 * ms, 1000, keysLayout, feesStep},
		{"bulk", Few, false, 2, 40 * ms, 300, keysLayout, bulkStep},
		{"modules", Few, false, 3, 60 * ms, 300, keysLayout, modulesStep},
		{"tally", Tally, false, sequencers, 60 * ms, 1000, keysLayout, tallyStep},
		{"market", Few, true, 6, 15 * ms, 1000, smallMarket.layout, smallMarket.step},
		{"drop", Crowd, true, 40, 60 * ms, 3000, dropMarket.layout, dropMarket.step},
		{"pages", Few, false, 3, 40 * ms, 1000, keysLayout, pagesStep},
		{"auctions", Timed, false, 3, 40 * ms, 1000, keysLayout, auctionsStep},
	}
}

func (l *Load) run(kind workload) {
	var mutex sync.Mutex
	var current *world
	steps := 0
	next := func(c *client) *world {
		mutex.Lock()
		defer mutex.Unlock()
		if steps%kind.steps == 0 {
			current = c.create(kind, fmt.Sprint(l.name, "-", kind.name, steps/kind.steps))
		}
		steps++
		return current
	}
	for index := 0; index < kind.clients; index++ {
		index := index
		l.spawn(kind.pause, func(c *client) { kind.step(c, next(c), index) })
	}
}

func (c *client) create(kind workload, name string) *world {
	rows, audit := kind.layout(name)
	audit.Keys = append(audit.Keys, strayKey(name))
	w := &world{World: World{Name: name, Style: kind.style, Market: kind.market}, audit: Request{Kind: Read, Body: audit}}
	c.load.recorder.Record(Event{World: &w.World})
	c.load.mutex.Lock()
	c.load.worlds = append(c.load.worlds, w)
	c.load.mutex.Unlock()
	if len(rows) > 0 {
		setUp := Request{Kind: Update, Body: Body{ID: name}}
		for _, row := range rows {
			setUp.Mutations = append(setUp.Mutations, Mutation{Key: row.Key, Put: Ptr(row.Value)})
		}
		c.persist(c.load.newOperation(name, SetUp, setUp))
	}
	return w
}

// write submits a request under a new id, placed by the given key.
func (c *client) write(w *world, key string, request Request) {
	request.ID = c.newID(key)
	c.submit(c.load.newOperation(w.Name, "", request))
}

// read sends a request that changes nothing: once and without an id, or at times as a write is.
func (c *client) read(w *world, purpose Purpose, request Request) {
	if c.chance(10) {
		request.ID = c.newID(strayKey(w.Name))
		c.submit(c.load.newOperation(w.Name, purpose, request))
	} else {
		c.once(c.load.newOperation(w.Name, purpose, request))
	}
}
