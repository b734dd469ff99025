// Package check judges a history against the promises. It reads nothing but the history.
//
// A check that cannot reach a verdict fails.
package check

import (
	"fmt"
	"io"

	. "lockstep/checker/history"
)

// A Verdict is what one check looked at, and what it found wrong.
type Verdict struct {
	Name     string
	Covered  string
	Failures []string
}

func (v *Verdict) fail(format string, args ...any) {
	v.Failures = append(v.Failures, fmt.Sprintf(format, args...))
}

func (v *Verdict) cover(format string, args ...any) { v.Covered = fmt.Sprintf(format, args...) }

// checks are named as in README.md.
var checks = []struct {
	name  string
	judge func(*record, *Verdict)
}{
	{"porcupine", porcupineCheck},
	{"positions", positions},
	{"replay", replay},
	{"feed", feed},
	{"time", timeCheck},
	{"saved", saved},
	{"refused", refused},
	{"ids", ids},
	{"tally", tally},
	{"market", market},
	{"hashes", hashes},
	{"caught-up", caughtUp},
	{"majority", majority},
	{"service", service},
	{"answers", answers},
	{"incidents", incidents},
	{"enough", enough},
}

func All(events []Event) (verdicts []Verdict) {
	r := gather(events)
	for _, check := range checks {
		verdict := Verdict{Name: check.name}
		check.judge(r, &verdict)
		verdicts = append(verdicts, verdict)
	}
	return verdicts
}

// Report prints the verdicts, and tells whether all passed.
func Report(out io.Writer, verdicts []Verdict) (passed bool) {
	const shown = 4
	passed = true
	for _, verdict := range verdicts {
		word := "ok"
		if len(verdict.Failures) > 0 {
			word, passed = "FAILED", false
		}
		fmt.Fprintf(out, "%-6s %-10s %s\n", word, verdict.Name, verdict.Covered)
		for i, failure := range verdict.Failures {
			if i == shown {
				fmt.Fprintf(out, "       - and %d more\n", len(verdict.Failures)-shown)
				break
			}
			fmt.Fprintf(out, "       - %s\n", failure)
		}
	}
	return passed
}
