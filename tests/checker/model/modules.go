// Modules as docs/api.md describes them: a list of versions, of which only the next can be created.

package model

import (
	"fmt"

	. "lockstep/checker/history"
)

// keptBuilds is how many different builds of a module a roll-back can choose from.
const keptBuilds = 4

type version struct {
	stamp    int64 // stands for the code
	origin   int64 // the version whose deploy supplied the code
	disabled bool  // whether the module's one procedure is
}

// A module's name holds the number of its current version, and this key describes one version.
// Neither has a tag, so no read of a workload meets them.
func versionKey(module string, number int64) string { return fmt.Sprint(module, " v", number) }

// version is all zeros for a version that does not exist.
func (t *transaction) version(module string, number int64) (v version) {
	if text, exists := t.get(versionKey(module, number)); exists {
		if _, err := fmt.Sscan(text, &v.stamp, &v.origin, &v.disabled); err != nil {
			panic(err)
		}
	}
	return v
}

// create makes the request's version if that is the next one, and returns what the version then is.
func (t *transaction) create(request Request, wanted version) version {
	t.Version = request.Version
	next := t.number(request.Module) + 1
	// No abort has this reason, so no outcome is right.
	if !t.require(request.Version <= next, "no outcome, since the version is beyond the next") {
		return wanted
	}
	if request.Version == next {
		t.add(request.Module, 1)
		t.put(versionKey(request.Module, next), fmt.Sprint(wanted.stamp, wanted.origin, wanted.disabled))
	}
	return t.version(request.Module, request.Version)
}

func (t *transaction) deploy(request Request) {
	before := t.version(request.Module, request.Version-1)
	created := t.create(request, version{request.Stamp, request.Version, before.disabled})
	t.require(created.stamp == request.Stamp, "version_conflict")
}

func (t *transaction) revise(request Request) {
	wanted := t.version(request.Module, request.Version-1)
	if request.Kind != RollBack {
		wanted.disabled = request.Kind == Disable
		t.require(t.create(request, wanted).disabled == wanted.disabled, "version_conflict")
		return
	}
	to := request.To
	if to == 0 {
		for to = wanted.origin - 1; to > 0 && t.version(request.Module, to).stamp == wanted.stamp; {
			to--
		}
	}
	kept := map[int64]bool{}
	for number := request.Version - 1; number > 0 && len(kept) < keptBuilds; number-- {
		kept[t.version(request.Module, number).stamp] = true
	}
	target := t.version(request.Module, to)
	if t.require(0 < to && to < request.Version && kept[target.stamp], "version_unavailable") {
		target.disabled = wanted.disabled
		t.require(t.create(request, target).stamp == target.stamp, "version_conflict")
	}
}
