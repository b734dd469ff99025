"""An import makes coins, because a timer of the file fires just before the import cancels it.

Each of 1,500 lots holds 10 coins. Its timer closes it, and sends the coins to its seller. The
operator exports, stops all callers, and imports that export again while the lots are closing. All
the timers are in the file, so the import begins. The payments that were sent in its last moment
are made after the rows have been put back, and again when their lots close a second time.
They are due 0.8 s after they are sent. With CASE=prompt they are due at once, which is a race.
CASE=hops has one payment instead, sent after the export, that sends itself on once a second.
With CONTROL=1 the import comes once all has been paid.
It needs `npm ci` in examples/marketplace.
"""

import json
import os
import subprocess
import time

from common import CONTROL, SRC, until
from local import DIR, main, post, rows, run, up

HOPS = os.environ.get("CASE") == "hops"
LOTS = 1 if HOPS else 1500
PROGRAM = """import { Args, Bytes, db, decimal, keys, now, record, send, text, timers }
  from "lockstep";
export function open(args: Args): void {
  for (let at = 1; at < args.length; at++) {
    const lot = args[at];
    db.put(text("{lot%}/coins", lot), decimal(10));
    db.put(text("{seller%}/coins", lot), decimal(0));
    const due = args[0].toNumber();
    if (due > 0) timers.set("close", lot, due + 10 * lot.toNumber());
  }
}
export function close(args: Args): void {
  const held = db.getNumber(text("{lot%}/coins", args[0]));
  db.put(text("{lot%}/coins", args[0]), decimal(0));
  const payment = record(text("{seller%}/coins", args[0]), decimal(held), decimal(HOPS));
  send("pay", payment, keys(), DUE);
}
export function pay(args: Args): void {
  const wallet = args[0].field(0), amount = args[0].field(1), left = args[0].field(2).toNumber();
  if (left == 0) db.deposit(wallet, amount.toNumber());
  else send("pay", record(wallet, amount, decimal(left - 1)), keys().send(), now() + 1000);
}""".replace("HOPS", "8" if HOPS else "0")
PROGRAM = PROGRAM.replace("DUE", "0" if os.environ.get("CASE") else "now() + 800")


def build():
    os.mkdir(f"{DIR}/node_modules")
    os.symlink(f"{SRC}/sdk/assemblyscript", f"{DIR}/node_modules/lockstep")
    with open(f"{DIR}/index.ts", "w") as file:
        file.write(PROGRAM)
    compiler = f"{SRC}/examples/marketplace/node_modules/assemblyscript/bin/asc.js"
    flags = ["--config", f"{SRC}/sdk/assemblyscript/asconfig.json", "-o", "lots.wasm"]
    subprocess.run(["node", compiler, "index.ts", *flags], cwd=DIR, check=True)


def is_settled():
    return all(json.loads(it)["key"] for it in run("export").stdout.splitlines())


def coins():
    assert until(is_settled, 90), "calls still wait"
    return sum(map(int, rows().values()))


def story():
    build()
    up("shop", "--partitions", 2, "--lanes", 1, "--memory-mb", 512)
    run("deploy", f"{DIR}/lots.wasm")
    due = 0 if HOPS else time.time() + 12
    for first in range(0, LOTS, 50):
        lots = map(str, range(first, min(first + 50, LOTS)))
        arguments = [str(int(due * 1000)), *lots]
        post("call", {"procedure": "lots.open", "args": arguments, "discover": True})
    with open(f"{DIR}/rows.jsonl", "w") as file:
        file.write(run("export").stdout)
    if HOPS:
        run("call", "lots.close", 0)
    else:
        assert time.time() < due, "the set-up was too slow"
        time.sleep(due + 2 - time.time())
    if CONTROL:
        assert coins() == 10 * LOTS
    imported = run("import", f"{DIR}/rows.jsonl", check=False)
    assert not imported.returncode or "sent calls or timers" in imported.stderr, imported.stderr
    if (after := coins()) != 10 * LOTS:
        return f"there were {10 * LOTS} coins and are {after}. The import said {imported.stdout!r}"


main(story)
