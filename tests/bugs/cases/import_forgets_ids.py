"""After a move by export and import, a repeat of a request that has run pays again.

A caller over plain HTTP adds 100 coins under an id. The rows are exported, and imported into a
new cluster at the same address. The caller then repeats the request, as after a lost answer.
CASE=dated, the default, uses a dated id within its window, and a whole export.
CASE=prefix uses a chosen id and `export --prefix`, and CASE=position a chosen id and a whole
export, where the repeat pays nothing but gets another position.
CASE=rows uses a chosen id and `export --rows-only`.
With CONTROL=1 the data moves by backup and restore instead.
"""

import http.client
import os
import secrets
import time
import zlib

from common import CONTROL, PORT, until
from local import DIR, main, rows, run, send, stop, up

CASE, SHAPE = os.environ.get("CASE", "dated"), ("--partitions", 1, "--memory-mb", 512)
FLAGS = {"prefix": ["--prefix", "{ann}/"], "rows": ["--rows-only"]}


def dated_id():
    link = http.client.HTTPConnection("127.0.0.1", PORT, timeout=10)
    link.request("GET", "/readyz")
    date = int(link.getresponse().getheader("lockstep-log-time-ms"))
    text = f"{{ann}}@t{date:012x}{secrets.token_hex(12)}"
    return f"{text}{zlib.crc32(text.encode()):08x}"


def story():
    old = up("old", *SHAPE)
    time.sleep(2)
    name = dated_id() if CASE == "dated" else "{ann}order-17"
    request = {"id": name, "mutations": [{"key": "{ann}/coins", "add": 100}]}
    first = send("POST", "/v1/update", request)
    assert first["status"] == "committed", first
    if CONTROL:
        run("backup", "--to", f"{DIR}/vault")
        stop(old)
        run("restore", "--from", f"{DIR}/vault", "--dir", f"{DIR}/new")
        up("new")
    else:
        with open(f"{DIR}/rows.jsonl", "w") as file:
            file.write(run("export", *FLAGS.get(CASE, [])).stdout)
        stop(old)
        up("new", *SHAPE)
        run("import", f"{DIR}/rows.jsonl")

    def repeat():
        answer = send("POST", "/v1/update", request)
        return not answer.get("reason", {}).get("retryable") and answer

    again, coins = until(repeat, 30), rows()["{ann}/coins"]
    if coins != "100":
        return f"one id has paid twice: Ann has {coins}, after {first} and {again}"
    if CASE == "position" and again["position"] != first["position"]:
        return f"the id had {first['position']}, and now has {again['position']}"


main(story)
