"""A reader of the feed over HTTP, beside `hosts`."""

import http.client
import json
import shutil
import signal
import time
import urllib.parse

from common import until
from hosts import ask


def page(port, cursor="", patience=20, **filter):
    """Gives the HTTP status and the body."""
    link = http.client.HTTPConnection("127.0.0.1", port, timeout=patience)
    try:
        link.request("GET", "/v1/changes?" + urllib.parse.urlencode({"from": cursor, **filter}))
        reply = link.getresponse()
        return reply.status, json.loads(reply.read())
    except (OSError, http.client.HTTPException, ValueError) as error:
        return 0, {"error": repr(error)}
    finally:
        link.close()


def place(it):
    """Of a cursor, an answer or a transaction."""
    if isinstance(it, str):
        return tuple(map(int, it.split("@")[0].split(".")))
    return it["position"]["epoch"], it["position"]["index"]


def now(port):
    assert (found := until(lambda: page(port)[1].get("cursor"), 20))
    return found


def follow(port, cursor, through, seconds=30, **filter):
    """Reads past a position, and asks again after passing errors. Gives the transactions, the
    cursor, and the last error if it did not get there."""
    fed, end, error = [], time.time() + seconds, None
    while place(cursor) <= through:
        if time.time() > end:
            return fed, cursor, error or (200, "the cursor stands still")
        status, body = page(port, cursor, **filter)
        if status == 200:
            fed, cursor, error = fed + body["transactions"], body["cursor"], None
        elif status in (400, 410, 412):
            return fed, cursor, (status, body)
        else:
            error = (status, body)
            time.sleep(0.2)
    return fed, cursor, None


def put(port, key, value, **more):
    answer = ask(
        port, "/v1/update", {"mutations": [{"key": key, "put": value}], **more}, patience=30
    )
    assert answer["status"] == "committed", answer
    return place(answer)


def reboot(c, names, meanwhile=lambda: None):
    c.kill(*names, how=signal.SIGTERM)
    c.forget_notes(*names)
    meanwhile()
    c.start(*names)
    assert c.ready(*names)


def snapshot(c, names):
    for name in names:
        shutil.copytree(c.homes[name], c.homes[name] + ".copy")


def roll_back(c, names):
    for name in names:
        shutil.rmtree(c.homes[name])
        shutil.copytree(c.homes[name] + ".copy", c.homes[name])
