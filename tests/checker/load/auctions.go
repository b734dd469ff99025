// Auctions that end at a time drawn at random, and are closed by timers.

package load

import (
	"fmt"
	"strings"

	. "lockstep/checker/history"
	"lockstep/checker/model"
)

// auctionsStep has so few lots that many are opened again, or withdrawn, at about the time when they close.
func auctionsStep(c *client, w *world, _ int) {
	call := func(procedure, key string) {
		body := Body{Procedure: model.Auctions + "." + procedure, Args: []string{key, "close"}}
		c.write(w, key, Request{Kind: Call, Body: body})
	}
	switch roll := c.Intn(100); {
	case roll < 55:
		call("open", c.key(w, 8))
	case roll < 70:
		call("withdraw", prefix(w.Name, c.Intn(tags)))
	default:
		c.read(w, "", c.pageRead(w))
	}
}

// awaitTimers waits until every auction has closed. No client may be running.
func (l *Load) awaitTimers() error {
	c := l.newClient()
	return Await(func() error {
		for _, w := range l.worlds {
			if w.Style != Timed {
				continue
			}
			if answer := c.persist(l.newOperation(w.Name, Audit, w.audit)); len(answer.Rows) > 0 {
				return fmt.Errorf("these lots are still open: %v", answer.Rows)
			}
		}
		return nil
	})
}

// auctionsModule assembles the procedures that package model describes. Handles 1 and 2 are the arguments.
func auctionsModule() []byte {
	const i32, i64 = "\x7f", "\x7e"
	// Calls of the imports.
	const now, randomBelow, printNumber, parseNumber = "\x10\x00", "\x10\x01", "\x10\x02", "\x10\x03"
	const put, page, timerSet, timerCancel, reject = "\x10\x04", "\x10\x05", "\x10\x06", "\x10\x07", "\x10\x08"
	// Each procedure has one local to set and get.
	const zero, one, two, set, get = "\x41\x00", "\x41\x01", "\x41\x02", "\x21\x01", "\x20\x01"
	const add32, add64, ifZero, end = "\x6a", "\x7c", "\x50\x04\x40", "\x0b"
	var types, imports, functions, exports, code []string
	for i, host := range [][3]string{
		{"now", "", i64}, {"random_below", i64, i64}, {"print_number", i64, i32}, {"parse_number", i32, i64},
		{"put", i32 + i32, ""}, {"range", i32 + i32 + i32 + i32, i32},
		{"timer_set", i32 + i32 + i64, ""}, {"timer_cancel", i32 + i32, ""}, {"reject", i32, ""},
	} {
		types = append(types, "\x60"+sized(host[1])+sized(host[2]))
		imports = append(imports, sized("lockstep")+sized(host[0])+"\x00"+number(int64(i)))
	}
	types = append(types, "\x60"+sized(i32)+sized(i32))
	const due, first = get + printNumber, get + one + add32
	for i, procedure := range []struct{ name, local, body string }{
		{"open", i64, now + "\x42" + number(model.MaxAuctionMs) + randomBelow + add64 + set + one + due + put + two + one + get + timerSet + due},
		{"close", i32, one + zero + put + zero},
		{"withdraw", i32, one + zero + one + two + page + set + get + parseNumber + ifZero + get + reject + end +
			first + zero + put + two + first + timerCancel + first},
	} {
		functions = append(functions, number(int64(len(imports))))
		exports = append(exports, sized(procedure.name)+"\x00"+number(int64(len(imports)+i)))
		code = append(code, sized("\x01\x01"+procedure.local+procedure.body+end))
	}
	section := func(id string, items []string) string {
		return id + sized(number(int64(len(items)))+strings.Join(items, ""))
	}
	return []byte("\x00asm\x01\x00\x00\x00" + section("\x01", types) + section("\x02", imports) +
		section("\x03", functions) + section("\x07", exports) + section("\x0a", code))
}
