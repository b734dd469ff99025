// Clients race to deploy the next version of a module, while calling and listing it. Each version
// returns a number of its own, so a call shows which one it ran. One client also rolls the module
// back, and disables and enables its procedure.

package load

import (
	"time"

	. "lockstep/checker/history"
)

func modulesStep(c *client, w *world, index int) {
	switch roll := c.Intn(100); {
	case roll < 20:
		seen := w.version.Load()
		deploy := Request{Kind: Deploy, Module: w.Name, Version: seen + 1, Stamp: c.load.unique()}
		if seen > 0 && c.chance(20) {
			deploy.Version = seen
		}
		if c.persist(c.load.newOperation(w.Name, "", deploy)).Status.IsOutcome() {
			w.version.CompareAndSwap(seen, deploy.Version)
		}
	case roll < 35:
		c.once(c.load.newOperation(w.Name, "", Request{Kind: ListModules, Module: w.Name}))
	case roll < 40:
		// This skips a version, unless another client has just deployed it. If refused it is not sent
		// again, which would hide an effect. If unknown or saved its fate is open, so the gap is filled to settle it.
		seen := w.version.Load()
		deploy := func(version int64) operation {
			return c.load.newOperation(w.Name, "", Request{Kind: Deploy, Module: w.Name, Version: version, Stamp: c.load.unique()})
		}
		skip := deploy(seen + 2)
		answer := c.once(skip)
		if answer.Status == Unknown || answer.Status == Saved {
			c.persist(deploy(seen + 1))
			answer = c.persist(skip)
		}
		if answer.Status.IsOutcome() {
			w.version.CompareAndSwap(seen, seen+2)
		}
	case roll < 65 && index == 0 && w.version.Load() > 0:
		revise(c, w)
	default:
		call := Request{Kind: Call, Body: Body{Procedure: w.Name + ".stamp"}}
		if c.chance(70) {
			call.Reads = []string{c.key(w, 1), c.key(w, 1)}
		}
		c.read(w, "", call)
	}
}

// revise is for one client only, which therefore knows whether the procedure is disabled. A request
// for the state that a version already has would commit at the position of another's change.
func revise(c *client, w *world) {
	seen := w.version.Load()
	request := Request{Kind: RollBack, Module: w.Name, Version: seen + 1}
	switch {
	case w.disabled.Load() && c.chance(70):
		request.Kind = Enable
	case !w.disabled.Load() && c.chance(30):
		request.Kind = Disable
	case c.chance(50):
		// Some of these versions are too old to be kept, or do not exist.
		if request.To = seen + 1 - int64(c.Intn(8)); request.To < 1 {
			request.To = 1
		}
	}
	answer := c.persist(c.load.newOperation(w.Name, "", request))
	if answer.Status == Committed && request.Kind != RollBack {
		w.disabled.Store(request.Kind == Disable)
		c.load.hasEnabled.CompareAndSwap(false, request.Kind == Enable)
	}
	if answer.Status == Committed || answer.Code() == "version_conflict" {
		w.version.CompareAndSwap(seen, request.Version)
	}
}

// AwaitEnable lets the load go on until its rarest request has committed, which a short hand on a
// busy machine does not reach. The check `enough` fails if it never does.
func (l *Load) AwaitEnable() {
	for end := time.Now().Add(time.Minute); !l.hasEnabled.Load() && time.Now().Before(end); {
		if time.Duration(l.recorder.NowNs()) > Longest {
			return
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// stampModule assembles, for a stamp that is not negative:
//
//	(module
//	  (import "lockstep" "print_number" (func (param i64) (result i32)))
//	  (func (export "stamp") (param i32) (result i32) (call 0 (i64.const STAMP))))
func stampModule(stamp int64) []byte {
	return []byte("\x00asm\x01\x00\x00\x00" +
		"\x01" + sized("\x02\x60\x01\x7e\x01\x7f\x60\x01\x7f\x01\x7f") +
		"\x02" + sized("\x01"+sized("lockstep")+sized("print_number")+"\x00\x00") +
		"\x03" + sized("\x01\x01") +
		"\x07" + sized("\x01"+sized("stamp")+"\x00\x01") +
		"\x0a" + sized("\x01"+sized("\x00\x42"+number(stamp)+"\x10\x00\x0b")))
}

// number encodes one that is not negative, in a way that is valid both as signed and as unsigned.
func number(value int64) string {
	var encoded []byte
	for ; value >= 0x40; value >>= 7 {
		encoded = append(encoded, byte(value)|0x80)
	}
	return string(append(encoded, byte(value)))
}

func sized(content string) string { return number(int64(len(content))) + content }
