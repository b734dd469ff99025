"""Overloads one partition after another with costly calls, so that the cluster moves its slots."""

import json
import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from calls import ask

CALLERS = 96


class Overload:
    """`period_s` is how long the same tags stay busy."""

    def __init__(self, run, period_s):
        self.run, self.cluster, self.period_s = run, run.cluster, period_s
        self.tags, self.moves, self.answers = [], [], Counter()
        self.chosen, self.lock = float("-inf"), threading.Lock()
        self.told = time.monotonic()

    def steps(self):
        return [self.follow] + [self.call] * CALLERS

    def call(self, rng):
        if tags := self.tags:
            key = f"{{{rng.choice(tags)}}}/calls"
            request = {
                "procedure": "alarm.toil",
                "args": [key],
                "writes": [key],
                "timeout_ms": 2000,
            }
            answer = json.loads(ask(rng.choice(self.run.client.sequencers), "/v1/call", request)[0])
            self.count(answer.get("reason", {}).get("code", answer["status"]))

    def count(self, *words):
        with self.lock:
            self.answers.update(words)

    def choose_tags(self, rng):
        """A replica serves a read of bounded age only from its own partition."""
        name, address = rng.choice(list(self.cluster.addresses("rep").items()))

        def is_there(tag):
            read = {"keys": [f"{{{tag}}}/calls"], "max_age_ms": 5000, "timeout_ms": 300}
            return json.loads(ask(address, "/v1/read", read, 0.5)[0])["status"] == "committed"

        tags = [f"busy{number}" for number in random.sample(range(10**6), 600)]
        with ThreadPoolExecutor(8) as pool:
            found = [
                tag for tag, there in zip(tags, pool.map(is_there, tags), strict=True) if there
            ]
        if len(found) >= 50:
            self.tags, self.chosen, self.moves = found, time.monotonic(), []
            self.run.note("overload", name[:-2])

    def follow(self, rng):
        """Notes the moves that the cluster begins by itself."""
        if time.monotonic() > self.chosen + self.period_s:
            self.choose_tags(rng)
        for address in self.run.client.sequencers:
            status = json.loads(ask(address, "/v1/status", patience=0.3)[0])
            self.count(*(note[-60:] for note in status.get("notes", []) if "keeps its" in note))
            if any(note.startswith("rebalancing") for note in status.get("notes", [])):
                for move in {(it["source"], it["target"]) for it in status["moves"]}:
                    if move not in self.moves:
                        self.moves.append(move)
                        self.run.note("moved back" if move[::-1] in self.moves else "relief", *move)
        for name, address in self.cluster.addresses("rep").items():
            if not json.loads(ask(address, "/v1/status", patience=0.3)[0]).get("serving", True):
                self.count(f"{name} is not serving")
        if time.monotonic() > self.told + 10:
            with self.lock:
                answers, self.answers, self.told = self.answers, Counter(), time.monotonic()
            self.run.note("costly calls", dict(answers))
        time.sleep(0.1)
