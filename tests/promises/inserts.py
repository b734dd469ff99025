"""Keys inserted under `position()`, and timers with declared keys, beside the load of resizes.py.

Each call and each timer is a script for jobs.ts. An interpreter, written from docs/procedures.md,
runs them by position. It must give every answer and write, and each export's rows and timers.
"""

import copy
import itertools
import json
import random
import re
import secrets
import zlib
from collections import Counter

from calls import OUTCOMES, ask, code_of, position_of, wait_for

JOB_KEY = re.compile(r"\{j\d+\}")
POSITION = re.compile(r"(\d{12})\.(\d{7,})\.[0-9a-f]{8}")
TIMER = "/call/jobs.ring/"
GATE, PROBES = "{j8}/gate", "{j9}/q/"
# Timers take rows only from this queue. In a restored cluster their order is not known.
RAIDED = "{j5}/q/"
FAR_MS = 10**9
PAGES = ("read", "lock", "take")
OWN_STEPS = ("insert", "grow", "tip", "undo", "has")


def pack(fields):
    return "".join(f"{len(str(it))}:{it}," for it in fields)


def unpack(text):
    while text:
        size, _, text = text.partition(":")
        yield text[: int(size)]
        text = text[int(size) + 1 :]


def script(steps):
    return pack(pack([*step, "", "", ""][:4]) for step in steps)


def steps_of(text):
    return [tuple(unpack(step)) for step in unpack(text)]


def needs_of(steps):
    """A page needs one more row for each that the call has removed."""
    removed = sum(int(it[2]) if it[0] == "take" else it[0] == "undo" for it in steps)
    kinds = {"count": "writes", "fee": "deposits", "open": "reads"}
    needs = [(kinds[it[0]], it[1]) for it in steps if it[0] in kinds]
    return needs + [(it[0], it[1], it[2] + removed, it[3]) for it in steps if it[0] in PAGES]


def ring_steps(name):
    """A timer's script follows from its name, so that it can be set again, or cancelled."""
    rng = random.Random(name)
    queue, home = (f"{{j{rng.randrange(6)}}}/" for _ in range(2))
    steps = [("open", GATE)] * (rng.random() < 0.15) + [("count", f"{home}rung/{name}")]
    steps += [("lock", f"{queue}q/", 1, ""), ("insert", f"{queue}q/{rng.randrange(3)}/", name)]
    steps += [("fee", f"{{j{rng.randrange(6, 8)}}}/fees")] * (rng.random() < 0.5)
    steps += [("take", RAIDED, 1, "")] * (rng.random() < 0.3)
    if name[0] != "+" and rng.random() < 0.2:
        last = [("count", f"{queue}rung/+{name}")]
        steps += [("arm", script(last), 100, script(needs_of(last)))]
    return steps


def some_needs(rng, steps):
    """The right keys, or too few, too many or the wrong ones: the timer must run all the same."""
    right = needs_of(steps)
    wrong = needs_of(ring_steps(f"other{rng.randrange(99)}"))
    weak = [("read" if it[0] in PAGES else "reads", *it[1:]) for it in right]
    blind = [("deposits", it[1]) if it[0] == "writes" else it for it in right]
    many = [("deposits", f"{{j{n}}}/idle") for n in range(10, 22)]
    choices = [right, right, right, right[1:], right[:1], [], wrong, weak, blind]
    return script(rng.choice([*choices, right + wrong, right + right, many + right]))


def queue_steps(rng, ticket):
    queue = f"{{j{rng.randrange(rng.choice([2, 6]))}}}/q/"
    shelf, way = f"{queue}{rng.randrange(3)}/", rng.choice(["", "reverse"])
    lock, page = ("lock", queue, 1, way), ("read", queue, rng.randint(1, 6), way)
    insert, number = ("insert", shelf, ticket), rng.randint(1, 99)
    take = ("take", queue, rng.randint(1, 5), way)
    return rng.choice(
        [
            [lock, insert],
            [lock, insert],
            [insert, lock],
            [lock, (*insert, "/b"), (*insert, "/a"), take],
            [take],
            [take],
            [take, insert, page],
            [lock, insert, take, page],
            [lock, insert, ("insert", f"{queue}9/", ticket), page],
            [lock, ("has", shelf), insert, ("has", shelf), ("undo", shelf), page],
            [lock, ("grow", shelf, number), ("grow", shelf, 1), page],
            [lock, ("tip", shelf, number), ("tip", shelf, 1), page],
            [("lock", shelf, 1, way), insert, page],
            [lock, insert, ("scan", shelf)],
        ]
    )


class Inserters:
    def __init__(self, run):
        self.run, self.calls = run, run.record["jobs"]

    def step(self, rng):
        ticket = secrets.token_hex(6)
        steps = queue_steps(rng, ticket)
        if rng.random() < 0.4:
            more = queue_steps(rng, ticket)
            steps += more if more[0][1][:4] != steps[0][1][:4] else []
        steps += [("open", GATE)] * (rng.random() < 0.1)
        needs = needs_of(steps)
        ranges = [
            {"prefix": it[1], "limit": it[2], "reverse": bool(it[3]), "write": it[0] != "read"}
            for it in needs
            if it[0] in PAGES
        ]
        scans = [it[1] for it in steps if it[0] == "scan"]
        keys = {"ranges": ranges, "reads": [GATE] * (("reads", GATE) in needs)}
        keys |= {"read_prefixes": scans}
        wide = {"write_prefixes": [it["prefix"][:5] for it in ranges], "reads": keys["reads"]}
        keys = rng.choice([keys] * 4 + [{}, wide, {"ranges": ranges[:1], "discover": True}])
        if rng.random() < 0.3:
            ring = ring_steps(f"t{rng.randrange(rng.choice([6, 300]))}")
            delay = rng.choice([0, 0, 20, 300, 2000, 8000, FAR_MS])
            arm = ("arm", script(ring), delay, some_needs(rng, ring))
            sent = ("send", arm[1], "", arm[3])
            cancel, plain = ("cancel", arm[1]), ("set", *arm[1:3])
            later = [[arm], [arm], [arm], [sent], [plain], [cancel], [cancel, arm], [arm, plain]]
            steps = steps * (rng.random() < 0.5) + rng.choice(later)
            keys |= {"discover": True}
        home = rng.choice(["", steps[0][1][:4] * (steps[0][0] in (*PAGES, *OWN_STEPS))])
        request = {"procedure": "jobs.run", "args": [script(steps)], "id": home + ticket} | keys
        if self.run.client.log_time and rng.random() < 0.5:
            dated = f"{home}@t{self.run.client.log_time:012x}{secrets.token_hex(12)}"
            request |= {"id": f"{dated}{zlib.crc32(dated.encode()):08x}", "id_is_random": True}
        if rng.random() < 0.1:
            door = rng.choice(self.run.client.doors())
            ask(door, "/v1/call", request | {"saved_only": True, "timeout_ms": 3000}, 4)
        for _ in range(1 + (rng.random() < 0.15)):
            self.calls.append(settle(self.run.client.doors, request))

    def read(self, rng):
        """A page that is narrower than the callers' ranges, or lies beyond their rows."""
        prefix = f"{{j{rng.randrange(3)}}}/q/" + rng.choice(["", "0/", "1/", "2/", "9/"])
        page = {"prefix": prefix, "limit": rng.randint(1, 4), "reverse": rng.random() < 0.5}
        request = {"ranges": [page]} | rng.choice([{}, {"max_age_ms": 60}, {"max_age_ms": 3000}])
        door = rng.choice(self.run.client.doors())
        answer = json.loads(ask(door, "/v1/read", request | {"timeout_ms": 500}, 2)[0])
        if answer["status"] == "committed":
            self.run.record["job_pages"].append({"page": page, "answer": answer})

    def close_gate(self, rng):
        """So that calls abort after their inserts, and timers must be tried again."""
        if not self.run.stopping.wait(rng.uniform(3, 20)):
            for wait in (rng.uniform(0, 2), 0):
                self.calls.append(settle(self.run.client.doors, counting(GATE)))
                self.run.stopping.wait(wait)

    def explain(self, rng):
        """Exit code 9 means that the call came out otherwise when it was run again."""
        if not self.run.stopping.wait(2) and self.calls:
            where = "{}.{}".format(*position_of(rng.choice(self.calls[-200:])["answer"]))
            cluster = self.run.cluster
            done = cluster.command("explain", where, cluster.endpoint(), check=False)
            self.run.record["events"].append([f"explain exited with {done.returncode}"])
            if done.returncode == 9:
                self.run.record["incidents"].append(f"explain {where}: {done.stdout}")

    def probe(self, cluster, epoch, is_import):
        """In a restored or imported cluster: repeats, and one new insert."""
        doors = list(cluster.addresses("seq").values()).copy
        ran = [it for it in self.calls if position_of(it["answer"])[0] <= epoch]
        ran = [it for it in ran if not (is_import and it["request"].get("id_is_random"))]
        repeats = [settle(doors, it["request"]) for it in ran[-60:] + ran[:20]]
        steps = script([("lock", PROBES, 1), ("insert", PROBES, "probe")])
        new = settle(doors, {"procedure": "jobs.run", "args": [steps], "id": "probe"})
        if closed := json.loads(ask(doors()[0], "/v1/read", {"keys": [GATE]})[0]).get("rows"):
            for _ in range(int(closed[0]["value"]) % 2):
                settle(doors, counting(GATE))
        return {"repeats": repeats, "probe": new["answer"], "is_import": is_import}


def counting(key):
    return {"procedure": "jobs.run", "args": [script([("count", key)])], "id": secrets.token_hex(9)}


def settle(doors, request):
    def outcome():
        body = request | {"timeout_ms": 3000}
        answer = json.loads(ask(secrets.choice(doors()), "/v1/call", body, 4)[0])
        last[:] = [answer]
        return answer["status"] in OUTCOMES and answer

    last = []
    try:
        return {"request": request, "answer": wait_for(outcome, f"an answer to {request}")}
    except TimeoutError as error:
        raise TimeoutError(f"{last}: {error}") from None


def has_due_jobs(export, soon):
    return any(
        int(row["value"].split()[0]) < soon
        if "/call/jobs.ring" in row["key"]
        else "/due/!" in row["key"] and "jobs" in row["value"]
        for row in export["rows"]
    )


class Closed(Exception):
    pass


class Interpreter:
    def __init__(self):
        self.rows, self.timers, self.sent, self.replaced = {}, {}, Counter(), Counter()

    def under(self, prefix, is_reversed=False):
        return sorted((key for key in self.rows if key.startswith(prefix)), reverse=is_reversed)

    def add(self, key, amount):
        self.rows[key] = str(int(self.rows.get(key, 0)) + int(amount))
        return self.rows[key]

    def run(self, text, position, now_ms):
        """Gives the result, and changes nothing if the gate is closed."""
        steps, seen = steps_of(text), [position]
        if any(name == "open" and int(self.rows.get(a, 0)) % 2 for name, a, _, _ in steps):
            raise Closed
        for name, a, b, c in steps:
            if name in (*PAGES, "scan"):
                keys = self.under(a, bool(c))[: int(b) if b else None]
                seen += [*(f"{key}={self.rows[key]}" for key in keys), ";"]
                for key in keys * (name == "take"):
                    del self.rows[key]
            elif name == "insert":
                self.rows[a + position + c] = b
            elif name in ("grow", "tip"):
                seen += [self.add(a + position, b)][: name == "grow"]
            elif name == "undo":
                self.rows.pop(a + position, None)
            elif name == "has":
                seen.append(str(int(a + position in self.rows)))
            elif name in ("count", "fee"):
                self.add(a, 1)
            elif name in ("set", "arm"):
                self.replaced[steps_of(a)[0][1]] += a in self.timers
                self.timers[a] = now_ms + int(b)
            elif name == "cancel":
                self.timers.pop(a, None)
            elif name == "send":
                self.sent[a + script([("from", position)])] += 1
        return " ".join(seen)

    def after_timers(self, soon):
        """The rows once all due timers have run, with `new` for their positions.

        A timer that another sets again may run before that or not. Here it does not, and
        `replaced` has the runs that this saves.
        """
        model, numbers = copy.deepcopy(self), itertools.count()
        model.rows.pop(GATE, None)
        model.replaced.clear()
        for text in self.sent.elements():
            model.run(text, f"new{next(numbers)}", 0)
        while due := [it for it, at in model.timers.items() if at < soon]:
            text = max(due, key=lambda it: "arm" in it)
            del model.timers[text]
            model.run(text, f"new{next(numbers)}", 0)
        return model


def own_rows(export):
    return {row["key"]: row["value"] for row in export["rows"] if JOB_KEY.match(row["key"])}


def timers_of(export):
    return {row["key"].split(TIMER)[1] for row in export["rows"] if TIMER in row["key"]}


def judge_copy(export, model, firsts, soon):
    """A restored or imported cluster, in which the due timers have run."""
    after, found = model.after_timers(soon), own_rows(export)
    for key, saved in after.replaced.items():
        if 0 < int(found.get(key, 0)) - int(after.rows[key]) <= saved:
            after.rows[key] = found[key]

    def blurred(rows):
        kept = (it for it in rows.items() if not it[0].startswith((RAIDED, GATE, PROBES)))
        new = re.compile(rf"{POSITION.pattern}|new\d+")
        return Counter((k if k in model.rows else new.sub("new", k), v) for k, v in kept)

    if odd := (blurred(found) - blurred(after.rows)) + (blurred(after.rows) - blurred(found)):
        yield f"these rows differ: {odd}"
    if odd := timers_of(export) ^ after.timers.keys():
        yield f"these timers differ: {odd}"
    for repeat in export["repeats"]:
        # An imported receipt has the position of its import.
        first, start = firsts[repeat["request"]["id"]], int(export["is_import"])
        if brief(repeat["answer"])[start:] != first[start:]:
            yield f"{repeat}, but the first answer was {first}"
    if found.get(PROBES + export["probe"].get("result", "").split(" ")[0]) != "probe":
        yield f"it lacks the row of {export['probe']}"
    new = [match for key in found.keys() - model.rows.keys() if (match := POSITION.search(key))]
    if not export["is_import"] and (early := [it for it in new if int(it[1]) <= export["epoch"]]):
        yield f"it does not go on from the old positions: {early}"


def brief(answer):
    return position_of(answer), code_of(answer), answer.get("result", "")


def judge_inserts(record):
    if not record.get("jobs"):
        return
    firsts, steps, model = {}, {}, Interpreter()
    for call in record["jobs"]:
        first = firsts.setdefault(call["request"]["id"], brief(call["answer"]))
        steps.setdefault(first[0], ("call", call))
        if first != brief(call["answer"]):
            yield "inserts", f"{call}, but the first answer was {first}"
    lines = {position_of(it): it for it in record["feed"] if it.get("procedure", "")[:5] == "jobs."}
    events = [(position, *step) for position, step in steps.items()]
    events += [(position, "ring", None) for position in lines.keys() - steps.keys()]
    events += [(position_of(it["answer"]), "page", it) for it in record["job_pages"]]
    for kind in ("exports", "restores"):
        events += [((export["epoch"], 2**64), kind, export) for export in record[kind]]
    soon = record["feed"][-1]["time_ms"] + FAR_MS / 2
    for position, kind, subject in sorted(events, key=lambda it: it[0]):
        if kind == "page":
            page = subject["page"]
            keys = model.under(page["prefix"], page["reverse"])[: page["limit"]]
            rows = [{"key": key, "value": model.rows[key]} for key in keys]
            if rows != subject["answer"].get("rows", []):
                yield "inserts", f"{subject}, not {rows}"
            continue
        if kind == "restores":
            for text in judge_copy(subject, model, firsts, soon):
                yield "inserts", f"in a copy at {position[0]}, {text}"
            continue
        if kind == "exports":
            if odd := own_rows(subject).items() ^ model.rows.items():
                yield "inserts", f"in the export at {position[0]}, these rows differ: {odd}"
            if odd := timers_of(subject) ^ model.timers.keys():
                yield "keyed timers", f"in the export at {position[0]}, these differ: {odd}"
            continue
        line, before = lines.get(position, {}), dict(model.rows)
        if kind == "call":
            text, (_, code, result) = subject["request"]["args"][0], brief(subject["answer"])
        else:
            # Its result is dropped, so only a key shows the hash in its position.
            text, code, own = line["args"][0], None, "{:012}.{:07}.".format(*position)
            keys = (write["key"] for write in line["writes"] if own in write["key"])
            result = own + next(keys, "0" * 8)[-8:]
            if not line.get("timer") or line["procedure"] != "jobs.ring":
                yield "inserts", f"nobody sent {line}"
            elif model.sent[text] > 0:
                model.sent[text] -= 1
            elif model.timers.pop(text, 2**64) > line["time_ms"]:
                yield "keyed timers", f"it ran early, twice or after it was cancelled: {line}"
        name = POSITION.match(result)
        if not code and not (name and (int(name[1]), int(name[2])) == position):
            yield "inserts", f"the call at {position} took itself for {result[:40]}"
        try:
            wanted = None, model.run(text, name[0] if name else "", line.get("time_ms", 0))
        except Closed:
            wanted = "rejected", ""
        if code != wanted[0] or kind == "call" and result != wanted[1]:
            yield "inserts", f"at {position}, {code, result}, not {wanted}: {subject or line}"
        told = dict(before)
        for write in line.get("writes", []):
            if "deposit" in write:
                told[write["key"]] = str(int(told.get(write["key"], 0)) + write["deposit"])
            else:
                told[write["key"]] = write["after"]
        if odd := {it for it in told.items() if it[1] is not None} ^ model.rows.items():
            yield "inserts", f"at {position}, the feed differs in {odd}: {line}"
    if left := [*(+model.sent), *(text for text, due in model.timers.items() if due < soon)]:
        yield "keyed timers", f"these never ran: {left}"


def doctored_inserts(record):
    def edit(part, suits, change):
        items = record[part]
        at = next(at for at, item in enumerate(items) if suits(item))
        return record | {part: items[:at] + change(items[at]) + items[at + 1 :]}

    def is_ring(line):
        return line.get("procedure") == "jobs.ring"

    def has_page(call):
        return "=" in call["answer"].get("result", "")

    def hide_page(call):
        return [call | {"answer": call["answer"] | {"result": call["answer"]["result"][:29]}}]

    def is_judged(row):
        return JOB_KEY.match(row["key"]) and not row["key"].startswith((RAIDED, GATE))

    def lose_row(export):
        row = next(filter(is_judged, export["rows"]))
        return [export | {"rows": [it for it in export["rows"] if it is not row]}]

    def lose_timers(export):
        return [export | {"rows": [it for it in export["rows"] if TIMER not in it["key"]]}]

    def again(line):
        return [
            line,
            *(line | {"position": line["position"] | {"index": 2**40 + n}} for n in (0, 1)),
        ]

    def is_timer(line):
        return is_ring(line) and "from" not in line["args"][0]

    def hide_rows(read):
        return [read | {"answer": read["answer"] | {"rows": []}}]

    yield "inserts", edit("jobs", has_page, hide_page)
    yield "inserts", edit("job_pages", lambda it: "rows" in it["answer"], hide_rows)
    yield "inserts", edit("feed", is_ring, lambda it: [it | {"writes": it["writes"][1:]}])
    yield "inserts", edit("feed", is_ring, lambda it: [])
    yield "keyed timers", edit("feed", is_timer, again)
    yield "keyed timers", edit("feed", is_timer, lambda it: [it | {"time_ms": 1}])
    yield "keyed timers", edit("exports", timers_of, lose_timers)
    for part in ("exports", "restores"):
        yield "inserts", edit(part, lambda it: any(map(is_judged, it["rows"])), lose_row)
