"""A throw-away cluster of `lockstep up`, and the program's commands."""

import atexit
import http.client
import json
import os
import subprocess
import sys
import time
import traceback

from common import BINARY, PORT, scratch

DIR = scratch()
ENV = {**os.environ, "LOCKSTEP_ENDPOINT": f"127.0.0.1:{PORT}"}


def stop(process):
    process.terminate()
    process.wait()


def spawn(*arguments, out=subprocess.DEVNULL):
    process = subprocess.Popen([BINARY, *map(str, arguments)], env=ENV, stdout=out, stderr=out)
    atexit.register(stop, process)
    return process


def up(name, *flags, port=PORT):
    log = f"{DIR}/{name}.log"
    process = spawn("up", "--dir", f"{DIR}/{name}", "--port", port, *flags, out=open(log, "w"))
    for _ in range(600):
        if any(line.startswith("ready") for line in open(log)):
            return process
        assert process.poll() is None, open(log).read()
        time.sleep(0.1)
    raise TimeoutError("the cluster did not start")


def run(*arguments, check=True):
    done = subprocess.run(
        [BINARY, *map(str, arguments)], env=ENV, capture_output=True, text=True, timeout=150
    )
    assert not (check and done.returncode), f"{arguments}: {done.stderr}"
    return done


def rows(*flags):
    return {
        row["key"]: row["value"]
        for row in map(json.loads, run("export", *flags).stdout.split("\n")[:-1])
        if row["key"]
    }


def main(story):
    """The story gives a text if the bug showed."""
    try:
        text = story()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"REPRODUCED: {text}" if text else "not reproduced")
    sys.exit(1 if text else 0)


def send(method, path, body=None, port=None):
    """One plain HTTP request, with no token."""
    link = http.client.HTTPConnection("127.0.0.1", port or PORT, timeout=30)
    try:
        link.request(method, path, json.dumps(body) if isinstance(body, dict) else body)
        return json.loads(link.getresponse().read())
    except (OSError, ValueError, http.client.HTTPException):
        return {"status": "unreachable"}
    finally:
        link.close()


def post(route, body):
    """The answer of the HTTP API, which must be a commit."""
    link = http.client.HTTPConnection("127.0.0.1", PORT, timeout=70)
    link.request("POST", f"/v1/{route}", json.dumps({"timeout_ms": 60000, **body}))
    answer = json.load(link.getresponse())
    assert answer["status"] == "committed", answer
    return answer
