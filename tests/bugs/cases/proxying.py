"""What the scripts about `lockstep proxy` share."""

import atexit
import http.client
import json
import subprocess

from common import BINARY, PORT

PROXY_PORT = PORT + 90


def proxy(cluster, name="proxy", port=PROXY_PORT, before=(), endpoint=None, **env):
    """Starts one, which `cluster.send` and `cluster.memory_mib` then know by that name."""
    if cluster.tls:
        env |= {"LOCKSTEP_CA": f"{cluster.dir}/certs/ca.pem", "LOCKSTEP_TOKEN": cluster.token}
    flags = ["--endpoint", endpoint or f"127.0.0.1:{PORT}", "--listen", f"127.0.0.1:{port}"]
    process = subprocess.Popen([*before, BINARY, "proxy", *flags], env=env, stdout=subprocess.PIPE)
    atexit.register(process.kill)
    assert process.stdout.readline().startswith(b"ready"), "the proxy did not start"
    cluster.ports[name], cluster.processes[name] = port, process
    return process


def connect(port=PROXY_PORT, seconds=60):
    return http.client.HTTPConnection("127.0.0.1", port, timeout=seconds)


def ask(link, method, path, body=None, headers=None):
    """Gives the response, with its JSON as `json`."""
    link.request(method, path, json.dumps(body) if isinstance(body, dict) else body, headers or {})
    reply = link.getresponse()
    text = reply.read()
    reply.json = json.loads(text) if text.startswith(b"{") else {"status": f"HTTP {reply.status}"}
    return reply


def updates(port, *prefixes, seconds=30):
    """The updates of a watch over HTTP."""
    link = connect(port, seconds)
    link.request("POST", "/v1/watch", json.dumps({"prefixes": prefixes}))
    return (json.loads(line[5:]) for line in link.getresponse() if line.startswith(b"data:"))


def fill(cluster, prefix, rows, size):
    for first in range(0, rows, 1000):
        numbers = range(first, min(rows, first + 1000))
        answer = cluster.update([{"key": f"{prefix}{it:05}", "put": "x" * size} for it in numbers])
        assert answer["status"] == "committed", answer
