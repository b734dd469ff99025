"""Procedures that the AssemblyScript kit builds without a word, and that then answer wrongly.

`Set<Bytes>` misses an item that is listed twice; `import * as` skips the check of templates;
`random.between` traps on a wide span; and a procedure that returns `true` or 1 answers with its
first argument; `slice(0, -1)` keeps the last byte; `decimal` prints a large `u64` as negative;
`indexOf` looks for the first character alone; and a debit of a `u32` is a credit. A negative result
of `u64`s must keep its sign, or abort. A failed build counts as a fix.
It needs `npm ci` in examples/marketplace.
CONTROL=1 writes each in a way that works.
"""

import json
import os
import subprocess
import tempfile
from pathlib import Path

from client_drivers import CONTROL
from common import BINARY, conclude

COMPILER = os.path.abspath("examples/marketplace/node_modules/assemblyscript/bin/asc.js")
IMPORTS = """import * as kit from "lockstep";
import { Args, Bytes, db, decimal, random, text } from "lockstep";
import { print } from "./other";"""
# The return type and body, those of the control, and the right result for `axe axe`.
CASES = {
    "set": (
        "Bytes { return decimal(new Set<Bytes>().add(args[0]).add(args[1]).size); }",
        "Bytes { return decimal(new Set<string>().add(`${args[0]}`).add(`${args[1]}`).size); }",
        "1",
    ),
    "template": (
        'Bytes { return kit.text("{%}/i/%", args[0]); }',
        'Bytes { return kit.text("{%}/i/%", args[0], args[1]); }',
        "{axe}/i/axe",
    ),
    "between": (
        "Bytes { return decimal(i64(random.between(0, i64.MAX_VALUE) >= 0)); }",
        "Bytes { return decimal(i64(random.between(1, i64.MAX_VALUE) >= 0)); }",
        "1",
    ),
    "slice": (
        "Bytes { return args[0].slice(0, -1); }",
        "Bytes { return text(args[0].toString().slice(0, -1)); }",
        "ax",
    ),
    "unsigned": (
        "Bytes { let n: u64 = 1; decimal(n--); unchecked(n--); return decimal(n); }",
        "Bytes { return text(u64.MAX_VALUE.toString()); }",
        "18446744073709551615",
    ),
    "exported": (
        "Bytes { return print(u64.MAX_VALUE); }",
        "Bytes { return text(u64.MAX_VALUE.toString()); }",
        "18446744073709551615",
    ),
    "difference": (
        'Bytes { const p: u64 = 30; return text("% %", decimal(-p), decimal(p - 40)); }',
        'Bytes { const p: i64 = 30; return text("% %", decimal(-p), decimal(p - 40)); }',
        "-30 -10",
    ),
    "debit": (
        "Bytes { let p: u32 = 15; return decimal(db.add(args[0], -(p++) * 2) + -p); }",
        "Bytes { let p: i64 = 15; return decimal(db.add(args[0], -(p++) * 2) + -p); }",
        "-46",
    ),
    "parentheses": (
        "Bytes { return args[0].slice(0, (-1)); }",
        "Bytes { return args[0].slice(0, (-1 + args[0].length)); }",
        "ax",
    ),
    "search": (
        'Bytes { return decimal(text("a:b::c").indexOf("::")); }',
        'Bytes { return decimal("a:b::c".indexOf("::")); }',
        "3",
    ),
    "number": ("i32 { return 1; }", "Bytes { return decimal(1); }", "1"),
}
MAY_OVERFLOW = {"difference", "debit"}
MUST_BUILD = {"unsigned", "exported", "difference"}


def run(*arguments):
    return subprocess.run(arguments, capture_output=True, text=True, check=False)


wrong = {}
with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    run(BINARY, "new", "shop").check_returncode()
    os.chdir("shop")
    os.mkdir("node_modules")
    os.symlink("../lockstep", "node_modules/lockstep")
    Path("other.ts").write_text('export { decimal as print } from "lockstep";')
    for name, (pitfall, control, right) in CASES.items():
        for body in [control] if CONTROL else [control, pitfall]:
            Path("index.ts").write_text(f"{IMPORTS}\nexport function run(args: Args): {body}")
            build = run(
                "node",
                COMPILER,
                "index.ts",
                "--config",
                "lockstep/asconfig.json",
                "-o",
                "shop.wasm",
            )
            may_fail = body == pitfall and name not in MUST_BUILD
            assert may_fail or not build.returncode, build.stderr
            if not build.returncode:
                answer = json.loads(
                    run(BINARY, "try", "shop.wasm", "run", "axe", "axe", "--json").stdout
                )
                may_overflow = body == pitfall and name in MAY_OVERFLOW
                has_overflowed = answer.get("reason", {}).get("code") == "overflow"
                if answer.get("result") != right and not (may_overflow and has_overflowed):
                    wrong[name] = answer.get("result") or answer.get("reason")
conclude(bool(wrong), f"wrong answers: {wrong}")
