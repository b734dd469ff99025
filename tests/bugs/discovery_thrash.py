"""Calls without keys that take turns among ten modules freeze a partition.

This is module_thrash.py with calls that declare nothing, so that it is reconnaissance which has to compile the
modules. The control is the same burst among four of them, which fit in the cache. Default settings.
"""
from traffic import *
from rawh2 import *

CALLS, MODULES = 3000, 10
section = lambda kind, data: bytes([kind]) + varint(len(data)) + data
cluster = Cluster(secure=True)
wallets = tags_on(0, 1, 500)
for number in range(MODULES):
    # `run` returns at once. The other function is never called, and only takes time to compile.
    bodies = [b"\0\x41" + bytes([number]) + b"\x1a\x41\0\x0b", b"\0" + b"\x20\0\x67\x21\0" * 200_000 + b"\x41\0\x0b"]
    code = (b"\0asm\1\0\0\0" + section(1, b"\1\x60\1\x7f\1\x7f") + section(3, b"\2\0\0") + section(7, b"\1\3run\0\0")
            + section(10, b"\2" + b"".join(varint(len(body)) + body for body in bodies)))
    assert word(cluster.send("PUT", f"/v1/modules/m{number}", code)) == "committed"


def checkout_after_burst(name, modules):
    link = Link(cluster, "seq-0-0", cluster.grant(name, "application", [f"m{number}.run" for number in range(modules)]))
    checkout = Stream(cluster, 100, payments(wallets, wallets), nodes=cluster.sequencers[1:2])
    time.sleep(1)
    call = lambda number: field(1, field(7, field(1, f"m{number % modules}.run".encode())))
    began = time.time()
    link.write(link.open("/lockstep.v1.Lockstep/Pipeline"), grpc_frame(b"".join(map(call, range(CALLS)))), END_STREAM)
    time.sleep(8)
    result = checkout.stop().between(began)
    while cluster.pay("ann") != "committed" and time.time() < began + 80:
        time.sleep(0.2)
    print(f"{modules} modules: checkout {result}\n  a payment {time.time() - began:.0f} s after the burst: {cluster.pay('ann')}")
    return result

control = checkout_after_burst("few", 4)
assert control.failed < 0.02, "checkout failed in the control"
attacked = checkout_after_burst("many", MODULES)
conclude(attacked.failed > 0.1, f"{attacked.failed:.0%} of checkout failed, against {control.failed:.0%} in the control")
