"""A repeat that is refused unread at every try, for an id's whole life, runs again.

A write's answer is lost, and its caller asks again every second or so. Each time, other uploads with the same
token have taken its share of the API's memory, so the sequencer does not decode the repeat.
`request_ttl_s` is 10 to keep this short: by default it must go on for over 10 minutes.
"""
import socket
from disk_mishaps import *

cluster = Tuned({"request_ttl_s": 10, "memory_mb": 512})
pay_times(cluster, "bob", 3)
body = {"id": "{ann}order-1", "mutations": [{"key": "{ann}/coins", "add": 1}]
        + [{"key": f"{{ann}}/page-{number}", "put": "p" * 50_000} for number in range(4)]}
first = cluster.send("POST", "/v1/update", body)
require(first["status"] == "committed", f"the write got {first}")


def begin_upload(size):
    link = socket.create_connection(("127.0.0.1", PORT))
    link.sendall(f"POST /v1/update HTTP/1.1\r\nhost: 127.0.0.1\r\ncontent-length: {size}\r\n\r\n".encode())
    return link


answers, end = Counter(), time.time() + 36
while time.time() < end:
    uploads = [begin_upload(size) for size in [8 << 20] * 30 + [1 << 20] * 20 + [150_000] * 20]
    time.sleep(1)
    answers[word(cluster.send("POST", "/v1/update", body))] += 1
    for link in uploads:
        link.close()
    time.sleep(0.2)
require("committed" not in answers, f"the uploads left room for a repeat: {answers}")

for _ in range(50):
    if (again := cluster.send("POST", "/v1/update", body))["status"] == "committed":
        break
    time.sleep(0.2)
require(again["status"] == "committed", f"the last repeat got {again}")
found = coins(cluster, "ann")
require(found is not None, "no read committed")
conclude(found != 1, f"after {dict(answers)}, there are {found} writes under one id")
