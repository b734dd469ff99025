"""Confirmed writes under chosen ids, and a check that each took effect exactly once."""

import threading
import time

from hosts import ask


class Ledger:
    def __init__(self, cluster, keys=40):
        self.c, self.keys, self.n = cluster, [f"{{k{i}}}/n" for i in range(keys)], 0

    def send(self, path, body, seconds=30):
        end, answer = time.time() + seconds, {}
        while time.time() < end:
            for name in [
                n for n in list(self.c.processes) if n.startswith("seq") and self.c.runs(n)
            ]:
                answer = ask(self.c.ports[name], path, body | {"timeout_ms": 1500}, patience=2)
                if answer.get("status") == "committed":
                    return answer
            time.sleep(0.1)
        return answer

    def pay(self, times=3, seconds=30):
        """Adds one to every key. False if the cluster does not confirm it."""
        for _ in range(times):
            body = {
                "id": f"{{k{self.n % len(self.keys)}}}pay-{self.n}",
                "mutations": [{"key": k, "add": 1} for k in self.keys],
                "checks": [{"key": k, "at_least": 0} for k in self.keys if self.n],
            }
            self.last = self.send("/v1/update", body, seconds)
            if self.last.get("status") != "committed":
                return False
            self.n += 1
        return True

    def is_right(self):
        body = {
            "checks": [{"key": k, c: self.n} for k in self.keys for c in ("at_least", "at_most")],
            "mutations": [{"key": "{z}/z", "add": 1}],
        }
        self.last = self.send("/v1/update", body)
        return self.last.get("status") == "committed"

    def begin(self):
        self.on = True

        def loop():
            while self.on:
                self.pay(1, 2)
                time.sleep(0.01)

        self.thread = threading.Thread(target=loop, daemon=True)
        self.thread.start()

    def end(self):
        self.on = False
        self.thread.join()
