"""Exits with 0 if a node has a role, such as `epoch_leader`, or once it is `ready`."""

import argparse
import json
import sys
import time
import urllib.request
from contextlib import suppress

PATIENCE_S = 600


def get(api: str, path: str) -> bytes:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(f"http://{api}{path}", timeout=1) as answer:
        return bytes(answer.read())


def becomes_ready(api: str) -> bool:
    end = time.monotonic() + PATIENCE_S
    while time.monotonic() < end:
        with suppress(OSError):
            get(api, "/readyz")
            return True
        time.sleep(0.25)
    return False


def main() -> None:
    flags = argparse.ArgumentParser(description=__doc__)
    flags.add_argument("api")
    flags.add_argument("what", choices=["ready", "epoch_leader", "lane_leader"])
    args = flags.parse_args()
    if args.what == "ready":
        sys.exit(not becomes_ready(args.api))
    sys.exit(not json.loads(get(args.api, "/v1/status"))[args.what])


if __name__ == "__main__":
    main()
