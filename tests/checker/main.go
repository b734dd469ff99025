// The checker tests Lockstep from outside, by its documents alone. README.md says how.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"lockstep/checker/check"
	"lockstep/checker/cluster"
	"lockstep/checker/faults"
	"lockstep/checker/history"
	"lockstep/checker/load"
)

const usage = `Checks Lockstep's promises from outside.

  checker run [FLAGS]       start a cluster here, load it, break it, and check the history
  checker load [FLAGS]      load a cluster that someone else runs and breaks, and save the history
  checker check HISTORY...  check saved histories

Give --help to run or load for its flags. Exits 0 only if every check passed.`

var errFailed = errors.New("a check failed")

func main() {
	commands := map[string]func([]string) error{"run": runCommand, "load": loadCommand, "check": checkCommand}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		fmt.Fprintln(os.Stderr, usage)
		os.Exit(2)
	}
	if err := commands[os.Args[1]](os.Args[2:]); err != nil {
		fmt.Fprintln(os.Stderr, "checker:", err)
		os.Exit(1)
	}
}

func loadFlags(command string) (flags *flag.FlagSet, seed *int64, marketplace *string) {
	flags = flag.NewFlagSet(command, flag.ExitOnError)
	seed = flags.Int64("seed", 1, "draws the requests and the faults; timing still varies")
	marketplace = flags.String("marketplace", "examples/marketplace/marketplace.wasm", "the marketplace's module")
	return flags, seed, marketplace
}

func runCommand(args []string) error {
	flags, seed, marketplace := loadFlags("run")
	program := flags.String("lockstep", "target/release/lockstep", "the program under test")
	lanes := flags.Int("lanes", 1, "groups of three sequencers")
	partitions := flags.Int("partitions", 2, "groups of three replicas")
	rounds := flags.Int("rounds", 1, "how often each fault is dealt")
	deck := flags.String("faults", strings.Join(faults.Names(), ","), "the faults to deal")
	delayMs := flags.Float64("delay-ms", 0, "a one-way delay on every peer link, as in lockstep up")
	requiresContention := flags.Bool("require-contention", false, "fail a hand that does not reach hints, the early round, cadences, renewals past readers and deposits; needs --delay-ms")
	movesSlots := flags.Bool("move-slots", false, "move slots between the partitions all the time")
	clocks := flags.String("clocks", "", "tests/promises/clock/shift.c as a library, with which wall clocks are skewed and jump")
	keep := flags.Bool("keep", false, "keep the history, logs and data of a run that passes")
	_ = flags.Parse(args) // It exits on an error.

	if *lanes < 1 || *partitions < 1 || cluster.Zones*(*lanes+*partitions) > cluster.MostNodes {
		return fmt.Errorf("give at least one lane and one partition, and at most %d nodes", cluster.MostNodes)
	}
	if *movesSlots && *partitions < 2 {
		return errors.New("--move-slots needs at least two partitions")
	}
	if !(*delayMs >= 0 && *delayMs <= 1000) {
		return errors.New("give --delay-ms from 0 to 1000")
	}
	if _, err := os.Stat(*clocks); *clocks != "" && err != nil {
		return fmt.Errorf("--clocks: %w", err)
	}
	linkDelay := time.Duration(*delayMs * float64(time.Millisecond))
	names := strings.Split(*deck, ",")
	for _, name := range names {
		if !faults.Exists(name) {
			return fmt.Errorf("there is no fault %q; choose from %s", name, strings.Join(faults.Names(), ", "))
		}
	}
	module, err := os.ReadFile(*marketplace)
	if err != nil {
		return err
	}
	hands := faults.Shuffle(*seed, names, *rounds)
	var failures []string
	for i, hand := range hands {
		if hand.NeedsRoot() && os.Geteuid() != 0 {
			fmt.Printf("SKIPPED hand %d of %d: only root can give a note to another user\n", i+1, len(hands))
			continue
		}
		dir, err := os.MkdirTemp("", fmt.Sprintf("lockstep-chaos-%d-", *seed))
		if err != nil {
			return err
		}
		path := filepath.Join(dir, "history.jsonl")
		fmt.Printf("seed %d, %d lanes, %d partitions, hand %d of %d, in %s\n", *seed, *lanes, *partitions, i+1, len(hands), dir)
		err = record(path, func(recorder *history.Recorder) error {
			nodes, err := cluster.Start(recorder, *program, *clocks, dir, *lanes, *partitions, linkDelay)
			if err != nil {
				return err
			}
			defer onInterrupt(nodes.RemoveNotes)()
			defer nodes.Stop()
			clients, err := load.Start(recorder, []string{nodes.Nodes[0].Address()}, module, *seed)
			if err != nil {
				return err
			}
			if *clocks != "" {
				defer nodes.DisturbClocks(*seed + int64(i))()
			}
			finishMoving := func() {}
			if *movesSlots {
				finishMoving = nodes.MoveSlots(load.Deadline)
			}
			faults.Run(nodes, clients, recorder, hand, *requiresContention)
			finishMoving()
			clients.AwaitEnable()
			clients.Finish()
			nodes.Verify()
			return nil
		})
		if err == nil {
			err = checkCommand([]string{path})
		}
		if err == nil && !*keep {
			err = os.RemoveAll(dir)
		}
		if err != nil {
			failures = append(failures, fmt.Sprintf("hand %d: %v. The history, logs and data are in %s", i+1, err, dir))
		}
	}
	if len(failures) > 0 {
		return fmt.Errorf("%s. The command was: %s", strings.Join(failures, "; "), strings.Join(os.Args, " "))
	}
	return nil
}

// onInterrupt tidies up and exits on SIGINT or SIGTERM, until it is cancelled.
func onInterrupt(tidy func()) (cancel func()) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	go func() {
		if _, interrupted := <-signals; interrupted {
			tidy()
			os.Exit(1)
		}
	}()
	return func() {
		signal.Stop(signals)
		close(signals)
	}
}

func loadCommand(args []string) error {
	flags, seed, marketplace := loadFlags("load")
	endpoints := flags.String("endpoint", "127.0.0.1:7400", "any node of the cluster, or several joined by commas")
	seconds := flags.Int("seconds", 60, "how long to load; all nodes must be back soon after")
	out := flags.String("out", "history.jsonl", "the history to write")
	_ = flags.Parse(args) // It exits on an error.

	duration := time.Duration(*seconds) * time.Second
	if duration > load.Longest {
		return fmt.Errorf("load for at most %v at a time, so that ids are still remembered at the end", load.Longest)
	}
	module, err := os.ReadFile(*marketplace)
	if err != nil {
		return err
	}
	return record(*out, func(recorder *history.Recorder) error {
		clients, err := load.Start(recorder, strings.Split(*endpoints, ","), module, *seed)
		if err != nil {
			return err
		}
		fmt.Fprintln(os.Stderr, "loading")
		time.Sleep(duration)
		clients.Finish()
		return nil
	})
}

func record(path string, work func(*history.Recorder) error) error {
	recorder, err := history.Create(path)
	if err != nil {
		return err
	}
	workErr, closeErr := work(recorder), recorder.Close()
	if workErr != nil {
		return workErr
	}
	return closeErr
}

// checkCommand judges each history alone, since each has its own keys and its own clock.
func checkCommand(paths []string) (verdict error) {
	if len(paths) == 0 {
		return errors.New("name at least one history")
	}
	for _, path := range paths {
		events, err := history.ReadFile(path)
		if err != nil {
			return err
		}
		fmt.Println(path)
		if !check.Report(os.Stdout, check.All(events)) {
			verdict = errFailed
		}
	}
	return verdict
}
