// Clients race to deploy the next version of a module, while calling and listing it. Each version
// returns a number of its own, so a call shows which one it ran.

package load

import . "lockstep/checker/history"

func modulesStep(c *client, w *world, _ int) {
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
	default:
		call := Request{Kind: Call, Body: Body{Procedure: w.Name + ".stamp"}}
		if c.chance(70) {
			call.Reads = []string{c.key(w, 1), c.key(w, 1)}
		}
		c.read(w, "", call)
	}
}

// stampModule assembles, for a stamp that is not negative:
//
//	(module
//	  (import "lockstep" "print_number" (func (param i64) (result i32)))
//	  (func (export "stamp") (param i32) (result i32) (call 0 (i64.const STAMP))))
func stampModule(stamp int64) []byte {
	sized := func(content string) string { return string([]byte{byte(len(content))}) + content }
	var number []byte
	for ; stamp >= 0x40; stamp >>= 7 {
		number = append(number, byte(stamp)|0x80)
	}
	number = append(number, byte(stamp))
	return []byte("\x00asm\x01\x00\x00\x00" +
		"\x01" + sized("\x02\x60\x01\x7e\x01\x7f\x60\x01\x7f\x01\x7f") +
		"\x02" + sized("\x01"+sized("lockstep")+sized("print_number")+"\x00\x00") +
		"\x03" + sized("\x01\x01") +
		"\x07" + sized("\x01"+sized("stamp")+"\x00\x01") +
		"\x0a" + sized("\x01"+sized("\x00\x42"+string(number)+"\x10\x00\x0b")))
}
