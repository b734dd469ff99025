// Ordinary checkout: trades sent open loop under their own application token, evenly through all
// sequencers, and the final check of their answers.
//
// A trade is timed from when it was due. It fails, and is infinitely slow, unless its first attempt
// commits within the timeout. A trade whose fate is unknown is sent again under its id, but only so
// that the check knows what happened. An item is in one trade at a time, so no trade should abort.

package main

import (
	"bufio"
	"context"
	"fmt"
	"math"
	"math/rand"
	"strconv"
	"sync"
	"time"
)

const (
	crossPartitionShare = 0.15
	tradeTimeout        = 10 * time.Second
)

// A sample is what one trade's caller saw.
type sample struct {
	due     time.Duration // since the first attack began
	waitMs  float64       // infinite if the trade failed
	failure string
}

type trade struct {
	request
	item, seller, buyer, price int
	sentAt                     time.Time
	inDoubt                    bool // an attempt has ended without telling its fate
}

type checkout struct {
	dataset
	start    time.Time
	outboxes []chan request // one for each sequencer
	homes    []int          // each player's partition

	mutex     sync.Mutex
	samples   []sample // by sequence
	pending   map[uint64]*trade
	freeItems []int
	owners    []int // by item, as the acks say
	coins     []int // by player, as the acks say
	aborts    int
}

func newCheckout(d dataset) *checkout {
	k := &checkout{dataset: d, pending: map[uint64]*trade{}}
	for player := 0; player < d.players(); player++ {
		k.homes = append(k.homes, d.partitionOf(playerName(player)))
		k.freeItems = append(k.freeItems, player)
		k.owners = append(k.owners, player)
		k.coins = append(k.coins, startingCoins)
	}
	return k
}

// run trades from the warm-up until start+length, and then waits for the outcomes. It returns how
// late the generator was at worst, which is part of the waits.
func (k *checkout) run(c *cluster, token string, o options, start time.Time, length time.Duration) (maxLate time.Duration) {
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	k.start = start
	for _, address := range c.Sequencers {
		client, outbox := newClient(ctx, c.CA, address, token, http2), make(chan request, 1<<16)
		k.outboxes = append(k.outboxes, outbox)
		spawn(&workers, func() { k.keepPipeline(client, outbox) })
	}
	spawn(&workers, func() {
		for sleep(ctx, time.Second) {
			k.resendOverdue()
		}
	})

	arrivals, choices := rand.New(rand.NewSource(o.seed)), rand.New(rand.NewSource(o.seed+1))
	meanGap := float64(time.Second) / float64(o.rate*k.Partitions)
	for due := -warmUp; due < length && ctx.Err() == nil; due += time.Duration(arrivals.ExpFloat64() * meanGap) {
		time.Sleep(time.Until(start.Add(due)))
		if late := time.Since(start) - due; late > maxLate {
			maxLate = late
		}
		k.offer(due, choices)
	}
	for deadline := time.Now().Add(maxWait); k.unsettled() > 0 && time.Now().Before(deadline) && ctx.Err() == nil; {
		time.Sleep(50 * time.Millisecond)
	}
	return maxLate
}

func (k *checkout) keepPipeline(c *client, outbox chan request) {
	produce := func(ctx context.Context, w *bufio.Writer) {
		for {
			select {
			case <-ctx.Done():
				return
			case first := <-outbox:
				batch := []request{first}
				for len(outbox) > 0 && len(batch) < 1024 {
					batch = append(batch, <-outbox)
				}
				if writeBatch(w, batch) != nil {
					return
				}
			}
		}
	}
	for open := true; open; open = sleep(c.ctx, 10*time.Millisecond) {
		c.pipeline(produce, k.receive)
	}
}

func (k *checkout) offer(due time.Duration, random *rand.Rand) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	sequence := uint64(len(k.samples))
	k.samples = append(k.samples, sample{due, math.Inf(1), "timeout"})
	if len(k.freeItems) == 0 {
		k.samples[sequence].failure = "unsent"
		return
	}
	pick, last := random.Intn(len(k.freeItems)), len(k.freeItems)-1
	t := &trade{item: k.freeItems[pick], price: 1 + random.Intn(100)}
	k.freeItems[pick], k.freeItems = k.freeItems[last], k.freeItems[:last]

	t.seller = k.owners[t.item]
	crosses := k.Partitions > 1 && random.Float64() < crossPartitionShare
	for t.buyer = t.seller; t.buyer == t.seller || (k.homes[t.buyer] != k.homes[t.seller]) != crosses; {
		t.buyer = random.Intn(k.players())
	}
	seller, buyer, item := playerName(t.seller), playerName(t.buyer), itemName(t.item)
	t.request = operation{
		Procedure: "marketplace.trade",
		Args:      []string{seller, buyer, item, strconv.Itoa(t.price)},
		Writes:    []string{coinsKey(seller), coinsKey(buyer), itemKey(seller, item), itemKey(buyer, item)},
	}.request()
	t.sequence, t.id = sequence, fmt.Sprintf("{%s}%016x", buyer, random.Uint64())
	k.pending[sequence] = t
	k.send(t, int(sequence))
}

// send never blocks. If the outbox is full, the trade times out.
func (k *checkout) send(t *trade, sequencer int) {
	t.sentAt = time.Now()
	select {
	case k.outboxes[sequencer%len(k.outboxes)] <- t.request:
	default:
	}
}

func (k *checkout) resendOverdue() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, t := range k.pending {
		if time.Since(t.sentAt) > tradeTimeout {
			t.inDoubt = true
			k.send(t, rand.Int())
		}
	}
}

func (k *checkout) receive(a answer) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	t := k.pending[a.sequence]
	if t == nil {
		return
	}
	s := &k.samples[a.sequence]
	if wait := time.Since(k.start) - s.due; !t.inDoubt && wait <= tradeTimeout {
		if a.Status == "committed" {
			s.waitMs, s.failure = wait.Seconds()*1000, ""
		} else {
			s.failure = a.outcome()
		}
	}
	switch {
	case a.Status == "committed":
		k.owners[t.item] = t.buyer
		k.coins[t.buyer] -= t.price
		k.coins[t.seller] += t.price
	case a.Status == "aborted":
		k.aborts++
	case a.Status != "refused" || t.inDoubt:
		// A refusal speaks only of its own attempt.
		t.inDoubt, t.sentAt = true, time.Time{}
		return
	}
	delete(k.pending, a.sequence)
	k.freeItems = append(k.freeItems, t.item)
}

func (k *checkout) unsettled() int {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return len(k.pending)
}

// check demands that checkout's rows are exactly what the acks say. The acks conserve coins and give
// each item one owner, so then the database does too.
func (k *checkout) check(c *cluster) error {
	if len(k.pending) > 0 || k.aborts > 0 {
		return fmt.Errorf("%d trades never got an outcome, and %d aborted", len(k.pending), k.aborts)
	}
	expected := map[string]string{}
	for i, owner := range k.owners {
		expected[coinsKey(playerName(i))] = strconv.Itoa(k.coins[i])
		expected[itemKey(playerName(owner), itemName(i))] = "sword"
	}
	const playersPerRead = 2000
	for first := 0; first < k.players(); first += playersPerRead {
		var read operation
		for player := first; player < first+playersPerRead; player++ {
			read.Prefixes = append(read.Prefixes, "{"+playerName(player)+"}")
		}
		a, err := c.insist("/v1/read", read)
		if err != nil {
			return err
		}
		for _, row := range a.Rows {
			if value, found := expected[row.Key]; !found || value != row.Value {
				return fmt.Errorf("%s is %q, and the acks say %q", row.Key, row.Value, value)
			}
			delete(expected, row.Key)
		}
	}
	for key := range expected {
		return fmt.Errorf("%d rows are missing, such as %s", len(expected), key)
	}
	_, err := c.command("verify")
	return err
}
