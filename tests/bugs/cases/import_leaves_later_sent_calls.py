"""An import puts wallets back as they were, and a payment that was sent since then still pays.

Ann has 1,000 coins and Bob has ore. The operator exports. Ann then buys Bob's ore while `pay` is
disabled, as in an incident, so Bob's payment waits as a sent call. The operator imports the export
to undo the trade, which gives Ann her coins back, and enables `pay`. The call still runs, and
coins are made. The import neither refuses nor mentions the waiting call.
It must refuse, and load the rows once that call has been cancelled.
With CONTROL=1 the trade comes before the export.
"""

import json
import time

from common import CONTROL, SRC, until
from local import DIR, main, rows, run, up


def coins():
    return sum(int(value) for key, value in rows().items() if key.endswith(("/coins", "/fees")))


def waiting():
    return sum(not json.loads(it)["key"] for it in run("export").stdout.splitlines())


def story():
    up("shop", "--partitions", 2, "--lanes", 1, "--memory-mb", 512)
    run("deploy", f"{SRC}/examples/exchange/exchange.wasm")
    run("call", "exchange.give", "ann", 1000, "ore", 1)
    run("call", "exchange.give", "bob", 1, "ore", 10)
    run("put", "{book:ore}/fees", 0)
    run("call", "exchange.place", "bob", "ore", "sell", 90, 5)
    run("disable", "exchange.pay")
    before, buy = coins(), ("call", "exchange.place", "ann", "ore", "buy", 90, 5)
    if CONTROL:
        run(*buy)
    with open(f"{DIR}/rows.jsonl", "w") as file:
        file.write(run("export").stdout)
    if not CONTROL:
        run(*buy)
    assert until(waiting, 10), "no call was sent"
    imported = run("import", f"{DIR}/rows.jsonl", check=False)
    if imported.returncode:
        assert not CONTROL and "exchange.pay@" in imported.stderr, imported.stderr
        assert coins() < before, "it has loaded rows"
        for call in json.loads(run("timers", "--json").stdout)["timers"]:
            run("timers", "--cancel", call["procedure"], call["argument"])
        imported = run("import", f"{DIR}/rows.jsonl")
    run("enable", "exchange.pay")
    assert until(lambda: not waiting(), 60), "the call has not run"
    time.sleep(1)
    if (after := coins()) != before:
        return f"there were {before} coins and are {after}. The import said: {imported.stdout!r}"


main(story)
