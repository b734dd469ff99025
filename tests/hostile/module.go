// The hostile application's WebAssembly module, assembled here so that the test needs no toolchain.
// The ABI is in docs/procedures.md: handles 1, 2 and 3 are a call's arguments.

package main

import (
	"bytes"
	"encoding/binary"
	"strconv"
)

// The module's two releases export the same procedures. In the harmless one they do nothing. In
// both, `release` returns the release's number, which shows when a roll-back has taken effect.
const harmlessRelease, hostileRelease = 1, 2

type code = []byte

func join(parts ...code) code { return bytes.Join(parts, nil) }
func sized(c code) code       { return append(binary.AppendUvarint(nil, uint64(len(c))), c...) }
func vector(items ...code) code {
	return append(binary.AppendUvarint(nil, uint64(len(items))), join(items...)...)
}
func section(id byte, items ...code) code { return join(code{id}, sized(vector(items...))) }

var magic = code("\x00asm\x01\x00\x00\x00")

// constant encodes an instruction whose operand, at least 0, is in signed LEB128.
func constant(opcode byte, n int) code {
	c := code{opcode}
	for ; n >= 0x40; n >>= 7 {
		c = append(c, byte(n)|0x80)
	}
	return append(c, byte(n))
}
func i32(n int) code { return constant(0x41, n) }
func i64(n int) code { return constant(0x42, n) }

const typeI32, typeI64 = 0x7f, 0x7e

var imports = []struct {
	name            string
	params, results code
}{
	{"get", code{typeI32}, code{typeI32}},
	{"put", code{typeI32, typeI32}, nil},
	{"get_number", code{typeI32, typeI64}, code{typeI64}},
	{"add", code{typeI32, typeI64}, code{typeI64}},
	{"scan", code{typeI32}, code{typeI32}},
	{"parse_number", code{typeI32}, code{typeI64}},
	{"print_number", code{typeI64}, code{typeI32}},
	{"memory_read", code{typeI32, typeI32}, code{typeI32}},
	{"slice", code{typeI32, typeI32, typeI32}, code{typeI32}},
	{"format", bytes.Repeat(code{typeI32}, 6), code{typeI32}},
}

func host(name string, args ...code) code {
	for i, function := range imports {
		if function.name == name {
			return append(join(args...), 0x10, byte(i))
		}
	}
	panic("no import is named " + name)
}

// Every procedure has two locals beside its count of arguments: a counter (i64) and a handle.
var (
	argumentCount          = code{0x20, 0}
	counter, setCounter    = code{0x20, 1}, code{0x21, 1}
	handle, setHandle      = code{0x20, 2}, code{0x21, 2}
	drop, toI32            = code{0x1a}, code{0xa7}
	isZero32, isZero64     = code{0x45}, code{0x50}
	equal32, multiply32    = code{0x46}, code{0x6c}
	subtract64, remainder  = code{0x7d}, code{0x82}
	store32, breakIf, none = code{0x36, 2, 0}, code{0x0d, 1}, i32(0)
	growTo16MiB            = join(i32(255), code{0x40, 0}, drop)
)

func loop(body ...code) code {
	return join(code{0x02, 0x40, 0x03, 0x40}, join(body...), code{0x0c, 0, 0x0b, 0x0b})
}

// repeat runs the body with the counter going from times-1 down to 0. An empty turn costs 9 fuel.
func repeat(times code, body ...code) code {
	return join(times, setCounter, loop(counter, isZero64, breakIf, counter, i64(1), subtract64, setCounter, join(body...)))
}

func numberArgument(n int) code { return host("parse_number", i32(n)) }

// numberedKey is the first argument followed by a number. The template "%%" is at address 0.
func numberedKey(number code) code {
	return host("format", i32(0), i32(4), i32(1), host("print_number", number), none, none)
}

// Each body leaves the handle of its result.
var procedures = []struct {
	name string
	body code
}{
	// spin: an endless loop.
	{"spin", join(loop(), none)},
	// divide: an endless chain of divisions, which take long for their fuel.
	{"divide", join(loop(i64(1<<62), counter, i64(3), subtract64, remainder, i64(1<<61), subtract64, setCounter), none)},
	// work TURNS, and work_stored KEY: as many turns of a loop as the argument, or the row, says.
	{"work", join(repeat(numberArgument(1)), none)},
	{"work_stored", join(repeat(host("get_number", i32(1), i64(0))), none)},
	// touch: a page fault in every page of the largest memory, for little fuel.
	{"touch", join(growTo16MiB, repeat(i64(4096), counter, toI32, i32(4096), multiply32, i32(1), store32), none)},
	// hoard: makes the host hold 28 MiB of strings.
	{"hoard", join(growTo16MiB, repeat(i64(7), host("memory_read", i32(0), i32(4<<20)), drop), none)},
	// decode: one call of the host that takes as long as all the fuel would.
	{"decode", join(growTo16MiB, host("format", i32(0), i32(16_000_000), none, none, none, none))},
	// result BYTES: returns that many bytes.
	{"result", join(growTo16MiB, host("memory_read", i32(0), numberArgument(1), toI32))},
	// scan PREFIX: returns the number of rows.
	{"scan", host("scan", i32(1))},
	// fill PREFIX ROWS [VALUE]: writes the rows PREFIX0, PREFIX1..., or without a value deletes them.
	{"fill", join(argumentCount, i32(3), equal32, i32(3), multiply32, setHandle,
		repeat(numberArgument(2), host("put", numberedKey(counter), handle)), none)},
	// chase KEY: follows rows that each name the next, so reconnaissance finds one key a trip.
	{"chase", join(i32(1), setHandle,
		loop(host("get", handle), setHandle, handle, isZero32, breakIf, repeat(i64(20_000))), none)},
	// discover TEXT: reads the 1,000 keys that are the last parts of a text of 1,000 bytes.
	{"discover", join(repeat(i64(1000), host("get", host("slice", i32(1), counter, toI32, i32(1000))), drop), none)},
	// drift KEY: reads a key named by a counter that it raises, so other calls' reconnaissance goes stale.
	{"drift", join(host("get", numberedKey(host("add", i32(1), i64(1)))), drop, repeat(i64(500_000)), none)},
}

func assemble(release int) []byte {
	var types, imported, functions, bodies []code
	for i, function := range imports {
		types = append(types, join(code{0x60}, sized(function.params), sized(function.results)))
		imported = append(imported, join(sized(code("lockstep")), sized(code(function.name)), code{0, byte(i)}))
	}
	types = append(types, code{0x60, 1, typeI32, 1, typeI32})
	exports := []code{join(sized(code("memory")), code{2, 0})}
	define := func(name string, body code) {
		exports = append(exports, join(sized(code(name)), code{0, byte(len(imports) + len(functions))}))
		functions = append(functions, code{byte(len(types) - 1)})
		bodies = append(bodies, sized(join(vector(code{1, typeI64}, code{1, typeI32}), body, code{0x0b})))
	}
	define("release", host("print_number", i64(release)))
	for _, procedure := range procedures {
		if release == hostileRelease {
			define(procedure.name, procedure.body)
		} else {
			define(procedure.name, none)
		}
	}
	onePage, template := code{0, 1}, join(code{0}, i32(0), code{0x0b}, sized(code("%\x00%\x00")))
	return join(magic, section(1, types...), section(2, imported...), section(3, functions...),
		section(5, onePage), section(7, exports...), section(10, bodies...), section(11, template))
}

// bulkyModules is more modules of 1 MB than a replica keeps compiled.
const bulkyModules = 10

func bulkyName(number int) string { return "bulky" + strconv.Itoa(number) }

// assembleBulky gives a module whose `run` returns at once. Its other function only takes time to compile.
func assembleBulky(number int) []byte {
	body := func(c code) code { return sized(join(vector(), c, none, code{0x0b})) }
	countZeros := join(argumentCount, code{0x67, 0x21, 0})
	return join(magic, section(1, code{0x60, 1, typeI32, 1, typeI32}), section(3, code{0}, code{0}),
		section(7, join(sized(code("run")), code{0, 0})),
		section(10, body(join(i32(number), drop)), body(bytes.Repeat(countZeros, 200_000))))
}
