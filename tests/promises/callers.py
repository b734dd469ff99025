"""Payments through a client's `conform` program, which makes their ids and repeats them itself."""

import json
import secrets
import shlex
import signal
import subprocess
import time

from calls import WALLETS

AT_ONCE = 6


class Caller:
    """Each payment writes a key of its own, by which resizes.py finds it in the feed."""

    def __init__(self, run, command, endpoints):
        self.run, self.command = run, command
        self.process = subprocess.Popen(
            [*shlex.split(command), endpoints], stdin=-1, stdout=-1, text=True
        )
        run.cluster.commands.append(self.process)
        if greeting := json.loads(self.process.stdout.readline()):
            raise RuntimeError(f"{command}: {greeting}")

    def step(self, rng):
        payments = [self.draw(rng) for _ in range(AT_ONCE)]
        sent = time.monotonic()
        print(json.dumps(payments), file=self.process.stdin, flush=True)
        if rng.random() < 0.004:
            time.sleep(rng.uniform(0, 0.01))
            self.process.send_signal(signal.SIGSTOP)
            self.run.stopping.wait(rng.uniform(0, min(25, 1.5 * self.run.options.ttl)))
            self.process.send_signal(signal.SIGCONT)
        answers = json.loads(self.process.stdout.readline())
        for payment, told in zip(payments, answers, strict=True):
            mutations = [{"key": key, op: amount} for op, key, amount in payment["mutations"]]
            answer = {"status": told["status"]}
            # Go's program gives zeros where there is no position.
            if any(told.get("position") or []):
                answer["position"] = dict(zip(("epoch", "index"), told["position"], strict=True))
            elif told["status"] == "saved":
                self.run.record["saved"].append(mutations[0]["key"])
                answer["status"] = "unknown"
            else:
                answer["reason"] = {
                    "code": "client: " + told["code"],
                    "retryable": told["retryable"],
                }
            attempt = {"request": {"mutations": mutations}, "answer": answer, "door": self.command}
            attempt |= {"sent": sent, "got": time.monotonic(), "look_up": False, "log_time": 0}
            self.run.client.attempts.append(attempt)

    def draw(self, rng):
        own = f"{{n{rng.randrange(WALLETS)}}}/{secrets.token_hex(12)}"
        mutations = [["add", own, 1], ["deposit", f"{{f{rng.randrange(24)}}}/sum", 1]]
        timeout_ms, saved_only = rng.choice([30, 1000, 10_000, 40_000]), rng.random() < 0.2
        return {"op": "update", "mutations": mutations, "timeout_ms": timeout_ms} | (
            {"saved_only": True} if saved_only else {}
        )


def judge_saved(record):
    written = {write["key"] for line in record["feed"] for write in line["writes"]}
    for key in set(record["saved"]) - written:
        yield "saved", f"a client's payment never ran: {key}"
