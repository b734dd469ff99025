"""Programs that gave the right answer with the kit of 0.2.0, and that a first fix of R41 broke.

The build widens an unsigned operand before it negates it. If that operand has itself wrapped, as
`cost - refund` does where the refund is larger, the negation used to wrap it back. Now a credit of
30 is a debit of 4294967266. The build also takes a program's own `checkedAdd` and `decimal` for the
kit's. CASE=debits has debits of a `u32` or `u64` that were credits.
CASE=unseen has those that no check of the source can see.
A refused build counts as a fix, but not for the program's own functions. So does an abort with
`overflow`, but only for an amount that wraps.
It needs `npm ci` in examples/marketplace. CONTROL=1 makes the amounts `i64`s.
"""

import json
import os
import subprocess
import tempfile
from pathlib import Path

from common import BINARY, CONTROL, conclude

COMPILER = os.path.abspath("examples/marketplace/node_modules/assemblyscript/bin/asc.js")
SHORT, LONG = ("i64", "i64") if CONTROL else ("u32", "u64")
PROGRAM = f"""import {{ Args, Bytes, db, decimal }} from "lockstep";
import * as own from "./own";
export function run(args: Args): Bytes {{
  let cost: {SHORT} = 30, refund: {SHORT} = 60, long: {LONG} = 60;
  const debit = DEBIT;
  return decimal(db.add(args[0], AMOUNT));
}}"""
OWN = f"""export function checkedAdd(a: {SHORT}, b: {SHORT}): {SHORT} {{ return a + b; }}
export function decimal<T>(number: T): i32 {{ return {1 if CONTROL else "sizeof<T>()"}; }}"""
REGRESSIONS = {
    "-(cost - refund)": "30",
    "-debit": "30",
    "-(-cost)": "30",
    "own.checkedAdd(refund, -cost)": "30",
    "own.checkedAdd(refund, cost)": "90",
    "own.decimal<u8>(3)": "1",
}
DEBITS = dict.fromkeys(["cost * -1", "i64(-cost)", "-long / 2"], "-30")
UNSEEN = dict.fromkeys(["-min(cost, 40)", "debit", "cost - refund"], "-30")


def run(*arguments):
    return subprocess.run(arguments, capture_output=True, text=True, check=False)


wrong = {}
CASES = {None: REGRESSIONS, "debits": DEBITS, "unseen": UNSEEN}
with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    run(BINARY, "new", "shop").check_returncode()
    os.chdir("shop")
    os.mkdir("node_modules")
    os.symlink("../lockstep", "node_modules/lockstep")
    Path("own.ts").write_text(OWN)
    for amount, right in CASES[os.environ.get("CASE") or None].items():
        debit = "-cost" if "debit" in amount else "cost"
        Path("index.ts").write_text(PROGRAM.replace("AMOUNT", amount).replace("DEBIT", debit))
        flags = ["--config", "lockstep/asconfig.json", "-o", "shop.wasm"]
        if not run("node", COMPILER, "index.ts", *flags).returncode:
            answer = json.loads(run(BINARY, "try", "shop.wasm", "run", "coins", "--json").stdout)
            has_overflowed = answer.get("reason", {}).get("code") == "overflow"
            if answer.get("result") != right and not (has_overflowed and "-" in amount + debit):
                wrong[amount] = answer.get("result") or answer.get("reason")
        elif amount.startswith("own."):
            wrong[amount] = "does not build"
conclude(wrong, f"wrong amounts: {wrong}")
