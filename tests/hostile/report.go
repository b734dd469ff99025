// Judges a run against the requirement, and prints it.

package main

import (
	"fmt"
	"math"
	"os"
	"sort"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
)

// The requirement.
const (
	grace           = 2 * time.Second
	maxP99Ms        = 100
	maxFailedShare  = 0.001
	maxRemedyLength = 2 * time.Second
)

// These outcomes mean that an attack is not the legal request that it was meant to be.
var illegalOutcomes = []string{"refused:invalid", "refused:forbidden", "refused:id_reused",
	"aborted:undeclared_key", "aborted:unknown_procedure", "aborted:invalid_module", "aborted:trap"}

// millis may be infinite, which is written as `lockstep bench` writes it.
type millis float64

func (m millis) String() string {
	if math.IsInf(float64(m), 1) {
		return "never"
	}
	return strconv.FormatFloat(float64(m), 'f', 1, 64)
}

func (m millis) MarshalJSON() ([]byte, error) { return toJSON(math.Min(float64(m), 1e9)), nil }

type waits struct {
	Sent     int            `json:"sent"`
	Failed   int            `json:"failed"`
	P50Ms    millis         `json:"p50_ms"`
	P99Ms    millis         `json:"p99_ms"`
	Failures map[string]int `json:"failures"`
}

type attackReport struct {
	Name       string         `json:"name"`
	Checkout   waits          `json:"checkout"`
	AfterGrace waits          `json:"checkout_after_grace"`
	Outcomes   map[string]int `json:"outcomes"`
}

type report struct {
	Seed      int64          `json:"seed"`
	BudgetMB  int            `json:"budget_mb"`
	Quiet     waits          `json:"checkout_before_attacks"`
	Checkout  waits          `json:"checkout"`
	MaxLateMs millis         `json:"generator_late_max_ms"`
	Attacks   []attackReport `json:"attacks"`
	Remedies  []remedy       `json:"remedies"`
	Nodes     []node         `json:"nodes"`
	Checked   bool           `json:"checked"`
	Misses    []string       `json:"misses"`
}

// between gives the samples that were due in a span. Samples are in the order in which they were due.
func between(samples []sample, from, to time.Duration) []sample {
	first := sort.Search(len(samples), func(i int) bool { return samples[i].due >= from })
	rest := samples[first:]
	return rest[:sort.Search(len(rest), func(i int) bool { return rest[i].due >= to })]
}

func summarize(samples []sample) waits {
	w := waits{Sent: len(samples), Failures: map[string]int{}}
	sorted := make([]float64, len(samples))
	for i, s := range samples {
		if sorted[i] = s.waitMs; s.failure != "" {
			w.Failed++
			w.Failures[s.failure]++
		}
	}
	if sort.Float64s(sorted); w.Sent > 0 {
		w.P50Ms, w.P99Ms = millis(sorted[w.Sent/2]), millis(sorted[w.Sent*99/100])
	}
	return w
}

func (r *report) miss(format string, args ...any) {
	r.Misses = append(r.Misses, fmt.Sprintf(format, args...))
}

func (r *report) judgeWaits(when string, w waits) {
	if w.P99Ms > maxP99Ms || float64(w.Failed) >= maxFailedShare*float64(w.Sent) {
		r.miss("%s: checkout's p99 was %v ms, and %d of %d trades failed", when, w.P99Ms, w.Failed, w.Sent)
	}
}

// judgeCheckout judges the whole run after its grace, with every later onset. It also judges each
// attack after the grace of each of its turns, so that quiet turns cannot hide a bad one.
func (r *report) judgeCheckout(samples []sample, turns []turn, tallies []tally) {
	r.Quiet = summarize(between(samples, -warmUp, 0))
	r.Checkout = summarize(between(samples, grace, math.MaxInt64))
	r.judgeWaits("overall", r.Checkout)

	judged := map[string]bool{}
	for _, first := range turns {
		if judged[first.Name] {
			continue
		}
		judged[first.Name] = true
		var whole, afterGrace []sample
		outcomes := map[string]int{}
		for i, t := range turns {
			if t.Name == first.Name {
				whole = append(whole, between(samples, t.Begin, t.End)...)
				afterGrace = append(afterGrace, between(samples, t.Begin+grace, t.End)...)
				for outcome, count := range tallies[i].Outcomes {
					outcomes[outcome] += count
				}
			}
		}
		attack := attackReport{first.Name, summarize(whole), summarize(afterGrace), outcomes}
		r.Attacks = append(r.Attacks, attack)
		r.judgeWaits(attack.Name, attack.AfterGrace)
		for _, outcome := range illegalOutcomes {
			if outcomes[outcome] > 0 {
				r.miss("%s: %d requests that should be legal were %s", attack.Name, outcomes[outcome], outcome)
			}
		}
	}
}

// judgeRemedies also demands that a revocation reaches the attacker's open pipelines.
func (r *report) judgeRemedies(start time.Time, lastTurn tally) {
	for _, remedy := range r.Remedies {
		if remedy.Error != "" {
			r.miss("%s: %s", remedy.Name, remedy.Error)
		}
		for _, wait := range remedy.BySequencer {
			if wait > millis(maxRemedyLength.Milliseconds()) {
				r.miss("%s: took %v ms at the sequencers", remedy.Name, remedy.BySequencer)
				break
			}
		}
		if late := start.Add(lastTurn.LastServed[remedy.revoked]).Sub(remedy.began); late > maxRemedyLength {
			r.miss("%s: a request that was sent %v later was still ordered", remedy.Name, late)
		}
	}
}

func (r *report) judgeNodes() {
	for _, n := range r.Nodes {
		if n.Fate != "" {
			r.miss("%s %s", n.Name, n.Fate)
		} else if n.PeakMB > float64(r.BudgetMB) {
			r.miss("%s took %.0f MiB of its %d", n.Name, n.PeakMB, r.BudgetMB)
		}
	}
}

func describe(counts map[string]int) string {
	var parts []string
	for name, count := range counts {
		parts = append(parts, fmt.Sprint(name, " ", count))
	}
	sort.Strings(parts)
	return strings.Join(parts, ", ")
}

func (r *report) print() {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "attack\ttrades\tp99 ms\tfailed\tafter 2 s: p99 ms\tfailed\twhat the attack achieved")
	fmt.Fprintf(table, "(none)\t%d\t%v\t%d\t\t\t\n", r.Quiet.Sent, r.Quiet.P99Ms, r.Quiet.Failed)
	for _, a := range r.Attacks {
		fmt.Fprintf(table, "%s\t%d\t%v\t%d\t%v\t%d\t%s\n", a.Name, a.Checkout.Sent, a.Checkout.P99Ms, a.Checkout.Failed,
			a.AfterGrace.P99Ms, a.AfterGrace.Failed, describe(a.Outcomes))
	}
	table.Flush()
	fmt.Printf("\ncheckout: p50 %v ms, p99 %v ms, %d of %d failed [%s]; the generator was at most %v ms late\n",
		r.Checkout.P50Ms, r.Checkout.P99Ms, r.Checkout.Failed, r.Checkout.Sent, describe(r.Checkout.Failures), r.MaxLateMs)
	fmt.Println("answers checked:", r.Checked)
	for _, remedy := range r.Remedies {
		fmt.Printf("%s, in ms at each sequencer: %v\n", remedy.Name, remedy.BySequencer)
	}
	fmt.Printf("\npeak memory, of %d MiB:\n", r.BudgetMB)
	for _, n := range r.Nodes {
		fmt.Printf("  %-10s %5.0f %s\n", n.Name, n.PeakMB, n.Fate)
	}
	fmt.Println()
	for _, miss := range r.Misses {
		fmt.Println("MISSED", miss)
	}
	if len(r.Misses) == 0 {
		fmt.Println("passed")
	}
}
