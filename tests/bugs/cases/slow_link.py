"""A slow link from or to some ports, in a network namespace of the script's own. It needs root."""

import os
import subprocess
import sys


def run(line):
    subprocess.run(line.split(), check=True)


def enter_namespace():
    if not os.environ.get("IN_NAMESPACE"):
        os.environ["IN_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    run("ip link set lo up mtu 1500")


def limit(ports, kbit_per_s, end="sport"):
    run("tc qdisc add dev lo root handle 1: htb")
    run(f"tc class add dev lo parent 1: classid 1:1 htb rate {kbit_per_s}kbit")
    for port in ports:
        sent = f"match ip {end} {port} 0xffff"
        run(f"tc filter add dev lo parent 1: protocol ip u32 {sent} flowid 1:1")
