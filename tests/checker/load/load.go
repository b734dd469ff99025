// Package load runs workloads against a cluster through its public API, and records every attempt.
//
// It judges nothing. It ends by reading every world and then looking up every id whose outcome it
// has not seen, so that the history holds the outcome of all that ran before those reads.
package load

import (
	"errors"
	"fmt"
	"math/rand"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	. "lockstep/checker/history"
	"lockstep/checker/model"
)

// Longest keeps a run and its closing look-ups within the 10 minutes of a dated id's window.
const Longest = 7 * time.Minute

// Deadline is how long a healthy cluster may take over anything. It tells stuck from slow.
const Deadline = 90 * time.Second

type Load struct {
	recorder   *Recorder
	seed       int64
	name       string // sets this load's keys apart from any other's
	partitions int
	sequencers []Node
	pipelines  []*pipeline // to each sequencer
	replicas   []Node
	feed       *feedReader

	attempts         atomic.Int64
	counter, clients atomic.Int64
	newestEpoch      atomic.Uint64
	logTimeMs        atomic.Uint64 // the newest that an HTTP answer has given
	stopping, gaveUp atomic.Bool
	hasEnabled       atomic.Bool // a procedure has been disabled, and enabled again
	running          sync.WaitGroup

	mutex   sync.Mutex
	worlds  []*world
	settled map[string]bool // every id that was sent, and whether its outcome was seen
	samples []operation     // to repeat at the end, after all the faults
}

// Start finds the cluster, deploys the marketplace and starts the clients.
func Start(recorder *Recorder, endpoints []string, marketplace []byte, seed int64) (*Load, error) {
	l := &Load{recorder: recorder, seed: seed, settled: map[string]bool{}}
	l.name = fmt.Sprintf("%x", uint32(time.Now().UnixNano()))
	if err := Await(func() error { return l.describe(endpoints) }); err != nil {
		return nil, fmt.Errorf("no endpoint describes the cluster: %w", err)
	}
	for name, code := range map[string][]byte{"marketplace": marketplace, model.Auctions: auctionsModule()} {
		if err := Await(func() error { return l.deploy(name, code) }); err != nil {
			return nil, fmt.Errorf("cannot deploy %s: %w", name, err)
		}
	}
	l.feed = &feedReader{client: &client{Rand: rand.New(rand.NewSource(seed)), load: l}}
	if err := Await(l.feed.readPage); err != nil {
		return nil, fmt.Errorf("the feed gives no first cursor: %w", err)
	}
	for _, workload := range workloads(len(l.sequencers)) {
		l.run(workload)
	}
	for partition := 0; partition < l.partitions; partition++ {
		partition := partition
		l.spawn(250*time.Millisecond, func(c *client) { _ = l.compareHashes(partition, c.Intn(3), 0) })
	}
	l.spawn(retryPause, func(*client) { _ = l.feed.readPage() })
	return l, nil
}

// Await repeats a step until it succeeds, or returns its last error after Deadline.
func Await(step func() error) error {
	for start := time.Now(); ; time.Sleep(25 * time.Millisecond) {
		if err := step(); err == nil || time.Since(start) > Deadline {
			return err
		}
	}
}

func (l *Load) describe(endpoints []string) (err error) {
	var cluster struct {
		Partitions int
		Nodes      []Node
	}
	for _, endpoint := range endpoints {
		if err = Get(endpoint, "/v1/cluster", &cluster); err == nil {
			break
		}
	}
	l.partitions = cluster.Partitions
	for _, node := range cluster.Nodes {
		if node.Role == "sequencer" {
			l.sequencers = append(l.sequencers, node)
			l.pipelines = append(l.pipelines, &pipeline{address: node.Address, recorder: l.recorder})
		} else {
			l.replicas = append(l.replicas, node)
		}
	}
	return err
}

func (l *Load) deploy(name string, code []byte) error {
	node := l.sequencers[int(l.unique())%len(l.sequencers)]
	status, text, err := exchange(http.MethodPut, node.Address, "/v1/modules/"+name, code, 12*time.Second, l.hearLogTime)
	if err == nil && status != http.StatusOK {
		return errors.New(string(text))
	}
	return err
}

func (l *Load) unique() int64 { return l.counter.Add(1) }

// spawn starts a client that takes steps, with this mean pause between them, until the load stops.
func (l *Load) spawn(pause time.Duration, step func(*client)) {
	c := l.newClient()
	l.running.Add(1)
	go func() {
		defer l.running.Done()
		for !l.stopping.Load() {
			step(c)
			time.Sleep(time.Duration(c.Int63n(int64(2 * pause))))
		}
	}()
}

func (l *Load) note(op operation, answer Answer) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if answer.Position != nil && answer.Position.Epoch > l.newestEpoch.Load() {
		l.newestEpoch.Store(answer.Position.Epoch)
	}
	id := op.request.ID
	if id == "" || op.request.Kind == LookUp || l.settled[id] {
		return
	}
	l.settled[id] = answer.Status.IsOutcome()
	if l.settled[id] && op.number%20 == 0 {
		l.samples = append(l.samples, op)
	}
}

// Probe commits one write to keys of so many tags that it needs every partition.
func (l *Load) Probe() error { return l.probe(l.newClient()) }

// ProbeThrough is Probe through the named sequencer.
func (l *Load) ProbeThrough(name string) error {
	c := l.newClient()
	for c.sequencer = range l.sequencers {
		if l.sequencers[c.sequencer].Name == name {
			return l.probe(c)
		}
	}
	return fmt.Errorf("there is no sequencer %s", name)
}

// writeEverywhere is a write to keys of so many tags that it needs every partition.
func (l *Load) writeEverywhere(keys string) Request {
	update := Request{Kind: Update}
	for tag := 0; tag < 16*l.partitions && tag < 4096; tag++ {
		update.Mutations = append(update.Mutations, Mutation{Key: fmt.Sprintf("{%s.%s%d}", l.name, keys, tag), Add: Ptr[int64](1)})
	}
	return update
}

func (l *Load) probe(c *client) error {
	op := l.newOperation("", "", l.writeEverywhere("probe"))
	op.request.TimeoutMs = pick(c, firstTimeoutMs, firstTimeoutMs, firstTimeoutMs, lastTimeoutMs)
	if answer := c.once(op); answer.Status != Committed {
		return errors.New(JSON(answer))
	}
	return nil
}

// Finish stops the clients and closes the record. It needs the whole cluster to be healthy.
func (l *Load) Finish() {
	l.stopping.Store(true)
	timer := time.AfterFunc(Deadline, func() { l.gaveUp.Store(true) })
	defer timer.Stop()
	l.running.Wait()
	if err := l.awaitTimers(); err != nil {
		l.recorder.Incident("timers did not run in %v: %v", Deadline, err)
	}

	var audits, lookUps []operation
	for _, w := range l.worlds {
		audits = append(audits, l.newOperation(w.Name, Final, w.audit))
	}
	for id, settled := range l.settled {
		if !settled {
			lookUps = append(lookUps, l.lookUp(id, Final))
		}
	}
	l.persistAll(l.samples)
	l.persistAll(audits)
	l.persistAll(lookUps)
	if l.gaveUp.Load() {
		l.recorder.Incident("the closing requests were not answered in %v", Deadline)
		return
	}
	for partition := 0; partition < l.partitions; partition++ {
		compare := func() error {
			err := l.compareHashes(partition, 0, l.newestEpoch.Load())
			if err != nil {
				l.followReplacements()
			}
			return err
		}
		if err := Await(compare); err != nil {
			l.recorder.Incident("could not compare the hashes of partition %d: %v", partition, err)
			return
		}
	}
	if err := l.feed.readThrough(l.newestEpoch.Load()); err != nil {
		l.recorder.Incident("the feed did not reach the end in %v: %v", Deadline, err)
	}
	l.recorder.Record(Event{End: &End{Partitions: l.partitions}})
}

// followReplacements learns where the replicas are now, since a replaced one may have a new address.
// No client may be running.
func (l *Load) followReplacements() {
	var cluster struct{ Nodes []Node }
	sequencer := l.sequencers[int(l.unique())%len(l.sequencers)]
	if Get(sequencer.Address, "/v1/cluster", &cluster) != nil {
		return
	}
	for _, node := range cluster.Nodes {
		for i := range l.replicas {
			if l.replicas[i].Name == node.Name {
				l.replicas[i].Address = node.Address
			}
		}
	}
}

func (l *Load) persistAll(ops []operation) {
	const clients = 32
	var group sync.WaitGroup
	for first := 0; first < clients; first++ {
		group.Add(1)
		go func(c *client, first int) {
			defer group.Done()
			for i := first; i < len(ops) && !l.gaveUp.Load(); i += clients {
				c.persist(ops[i])
			}
		}(l.newClient(), first)
	}
	group.Wait()
}

// AskHash records a replica's hash at an epoch, or at its newest if that is 0.
func (l *Load) AskHash(name, address string, epoch uint64) (Hash, error) {
	hash := Hash{Node: name, Newest: epoch == 0, SentNs: l.recorder.NowNs()}
	if err := Get(address, fmt.Sprint("/v1/hash?epoch=", epoch), &hash); err != nil {
		return hash, fmt.Errorf("%s: %w", name, err)
	}
	l.recorder.Record(Event{Hash: &hash})
	return hash, nil
}

// compareHashes asks one replica for its newest hash, and its siblings for that of the same epoch.
func (l *Load) compareHashes(partition, firstZone int, minEpoch uint64) (err error) {
	var siblings []Node
	for _, node := range l.replicas {
		if node.Partition == partition {
			siblings = append(siblings, node)
		}
	}
	var epoch uint64
	for i := range siblings {
		node := siblings[(firstZone+i)%len(siblings)]
		if hash, failure := l.AskHash(node.Name, node.Address, epoch); failure != nil {
			err = failure
		} else {
			epoch = hash.Epoch
		}
	}
	if err == nil && epoch < minEpoch {
		return fmt.Errorf("it is at epoch %d, and clients have seen %d", epoch, minEpoch)
	}
	return err
}
