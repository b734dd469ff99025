// The hostile-tenant run: two hostile tokens attack a secure cluster beside ordinary checkout, which
// must not notice much. README.md gives the requirement. This file has the flags and the schedule.
package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand"
	"os"
	"os/signal"
	"sort"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	warmUp     = 3 * time.Second // of checkout alone
	minTurn    = 4 * time.Second
	longTurn   = 9 * time.Second // attacks come round again if each turn can still be this long
	turnSilent = 500 * time.Millisecond
)

type options struct {
	lockstep, marketplace, attacks                   string
	seconds, partitions, lanes, memoryMB, rate, port int
	coldChunks                                       int
	delayMs                                          float64
	seed                                             int64
	json                                             bool
}

// A turn runs attacks from Begin to Stop. Then it is silent until End, so the next has a fresh onset.
type turn struct {
	Name             string
	Attacks          []string
	Begin, Stop, End time.Duration
}

func main() {
	if len(os.Args) == 2 && os.Args[1] == attackerCommand {
		exitIf(attackerMain())
		return
	}
	var o options
	flag.StringVar(&o.lockstep, "lockstep", "target/release/lockstep", "the program to test")
	flag.StringVar(&o.marketplace, "marketplace", "examples/marketplace/marketplace.wasm", "the marketplace's module")
	flag.IntVar(&o.seconds, "seconds", 600, "how long the attacks last in all")
	flag.IntVar(&o.partitions, "partitions", 2, "the cluster's partitions")
	flag.IntVar(&o.lanes, "lanes", 2, "the cluster's lanes")
	flag.IntVar(&o.memoryMB, "memory-mb", 1024, "each node's budget of resident memory")
	flag.IntVar(&o.coldChunks, "cold-chunks", 0, "the attacker's cold rows in each partition, in chunks of 8 MiB; by default 3/4 of the budget")
	flag.IntVar(&o.rate, "rate", 2000, "checkout's trades a second, for each partition")
	flag.Float64Var(&o.delayMs, "delay-ms", 0, "added to every link between nodes")
	flag.IntVar(&o.port, "port", 26000, "the cluster's port; each node takes two of those above it")
	flag.Int64Var(&o.seed, "seed", time.Now().UnixNano()%1e9, "decides the trades, and the attacks' order and choices")
	flag.StringVar(&o.attacks, "attacks", strings.Join(defaultAttacks(), ","), "the attacks to run, joined by commas; there are also "+wideReads+" and "+everyHost)
	flag.BoolVar(&o.json, "json", false, "print one JSON object")
	flag.Parse()

	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer cancel()
	r, err := run(ctx, o)
	exitIf(err)
	if o.json {
		fmt.Printf("%s\n", toJSON(r))
	} else {
		r.print()
	}
	if len(r.Misses) > 0 {
		progress("to replay: %s --seed %d", strings.Join(os.Args, " "), o.seed)
		os.Exit(1)
	}
}

func progress(format string, args ...any) { fmt.Fprintf(os.Stderr, format+"\n", args...) }

func exitIf(err error) {
	if err != nil {
		progress("error: %v", err)
		os.Exit(2)
	}
}

func attackNames() (names []string) {
	for name := range attacks {
		names = append(names, name)
	}
	sort.Strings(names)
	return names
}

func defaultAttacks() (names []string) {
	for _, name := range attackNames() {
		if name != wideReads && name != everyHost {
			names = append(names, name)
		}
	}
	return names
}

// schedule makes rounds in which each attack has a turn alone, in a random order, and then all have
// turns together. The last turn is of all together, and has the remedies.
func schedule(names []string, length time.Duration, random *rand.Rand) ([]turn, error) {
	for _, name := range names {
		if attacks[name] == nil {
			return nil, fmt.Errorf("there is no attack %q: choose from %s", name, strings.Join(attackNames(), ", "))
		}
	}
	// Each turn together is twice as long as a turn alone.
	together := (len(names) + 5) / 8
	available, shares := length-remediesLength, time.Duration(len(names)+2*together)
	if available < shares*minTurn {
		return nil, fmt.Errorf("these attacks need --seconds %.0f or more", (shares*minTurn + remediesLength).Seconds())
	}
	rounds := available / (shares * longTurn)
	if rounds == 0 {
		rounds = 1
	}
	share := available / (rounds * shares)

	var turns []turn
	var begin time.Duration
	add := func(name string, attacks []string, length time.Duration) {
		turns = append(turns, turn{name, attacks, begin, begin + length - turnSilent, begin + length})
		begin += length
	}
	for ; rounds > 0; rounds-- {
		for _, i := range random.Perm(len(names)) {
			add(names[i], names[i:i+1], share)
		}
		for i := 0; i < together; i++ {
			add("(all)", names, 2*share)
		}
	}
	add("(all, remedies)", names, remediesLength)
	return turns, nil
}

// prepare deploys the modules and loads the rows. It returns the secrets of the tokens, by name.
func prepare(c *cluster, o options, d dataset, random *rand.Rand) (tokens map[string]string, err error) {
	if _, err := c.command("deploy", "marketplace", o.marketplace); err != nil {
		return nil, err
	}
	for _, release := range []int{harmlessRelease, hostileRelease} {
		if err := c.deployRelease(release); err != nil {
			return nil, err
		}
	}
	allowed := "marketplace.*,hostile.*"
	for number := 0; number < bulkyModules; number++ {
		if err := c.deploy(bulkyName(number), assembleBulky(number)); err != nil {
			return nil, err
		}
		allowed += "," + bulkyName(number) + ".run"
	}
	tokens = map[string]string{}
	for _, args := range [][]string{
		{"checkout", "--role", "application", "--allow", "marketplace.trade"},
		{application, "--role", "application", "--allow", allowed},
		{readOnly, "--role", "read-only"},
	} {
		if tokens[args[0]], err = c.command(append([]string{"token", "create"}, args...)...); err != nil {
			return nil, err
		}
	}
	return tokens, d.load(c, random)
}

func run(ctx context.Context, o options) (*report, error) {
	random, length := rand.New(rand.NewSource(o.seed)), time.Duration(o.seconds)*time.Second
	turns, err := schedule(strings.Split(o.attacks, ","), length, random)
	if err != nil {
		return nil, err
	}
	c, err := startCluster(ctx, o)
	defer c.stop()
	if err != nil {
		return nil, err
	}
	var watcher sync.WaitGroup
	watching, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	spawn(&watcher, func() { c.watchMemory(watching, o.memoryMB) })

	// The cold rows are three quarters of the budget, but few enough for one call to declare.
	d := dataset{Partitions: o.partitions, ColdChunks: o.memoryMB * 3 / 4 / 8}
	if o.coldChunks > 0 {
		d.ColdChunks = o.coldChunks
	}
	if d.ColdChunks > maxDeclared/chunkRows {
		d.ColdChunks = maxDeclared / chunkRows
	}
	progress("loading, with seed %d", o.seed)
	tokens, err := prepare(c, o, d, random)
	if err != nil {
		return nil, err
	}

	r, k := &report{Seed: o.seed, BudgetMB: o.memoryMB, Misses: []string{}}, newCheckout(d)
	start, last := time.Now().Add(warmUp), len(turns)-1
	var actors sync.WaitGroup
	spawn(&actors, func() { r.MaxLateMs = millis(k.run(c, tokens["checkout"], o, start, length).Seconds() * 1000) })
	spawn(&actors, func() { r.Remedies = applyRemedies(c, tokens, d, start.Add(turns[last].Begin)) })
	hostileTokens := map[string]string{application: tokens[application], readOnly: tokens[readOnly]}
	tallies, err := runAttacker(ctx, plan{c.access, d, hostileTokens, o.seed, start, turns})
	actors.Wait()
	if err != nil {
		return nil, err
	}

	progress("checking")
	if err := k.check(c); err != nil {
		r.miss("the final check: %v", err)
	} else {
		r.Checked = true
	}
	stopWatching()
	watcher.Wait()
	r.Nodes = c.nodes
	r.judgeNodes()
	r.judgeCheckout(k.samples, turns, tallies)
	r.judgeRemedies(start, tallies[last])
	return r, ctx.Err()
}
