"""Calls over HTTP and their answers, for resizes.py and its parts."""

import contextlib
import http.client
import json
import time

PATIENCE_S = 90
WALLETS = 300
OUTCOMES = ("committed", "aborted")


def ask(address, path, body=None, patience=6):
    """Gives the answer's text and its log time."""
    with contextlib.closing(http.client.HTTPConnection(address, timeout=patience)) as link:
        try:
            link.request("POST" if body else "GET", path, body and json.dumps(body))
            reply = link.getresponse()
            return reply.read().decode(), int(reply.getheader("lockstep-log-time-ms") or 0)
        except (OSError, http.client.HTTPException):
            return '{"status": "unknown"}', 0


def wait_for(condition, what):
    end = time.monotonic() + PATIENCE_S
    while not (value := condition()):
        if time.monotonic() > end:
            raise TimeoutError(f"waited {PATIENCE_S} s for {what}")
        time.sleep(0.2)
    return value


def code_of(answer):
    return answer.get("reason", {}).get("code")


def position_of(answer):
    return answer["position"]["epoch"], answer["position"]["index"]


def outcome_of(attempt):
    answer = attempt["answer"].get("found") if attempt["look_up"] else attempt["answer"]
    if answer and answer["status"] in OUTCOMES:
        return position_of(answer), code_of(answer), answer.get("result", "")
    return None
