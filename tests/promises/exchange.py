"""Trades on examples/exchange beside the load of resizes.py, and judges the calls that they send.

A matching engine, written from that example's README, runs the calls by position. It must give
every answer and every write, and its debts are the sent calls that an export must hold.
"""

import copy
import json
import re
import secrets
import time
from collections import Counter

from calls import OUTCOMES, ask, code_of, position_of, wait_for

PLAYERS = [f"x{number}" for number in range(40)]
KINDS = ["ore", "fur"]
OWN_KEY = re.compile(r"\{(x\d+|(book|shop):(ore|fur))\}")
SENT_PAYMENT = re.compile(r"exchange\.pay@([0-9a-f.]+)/\d+:([^,]+),\d+:(\d+),")
SHELVES = {"buy": "{book:%s}/b/", "sell": "{book:%s}/a/", "lot": "{shop:%s}/l/"}
DEPTH = 8


class Traders:
    def __init__(self, run):
        self.run, self.calls, self.offers = run, run.record["orders"], []
        for player in PLAYERS:
            for kind in KINDS:
                self.call("give", [player, 20_000, kind, 300], {})

    def call(self, procedure, args, keys):
        """Repeats it until it has an outcome, and sometimes once more."""
        request = {"procedure": f"exchange.{procedure}", "args": [*map(str, args)]} | keys
        request |= {"id": f"{{{args[0]}}}{secrets.token_hex(10)}", "timeout_ms": 3000}

        def outcome():
            door = secrets.choice(self.run.client.doors())
            answer = json.loads(ask(door, "/v1/call", request, 4)[0])
            return answer["status"] in OUTCOMES and answer

        for _ in range(1 + (secrets.randbelow(10) == 0)):
            answer = wait_for(outcome, f"an answer to {request}")
            self.calls.append({"request": request, "answer": answer})
        return answer

    def step(self, rng):
        player, kind = rng.choice(PLAYERS), rng.choice(KINDS)
        price, count = rng.randint(18, 24), rng.choice([1, 1, 2, 3, 12])
        life = rng.choice([[], [], [30], [400], [3000]])
        side = rng.choice(
            ["buy", "buy", "buy", "sell", "sell", "sell", "lot", "cheapest", "cancel"]
        )
        writes = [f"{{{player}}}/coins", f"{{{player}}}/goods/{kind}", "{lockstep/timers/send}"]
        if side == "cancel":
            if self.offers:
                self.call("cancel", rng.choice(self.offers[-60:]), {})
            return
        if side == "lot":
            call, pages = ("list", [player, kind, price, count, *life]), {"lot": 1}
        elif side == "cheapest":
            call, pages = ("buy_cheapest", [player, kind, price + 2]), {"lot": DEPTH}
        else:
            call = "place", [player, kind, side, price, count, *life]
            pages = {"buy": DEPTH, "sell": DEPTH} | {side: 1}
        writes.append(f"{{{'shop' if 'lot' in pages else 'book'}:{kind}}}/fees")
        ranges = [
            {"prefix": SHELVES[s] % kind, "limit": n, "write": True} for s, n in pages.items()
        ]
        keys = {"writes": writes, "ranges": ranges}
        keys = rng.choice([keys] * 4 + [{}, keys | {"writes": writes[:2], "discover": True}])
        name = self.call(*call, keys).get("result", "0 0 -").split()[2]
        if name != "-":
            self.offers.append([player, kind, side, price, name])

    def disable_payments(self, rng):
        """So that sent calls abort, and must be tried again."""
        if not self.run.stopping.wait(rng.uniform(5, 30)):
            switch(self.run.cluster, "disable")
            time.sleep(rng.uniform(0, 2))
            switch(self.run.cluster, "enable")


def switch(cluster, how):
    def is_done():
        return not cluster.command(how, "exchange.pay", cluster.endpoint(), check=False).returncode

    wait_for(is_done, f"`lockstep {how}`")


def has_sent_calls(export):
    return any("exchange." in row["key"] + row["value"] for row in export["rows"])


class Rejected(Exception):
    pass


class Engine:
    """`offers` has an owner, a count, an end and a price under each key."""

    def __init__(self):
        self.numbers, self.offers, self.debts = Counter(), {}, Counter()

    def add(self, key, amount):
        self.numbers[key] += amount
        if self.numbers[key] < 0:
            raise Rejected

    def escrow(self, key):
        owner, count, _, price = self.offers.pop(key)
        if "/b/" in key:
            return f"{{{owner}}}/coins", count * price
        return f"{{{owner}}}/goods/{key[6:9]}", count

    def key(self, side, kind, price, name):
        return f"{SHELVES[side] % kind}{10**9 - price if side == 'buy' else price:09}/{name}"

    def run(self, procedure, args, now_ms, name):
        """Gives the result. `name` is the call's position, as it has written it."""
        if procedure == "pay":
            key, amount = re.findall(r"\d+:([^,]+),", args[0])
            if not self.debts[key, int(amount)]:
                raise Rejected
            self.debts -= Counter([(key, int(amount))])
            return self.add(key, int(amount))
        if procedure == "expire":
            if (key := re.match(r"\d+:([^,]+),", args[0])[1]) in self.offers:
                if self.offers[key][2] > now_ms:
                    raise Rejected
                self.add(*self.escrow(key))
            return None
        player, kind, *rest = [int(it) if it.isdigit() else it for it in args]
        if procedure == "give":
            self.add(f"{{{player}}}/coins", kind)
            return self.add(f"{{{player}}}/goods/{rest[0]}", rest[1])
        if procedure == "cancel":
            if (key := self.key(rest[0], kind, *rest[1:])) not in self.offers:
                raise Rejected
            count = self.offers[key][1]
            return self.add(*self.escrow(key)) or str(count)
        side, price, count, *life = {"list": ["lot", *rest], "place": rest}.get(
            procedure, ["cheapest", *rest, 1]
        )
        fills, lapsed, left = self.match(player, kind, side, price, count, now_ms)
        if left and side != "cheapest":
            key = self.key(side, kind, price, name)
            offer = self.offers[key] = (player, left, now_ms + life[0] if life else 0, price)
            source, amount = self.escrow(key)
            self.add(source, -amount)
            self.offers[key] = offer
        rests = left and side != "cheapest"
        return " ".join([str(now_ms), str(lapsed), name if rests else "-", *fills])

    def match(self, player, kind, side, limit, left, now_ms):
        if side == "lot":
            return [], 0, left
        prefix = SHELVES[{"buy": "sell", "sell": "buy", "cheapest": "lot"}[side]] % kind
        coins, goods, fills, lapsed = f"{{{player}}}/coins", f"{{{player}}}/goods/{kind}", [], 0
        for key in sorted(it for it in self.offers if it.startswith(prefix))[:DEPTH]:
            maker, has, end_ms, price = self.offers[key]
            if not left or (price < limit if side == "sell" else price > limit):
                break
            if 0 < end_ms <= now_ms:
                self.debts[self.escrow(key)] += 1
                lapsed += 1
                continue
            count = has if side == "cheapest" else min(left, has)
            left, fee = max(0, left - count), count * price // 20
            self.offers[key] = (maker, has - count, end_ms, price)
            if count == has:
                del self.offers[key]
            self.add(prefix[:10] + "/fees", fee)
            self.add(coins, count * price - fee if side == "sell" else -count * price)
            self.add(goods, -count if side == "sell" else count)
            owed = f"{{{maker}}}/coins", count * price - fee
            self.debts[(f"{{{maker}}}/goods/{kind}", count) if side == "sell" else owed] += 1
            fills.append(f"{maker}:{count}:{price}")
        return fills, lapsed, left * (len(fills) + lapsed < DEPTH)

    def settled(self):
        engine = copy.deepcopy(self)
        for key in [key for key, offer in self.offers.items() if offer[2]]:
            engine.add(*engine.escrow(key))
        for key, amount in self.debts.elements():
            engine.add(key, amount)
        engine.debts.clear()
        return engine

    def differences(self, export):
        due = {key: str(number) for key, number in self.numbers.items()}
        for key, offer in self.offers.items():
            due[key] = "".join(f"{len(str(field))}:{field}," for field in offer[:3])
        found = {row["key"]: row["value"] for row in export["rows"] if OWN_KEY.match(row["key"])}
        if odd := due.items() ^ found.items():
            yield f"these rows differ: {sorted(odd)[:8]}"
        texts = (row["key"] + " " + row["value"] for row in export["rows"])
        sent = {call for text in texts for call in SENT_PAYMENT.findall(text)}
        if (debts := Counter((key, int(amount)) for _, key, amount in sent)) != self.debts:
            yield f"it lacks the payments {self.debts - debts}, and has {debts - self.debts} more"


def judge_exchange(record):
    lines = [it for it in record["feed"] if (it.get("procedure") or "").startswith("exchange.")]
    told = {}
    for call in record["orders"]:
        answer = {key: call["answer"].get(key) for key in ("status", "position", "result")}
        if told.setdefault(call["request"]["id"], call | {"first": answer})["first"] != answer:
            yield "sent calls", f"a repeat got another answer: {call}"
    steps = [(position_of(line), "line", line) for line in lines]
    for call in told.values():
        if call["answer"]["status"] == "aborted":
            steps.append((position_of(call["answer"]), "abort", call))
    for kind in ("exports", "restores"):
        steps += [((it["epoch"], 2**64), kind, it) for it in record[kind]]
    times = {line["position"]["epoch"]: line["time_ms"] for line in record["feed"]}
    engine, unseen = Engine(), {n for n, it in told.items() if it["answer"]["status"] != "aborted"}
    for position, kind, it in sorted(steps, key=lambda step: step[0]):
        if kind in ("exports", "restores"):
            for text in (engine if kind == "exports" else engine.settled()).differences(it):
                yield "sent calls", f"of the {kind}, at {position[0]}, {text}"
            continue
        call, name = it.get("request", it), (it.get("result") or "").split()[2:3]
        procedure = call["procedure"].split(".")[1]
        if kind == "abort" and position[0] not in times:
            continue  # No commit tells the time of its epoch.
        try:
            subject = engine if kind == "line" else copy.deepcopy(engine)
            result = subject.run(procedure, call["args"], times[position[0]], "".join(name))
        except Rejected:
            if kind == "line" or code_of(it["answer"]) != "rejected":
                yield "sent calls", f"it should have been rejected, or was not owed: {it}"
            continue
        if kind == "abort" or (result or "") != (it.get("result") or ""):
            yield "sent calls", f"its result should be {result}: {it}"
        elif name not in ([], ["-"]) and not name[0].startswith("{:012}.{:07}.".format(*position)):
            yield "sent calls", f"it has another's position: {it}"
        elif not it.get("timer"):
            answer = told[it["id"]]["answer"] if it["id"] in unseen else {}
            if (answer.get("position"), answer.get("result") or "") != (
                it["position"],
                result or "",
            ):
                yield "sent calls", f"it ran twice, or its caller was told {answer}: {it}"
            unseen.discard(it["id"])
    if unseen or engine.debts:
        yield "sent calls", f"these never ran: {sorted(unseen)[:5]} {engine.debts}"


def doctored_exchange(record):
    feed = record["feed"]
    at = max(at for at, line in enumerate(feed) if line.get("procedure") == "exchange.pay")
    yield "sent calls", record | {"feed": feed[:at] + feed[at + 1 :]}
    yield "sent calls", record | {"feed": feed + [feed[at]]}
    for export in filter(has_sent_calls, record["exports"]):
        rows = [row for row in export["rows"] if not SENT_PAYMENT.search(row["key"] + row["value"])]
        if rows != export["rows"]:
            yield "sent calls", record | {"exports": [export | {"rows": rows}]}
            return
