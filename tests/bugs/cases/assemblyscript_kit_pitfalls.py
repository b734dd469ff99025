"""Procedures that the AssemblyScript kit builds without a word, and that then answer wrongly.

`Set<Bytes>` misses an item that is listed twice; `import * as` skips the check of templates;
`random.between` traps on a wide span; and a procedure that returns `true` or 1 answers with its
first argument; `slice(0, -1)` keeps the last byte; and `decimal` prints a large `u64` as negative.
A failed build counts as a fix. It needs `npm ci` in examples/marketplace.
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
import { Args, Bytes, decimal, random, text } from "lockstep";"""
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
        "Bytes { let n: u64 = 1; decimal(n--); return decimal(n - 1); }",
        "Bytes { return text(u64.MAX_VALUE.toString()); }",
        "18446744073709551615",
    ),
    "number": ("i32 { return 1; }", "Bytes { return decimal(1); }", "1"),
}


def run(*arguments):
    return subprocess.run(arguments, capture_output=True, text=True, check=False)


wrong = {}
with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    run(BINARY, "new", "shop").check_returncode()
    os.chdir("shop")
    os.mkdir("node_modules")
    os.symlink("../lockstep", "node_modules/lockstep")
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
            assert body == pitfall or not build.returncode, build.stderr
            if not build.returncode:
                answer = json.loads(
                    run(BINARY, "try", "shop.wasm", "run", "axe", "axe", "--json").stdout
                )
                if answer.get("result") != right:
                    wrong[name] = answer.get("result") or answer.get("reason")
conclude(bool(wrong), f"wrong answers: {wrong}")
