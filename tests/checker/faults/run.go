// Package faults breaks a cluster under load, in an order drawn from a seed.
//
// A round deals every fault of the deck once, so what a run covers does not depend on the speed of
// the machine. After each fault all is healed, and every node must serve again by itself before the
// next. That also keeps destroyed data to one member of a group at a time.
package faults

import (
	"fmt"
	"math/rand"
	"os"
	"sort"
	"strings"
	"time"

	"lockstep/checker/cluster"
	"lockstep/checker/history"
	"lockstep/checker/load"
)

type Node = cluster.Node

type run struct {
	*rand.Rand
	*cluster.Cluster
	load     *load.Load
	recorder *history.Recorder
	// A flipped bit can lie unnoticed in a replica that serves. Until that replica is wiped it is
	// the only one of its partition that may lose data.
	flipped map[*Node]bool
	// The highest that each node has reported of each counter, which restart with it.
	counters map[string]map[*Node]uint64
	trimmed  bool
	// Whether, for the rest of this fault, a kill stands for a reboot of the node's machine.
	rebooting bool
	// What ends each stutter that is under way.
	stutterEnds []func()
	// Whether the hand fails unless it reaches every mechanism for contended sets.
	requiresContention bool
}

// failure unwinds a fault whose step went wrong.
type failure struct{ error }

func must(err error) {
	if err != nil {
		panic(failure{err})
	}
}

// Exists tells whether there is a fault of this name.
func Exists(name string) bool { return deck[name] != nil }

// Names lists the faults that a run deals by default.
func Names() (names []string) {
	for name := range deck {
		names = append(names, name)
	}
	sort.Strings(names)
	return names
}

// Run deals a hand, and stops at the first fault that cannot be applied or recovered from.
func Run(c *cluster.Cluster, l *load.Load, recorder *history.Recorder, hand Hand, requiresContention bool) {
	r := &run{Cluster: c, load: l, recorder: recorder, flipped: map[*Node]bool{}, counters: map[string]map[*Node]uint64{}}
	r.requiresContention = requiresContention
	if !r.deal("start", hand.startSeed, func(r *run) { r.hold() }) {
		return
	}
	for _, card := range hand.cards {
		if time.Duration(recorder.NowNs()) > load.Longest {
			recorder.Incident("the faults were not all applied in %v, after which ids may be forgotten", load.Longest)
			return
		}
		if !r.deal(card.name, card.seed, deck[card.name]) {
			return
		}
	}
	if !r.trimmed {
		recorder.Incident("no sequencer ever trimmed its log")
	}
	if requiresContention {
		r.requireContention()
	}
	r.reportCounters()
}

// deal gives each fault its own generator, so that what one draws does not shift the next.
func (r *run) deal(name string, seed int64, fault func(*run)) (recovered bool) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case failure:
			r.recorder.Incident("%s: %v", name, cause.error)
			_ = r.heal() // The run has failed already. This only lets the record be completed.
		default:
			panic(cause)
		}
	}()
	r.Rand, r.rebooting = rand.New(rand.NewSource(seed)), false
	r.say("%s", name)
	fault(r)
	must(r.heal())
	r.awaitServing()
	r.demandService("after healing")
	r.sleep(100, 400)
	return true
}

func (r *run) record(fault history.Fault) {
	fault.AtNs = r.recorder.NowNs()
	fmt.Fprintf(os.Stderr, "%9s %s\n", history.Seconds(fault.AtNs), fault.What)
	r.recorder.Record(history.Event{Fault: &fault})
}

func (r *run) say(format string, args ...any) {
	r.record(history.Fault{What: fmt.Sprintf(format, args...)})
}

func (r *run) heal() error {
	r.endStutters()
	r.Network.Heal(r.Intn(2) == 0)
	for _, node := range r.Nodes {
		node.Resume()
		if err := node.Start(); err != nil {
			return err
		}
	}
	return nil
}

// await is load.Await, cut short by a crash.
func (r *run) await(step func() error) error {
	return load.Await(func() error {
		if crashed := filter(r.Nodes, (*Node).Crashed); len(crashed) > 0 {
			must(fmt.Errorf("stopping, since %v crashed", crashed))
		}
		return step()
	})
}

func (r *run) awaitServing() {
	for _, node := range r.Nodes {
		err := r.await(func() error {
			status, err := node.Status()
			r.observe(node, status)
			if err == nil && !status.Serving {
				return fmt.Errorf("it notes %q", status.Notes)
			}
			return err
		})
		if err != nil {
			must(fmt.Errorf("%s does not serve %v after healing: %w", node, load.Deadline, err))
		}
	}
}

func (r *run) demandService(when string) {
	if err := r.await(r.load.Probe); err != nil {
		must(fmt.Errorf("no write to all partitions committed in %v %s: %w", load.Deadline, when, err))
	}
}

func (r *run) observe(node *Node, status cluster.Status) {
	r.trimmed = r.trimmed || strings.HasPrefix(node.Name, "seq") && status.DurableEpoch > 0
	for name, count := range status.Counters {
		if r.counters[name] == nil {
			r.counters[name] = map[*Node]uint64{}
		}
		if count > r.counters[name][node] {
			r.counters[name][node] = count
			// A replica that differs repairs itself, perhaps before any client has compared it.
			if name == "hashes_differed" {
				r.recorder.Incident("%s found that its hash differed from a sibling's", node)
			}
		}
	}
}

// reportCounters shows whether the rare paths were reached, as far as the nodes tell.
func (r *run) reportCounters() {
	var parts []string
	names := []string{"elected", "handed_over", "source_changed", "mirrored", "log_trimmed", "log_reset", "transfer_finished", "evicted", "stale_run", "throttled", "copied_forward"}
	for _, name := range append(names, contentionCounters...) {
		parts = append(parts, fmt.Sprint(name, " ", r.total(name)))
	}
	r.say("the nodes counted at least: %s", strings.Join(parts, ", "))
}

func (r *run) total(counter string) (sum uint64) {
	for _, count := range r.counters[counter] {
		sum += count
	}
	return sum
}

func (r *run) sleep(minMs, maxMs int) {
	time.Sleep(time.Duration(minMs+r.Intn(maxMs-minMs)) * time.Millisecond)
}

// hold lasts long enough for elections and, often, for a checkpoint.
func (r *run) hold() { r.sleep(700, 1800) }

// holdOutage holds while the named sequencer, or every one, must acknowledge nothing new.
func (r *run) holdOutage(node string) {
	outage := history.Outage{FromNs: r.recorder.NowNs(), Node: node}
	r.sleep(1200, 2200)
	outage.ToNs = r.recorder.NowNs()
	r.recorder.Record(history.Event{Outage: &outage})
}

// holdServing holds a fault that leaves every group its majority.
func (r *run) holdServing() {
	r.hold()
	r.demandService("while a majority of each group was healthy")
}

// holdMinority holds a fault of these nodes, which are a minority of every group. Once the others
// have had time to take over, it sends the requests that the check `service` judges.
func (r *run) holdMinority(faulty ...*Node) {
	r.hold()
	r.recordMinority(faulty...)
}

func (r *run) recordMinority(faulty ...*Node) {
	minority, isFaulty := history.Minority{FromNs: r.recorder.NowNs()}, map[*Node]bool{}
	for _, node := range faulty {
		minority.Faulty, isFaulty[node] = append(minority.Faulty, node.Name), true
	}
	for _, node := range r.Sequencers() {
		if !isFaulty[node] {
			minority.Healthy = append(minority.Healthy, node.Name)
		}
	}
	r.load.SendOwed(minority.Healthy)
	minority.ToNs = r.recorder.NowNs()
	r.recorder.Record(history.Event{Minority: &minority})
}

func pick[T any](r *run, choices []T) T { return choices[r.Intn(len(choices))] }

func filter[T any](items []T, keep func(T) bool) (kept []T) {
	for _, item := range items {
		if keep(item) {
			kept = append(kept, item)
		}
	}
	return kept
}

func (r *run) others(node *Node) []*Node {
	return filter(r.Nodes, func(other *Node) bool { return other != node })
}

// leader finds the epoch leader, or the leader of a lane.
func (r *run) leader() (leader *Node) {
	ofEpochs, lane := r.Intn(2) == 0, pick(r, r.Lanes)
	must(r.await(func() error {
		for _, leader = range r.Sequencers() {
			status, _ := leader.Status() // A node that does not answer does not lead.
			if ofEpochs && status.EpochLeader || !ofEpochs && status.LaneLeader && lane[leader.Zone] == leader {
				return nil
			}
		}
		return fmt.Errorf("no leader in %v", load.Deadline)
	}))
	return leader
}

func (r *run) kill(nodes ...*Node) {
	r.say("  kill %v", nodes)
	cluster.Kill(nodes...)
	if r.rebooting {
		r.say("  their machines reboot")
		for _, node := range nodes {
			must(node.LoseNote())
		}
	}
}

// rebootFromNow first finds every note, since a reboot that took none away would be a mere kill.
func (r *run) rebootFromNow() {
	for _, node := range r.Sequencers() {
		_, err := node.Note()
		must(err)
	}
	r.rebooting = true
}

func (r *run) start(nodes ...*Node) {
	r.say("  start %v", nodes)
	for _, node := range nodes {
		must(node.Start())
	}
}

func (r *run) pause(nodes ...*Node) {
	r.say("  pause %v", nodes)
	for _, node := range nodes {
		must(node.Pause())
	}
}

func (r *run) killOrPause(nodes ...*Node) {
	if r.rebooting {
		r.kill(nodes...)
		return
	}
	pick(r, []func(...*Node){r.kill, r.pause})(nodes...)
}

func (r *run) cut(from, to []*Node) {
	for _, sender := range from {
		for _, receiver := range to {
			r.Network.Cut(sender, receiver)
		}
	}
}

// hinder changes the network, and waits for the change to meet traffic.
func (r *run) hinder(what string, change func()) {
	r.say("  %s", what)
	before := r.Network.Hindered()
	change()
	must(r.await(func() error {
		if r.Network.Hindered() == before {
			return fmt.Errorf("%s: it met no traffic", what)
		}
		return nil
	}))
}

func (r *run) isolate(node *Node) {
	r.hinder("cut off "+node.Name, func() {
		r.cut([]*Node{node}, r.others(node))
		r.cut(r.others(node), []*Node{node})
	})
}
