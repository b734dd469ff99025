package main

// Faults in the middle of a state transfer. They need stores that take seconds to copy: see -ballast.

import (
	"fmt"
	"math/rand"
	"os"
	"slices"
	"strings"
	"time"
)

// loadBallast gives each partition about that many megabytes of rows, which the benchmark then trades.
func (l *Load) loadBallast(megabytes int) {
	l.bench = append(l.bench, "--players", fmt.Sprint(50*megabytes*l.partitions), "--filler-bytes", "20000", "--warmup", "0")
	out, err := l.command(slices.Concat([]string{"bench", "--endpoint", l.all[0].address(), "--seconds", "1"}, l.bench)...).CombinedOutput()
	if err != nil {
		record.incident("check the ballast was not loaded: %s", out)
	}
}

// awaitTransfer waits until a replica has fetched that share of its donor's files, or checks them.
func (l *Load) awaitTransfer(n *Node, percent int) (donor *Node, stage string) {
	for end := now() + 15*time.Second; now() < end; time.Sleep(millis(20)) {
		for _, note := range l.statuses([]*Node{n})[0].Notes {
			name, done := "", 0
			if fmt.Sscanf(note, "fetching state from %s %d", &name, &done); name != "" {
				if donor = l.nodes[strings.TrimSuffix(name, ":")]; done >= percent {
					return donor, "copy"
				}
			} else if strings.HasPrefix(note, "checking the state") {
				return donor, "proof"
			}
		}
	}
	return nil, ""
}

// transfer gives a replica an empty or old disk, and harms it, its donor or their link while it fetches.
func (l *Load) transfer() []*Node {
	group := l.target("partition")
	rand.Shuffle(3, func(i, j int) { group[i], group[j] = group[j], group[i] })
	recipient, siblings := group[0], group[1:]
	if chance(.4) {
		defer l.harm(pick("kill", "pause"), "third-replica", group[2:])()
		siblings = group[1:2]
	}
	restart, folder := l.harm("kill", "to-lose-data", group[:1]), l.folder(recipient)
	must(0, os.Rename(folder, folder+".next"))
	if recipient.copied && chance(.6) {
		must(0, os.Rename(folder+".old", folder))
	}
	os.RemoveAll(folder + ".old")
	must(0, os.Rename(folder+".next", folder+".old"))
	recipient.copied = true
	for _, n := range siblings {
		delay := &l.links[n.index][recipient.index].delay
		delay.Store(int64(millis(pick(0, 30, 80))))
		defer delay.Store(0)
	}
	l.watchFirstHash(recipient)
	restart()
	for range 1 + rand.Intn(3) {
		donor, stage := l.awaitTransfer(recipient, pick(rand.Intn(100), rand.Intn(100), 97, 100))
		if stage == "" {
			break
		} else if donor == nil {
			donor = pick(siblings...)
		}
		record.count("fault: in a transfer's "+stage, 1)
		victims := pick(group[:1], []*Node{donor}, []*Node{donor}, []*Node{recipient, donor}, siblings)
		heal := l.harm(pick(harms...), "in-the-"+stage, victims)
		time.Sleep(millis(pick(50, 500, 2000, 6000)))
		heal()
	}
	return group[:1]
}
