"""A WebAssembly module, assembled by hand, with ranges and timers.

`run` follows a script in its arguments: steps of a verb and four strings. `mark` puts the time
under the key in its argument, and `spin` loops until its fuel is gone.
"""

VERBS = [
    "get",
    "put",
    "delete",
    "deposit",
    "scan",
    "range",
    "clear_range",
    "timer",
    "cancel",
    "roll",
]
I32, I64 = b"\x7f", b"\x7e"
IMPORTS = {
    "get": (I32, I32),
    "put": (I32 * 2, b""),
    "deposit": (I32 + I64, b""),
    "scan": (I32, I32),
    "range": (I32 * 4, I32),
    "timer_set": (I32 * 2 + I64, b""),
    "timer_cancel": (I32 * 2, b""),
    "length": (I32, I32),
    "slice": (I32 * 3, I32),
    "parse_number": (I32, I64),
    "print_number": (I64, I32),
    "random": (b"", I64),
    "now": (b"", I64),
    "buffer_new": (b"", I32),
    "buffer_append": (I32 * 2, b""),
    "buffer_take": (I32, I32),
}


def arguments(steps):
    return [
        part
        for verb, *rest in steps
        for part in ["v" * VERBS.index(verb), *rest, "", "", "", ""][:5]
    ]


def leb(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + leb(number >> 7)


def assemble():
    def sized(data):
        return leb(len(data)) + data

    def vector(items):
        return leb(len(items)) + b"".join(items)

    def call(name, *operands):
        return b"".join(operands) + b"\x10" + leb(list(IMPORTS).index(name))

    def const(number):
        return b"\x41" + bytes([number])

    count, at, out, value, rows = (b"\x20" + bytes([local]) for local in range(5))

    def assign(local, operand):
        return operand + b"\x21" + local[1:]

    def plus(left, number):
        return left + const(number) + b"\x6a"

    def when(condition, *body):
        return condition + b"\x04\x40" + b"".join(body) + b"\x0b"

    def loop(condition, *body):
        return b"\x03\x40" + when(condition, *body, b"\x0c\x01") + b"\x0b"

    a, b, c, d = (plus(at, n) for n in (1, 2, 3, 4))

    def small(string):
        return call("parse_number", string) + b"\xa7"

    def say(string):
        return call("buffer_append", out, call("slice", string, const(0), const(40)))

    def each(source, *body):
        return (
            assign(value, source)
            + say(value)
            + assign(rows, small(value))
            + loop(
                rows, *body, assign(value, plus(value, 2)), assign(rows, rows + const(1) + b"\x6b")
            )
        )

    page = call("range", a, b, small(c), small(d))
    verbs = [
        assign(value, call("get", a)) + when(value, say(value)),
        call("put", a, b),
        call("put", a, const(0)),
        call("deposit", a, call("parse_number", b)),
        each(call("scan", a), say(plus(value, 1))),
        each(page, say(plus(value, 1)), say(plus(value, 2))),
        each(page, call("put", plus(value, 1), const(0))),
        call("timer_set", a, b, call("parse_number", c)),
        call("timer_cancel", a, b),
        say(call("print_number", call("random"))),
    ]
    steps = [
        when(call("length", at) + const(verb) + b"\x46", code) for verb, code in enumerate(verbs)
    ]
    procedures = {
        "run": assign(out, call("buffer_new"))
        + assign(at, const(1))
        + loop(at + count + b"\x4d", *steps, assign(at, plus(at, 5)))
        + call("buffer_take", out),
        "mark": call("put", const(1), call("print_number", call("now"))) + const(0),
        "spin": b"\x03\x40\x0c\0\x0b" + const(0),
    }
    types = [*IMPORTS.values(), (I32, I32)]
    sections = {
        1: [b"\x60" + sized(parameters) + sized(results) for parameters, results in types],
        2: [
            sized(b"lockstep") + sized(name.encode()) + b"\0" + leb(at)
            for at, name in enumerate(IMPORTS)
        ],
        3: [leb(len(IMPORTS))] * len(procedures),
        7: [
            sized(name.encode()) + b"\0" + leb(len(IMPORTS) + at)
            for at, name in enumerate(procedures)
        ],
        10: [sized(b"\1\4" + I32 + body + b"\x0b") for body in procedures.values()],
    }
    return b"\0asm\1\0\0\0" + b"".join(
        bytes([kind]) + sized(vector(items)) for kind, items in sections.items()
    )


STEPS_MODULE = assemble()
