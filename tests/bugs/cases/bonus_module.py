"""A WebAssembly module, assembled by hand, with a timer.

arm KEY DUE_MS   sets the timer `pay` for KEY
pay KEY          adds 1 to the number in KEY
"""

I32, I64 = b"\x7f", b"\x7e"
IMPORTS = {"timer_set": (I32 * 2 + I64, b""), "parse_number": (I32, I64), "add": (I32 + I64, I64)}


def assemble():
    def sized(data):
        return bytes([len(data)]) + data

    def vector(items):
        return bytes([len(items)]) + b"".join(items)

    def call(name, *operands):
        return b"".join(operands) + b"\x10" + bytes([list(IMPORTS).index(name)])

    nothing, first, second, third = (b"\x41" + bytes([n]) for n in range(4))
    # The caller passes the name `pay` as a third argument, so that the module needs no memory.
    arm = call("timer_set", third, first, call("parse_number", second))
    pay = call("add", first, b"\x42\1") + b"\x1a"
    count = len(IMPORTS)
    sections = {
        1: [
            b"\x60" + sized(given) + sized(back) for given, back in [*IMPORTS.values(), (I32, I32)]
        ],
        2: [
            sized(b"lockstep") + sized(name.encode()) + bytes([0, at])
            for at, name in enumerate(IMPORTS)
        ],
        3: [bytes([count])] * 2,
        7: [sized(b"arm") + bytes([0, count]), sized(b"pay") + bytes([0, count + 1])],
        10: [sized(b"\0" + body + nothing + b"\x0b") for body in (arm, pay)],
    }
    return b"\0asm\1\0\0\0" + b"".join(
        bytes([kind]) + sized(vector(items)) for kind, items in sections.items()
    )


BONUS_MODULE = assemble()
