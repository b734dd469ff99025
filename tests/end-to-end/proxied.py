"""Runs a `conform` program behind a proxy, which alone has the credentials.

proxied.py COMMAND... ENDPOINTS
"""

import json
import os
import subprocess
import sys
from collections.abc import Iterator, Mapping
from contextlib import contextmanager

from cluster import LOCKSTEP, TIMEOUT_S


class NotReady(Exception):
    pass


@contextmanager
def proxy(env: Mapping[str, str], *flags: str) -> Iterator[tuple["subprocess.Popen[str]", str]]:
    """Gives the process and its address."""
    listen = [] if "--listen" in flags else ["--listen", "127.0.0.1:0"]
    command, pipe = [str(LOCKSTEP), "proxy", *listen, *flags], subprocess.PIPE
    with subprocess.Popen(command, env=env, stdout=pipe, stderr=pipe, text=True) as process:
        try:
            assert process.stdout and process.stderr
            if not (line := process.stdout.readline()).startswith("ready"):
                raise NotReady(process.stderr.read().strip())
            yield process, line.split()[1]
        finally:
            process.terminate()
            process.wait(TIMEOUT_S)


def behind_proxy(command: list[str]) -> list[str]:
    return [sys.executable, __file__, *command]


def main() -> int:
    *command, endpoints = sys.argv[1:]
    bare = {name: value for name, value in os.environ.items() if "LOCKSTEP" not in name}
    try:
        with proxy(os.environ, "--endpoint", endpoints) as (_, address):
            return subprocess.call([*command, address], env=bare)
    except NotReady as error:
        print(json.dumps({"error": str(error)}))
        return 0


if __name__ == "__main__":
    sys.exit(main())
