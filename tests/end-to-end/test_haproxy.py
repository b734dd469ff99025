"""With the defaults of both programs, a rolling restart behind HAProxy fails no request."""

import json
import os
import socket
import subprocess
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection
from pathlib import Path

from cluster import TIMEOUT_S, eventually, is_free, running

# It may not repeat a request, nor choose another server.
CONFIG = """
global
    stats socket unix@./stats
defaults
    mode http
    retries 0
    timeout connect 10s
    timeout client 60s
    timeout server 60s
listen lockstep
    bind 127.0.0.1:{port}
    balance roundrobin
    option httpchk GET /readyz
"""
# The columns of `show servers state`: the seconds since the last change, and the count of checks.
AGE, HEALTH = 9, 12
PAY = json.dumps({"mutations": [{"key": "paid", "add": 1}]})


def test_a_rolling_restart_fails_no_request(tmp_path: Path) -> None:
    with running("--partitions", "1", "--lanes", "1") as cluster:
        port, done = next(cluster.spare_ports), threading.Event()
        sequencers = {name: it["address"] for name, it in cluster.nodes.items() if "lane" in it}
        servers = "".join(f"    server {name} {at} check\n" for name, at in sequencers.items())
        (tmp_path / "config").write_text(CONFIG.format(port=port) + servers)

        def pay() -> Counter[int]:
            statuses: Counter[int] = Counter()
            with closing(HTTPConnection("127.0.0.1", port, timeout=TIMEOUT_S)) as link:
                while not done.wait(0.005):
                    link.request("POST", "/v1/update", PAY, {"host": "lockstep.default.svc"})
                    with link.getresponse() as reply:
                        statuses[reply.status] += bool(reply.read())
            return statuses

        def has_passed_checks() -> bool:
            """A server that has just started is UP before its checks say so."""
            with socket.socket(socket.AF_UNIX) as stats:
                stats.connect(f"/proc/{haproxy.pid}/cwd/stats")
                stats.sendall(b"show servers state\n")
                rows = [line.split() for line in stats.makefile() if " seq-" in line]
            return [row[HEALTH] for row in rows] == ["4"] * 3 and min(int(r[AGE]) for r in rows) > 3

        env = {"PATH": f"{os.environ['PATH']}:/usr/sbin"}
        with (
            subprocess.Popen(["haproxy", "-db", "-f", "config"], cwd=tmp_path, env=env) as haproxy,
            ThreadPoolExecutor() as pool,
        ):
            try:
                eventually(lambda: not is_free(port) and (tmp_path / "stats").exists())
                payers = [pool.submit(pay) for _ in range(4)]
                for name in sequencers:
                    eventually(has_passed_checks)
                    cluster.stop(name)
                    cluster.heal()
                done.set()
                statuses = sum((it.result() for it in payers), Counter[int]())
            finally:
                done.set()
                haproxy.terminate()
        print(statuses)
        assert statuses == {200: int(cluster.run("get", "paid"))}
