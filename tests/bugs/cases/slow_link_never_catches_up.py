"""The target is away while 20 MB are written. It comes back behind a link of 1 MB/s, and the
cluster is idle, so the backup should catch up in about 20 s. It never does: all three replicas send
the same 16 MB segment at once, and each gives up after 30 s. CONTROL=1 has the same link, and a
backlog of 8 MB. With CASE=writing, writes go on at half the link's rate, so the backup catches up
only if the replicas stop sending each segment three times.
"""

import contextlib
import json
import os
import socket
import threading
import time

from bucket import Bucket
from common import CONTROL, PORT
from local import ENV, main, run, send, up

TARGET, BYTES_PER_S, link = "s3://backups/shop", 1e6, threading.Lock()
free_at, carried, is_down = 0, 0, False


def carry(source, sink, is_slow):
    global free_at, carried
    try:
        while (data := source.recv(32768)) and not is_down:
            if is_slow:
                with link:
                    due = free_at = max(free_at, time.time() - 0.02) + len(data) / BYTES_PER_S
                    carried += len(data)
                time.sleep(max(0, due - time.time()))
            sink.sendall(data)
    except OSError:
        pass
    for end in (source, sink):
        with contextlib.suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


def proxy(listener):
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", PORT + 99))
        for arguments in ((near, far, True), (far, near, False)):
            threading.Thread(target=carry, args=arguments, daemon=True).start()


def catch_up_with_writes(count):
    for _ in range(60):
        for _ in range(12):
            row = send("PUT", f"/v1/keys/row{count}", os.urandom(200_000))
            assert row["status"] == "committed"
            count += 1
            time.sleep(0.4)
        found = json.loads(run("backup", "--check", TARGET, "--json").stdout)["rows"]
        if found >= count - 12:
            return print(f"caught up with {count} rows, after {carried / 1e6:.0f} MB")
    return f"the link has carried {carried / 1e6:.0f} MB, and {found} of {count} rows have arrived"


def story():
    global is_down
    bucket, listener = Bucket(PORT + 99), socket.create_server(("127.0.0.1", PORT + 98))
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    threading.Thread(target=proxy, args=[listener], daemon=True).start()
    ENV.update(bucket.env, AWS_ENDPOINT_URL=f"http://127.0.0.1:{PORT + 98}")
    up("shop")
    ENV.update(bucket.env)
    run("backup", "--to", TARGET)
    is_down, count = True, 40 if CONTROL else 100
    for number in range(count):
        assert send("PUT", f"/v1/keys/row{number}", os.urandom(200_000))["status"] == "committed"
    is_down, began = False, time.time()
    if os.environ.get("CASE") == "writing":
        return catch_up_with_writes(count)
    while time.time() < began + 150:
        time.sleep(5)
        if (
            found := json.loads(run("backup", "--check", TARGET, "--json").stdout)["rows"]
        ) == count:
            return print(f"caught up after {time.time() - began:.0f} s, and {carried / 1e6:.0f} MB")
    print(run("status", check=False).stdout.splitlines()[-1])
    return (
        f"after 150 s the link has carried {carried / 1e6:.0f} MB for a backlog of 20 MB, "
        f"and the backup has {found} of {count} rows"
    )


main(story)
