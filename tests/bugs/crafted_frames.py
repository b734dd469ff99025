"""A read-only token takes a sequencer past its memory budget, with single bytes between frames that mean nothing.

A pipeline whose answers are not read stops reading. HTTP/2 then keeps its frames, each as a slice of the buffer into which it was
read. With 8 KB of another frame between any two, each byte keeps a buffer alive. The control sends the same bytes with nothing between.
"""
from traffic import *
from rawh2 import *

BUDGET, LINKS, FRAMES, UNKNOWN = 512, 24, 3500, 0xEE
cluster = Tuned({"memory_mb": BUDGET}, secure=True)
dashboard = cluster.grant("dashboard", "read-only")


def hoard(node, filler):
    links = []
    for _ in range(LINKS):
        # A node closes a connection that shows no token for 10 s, so each connects only when its turn comes.
        link = Link(cluster, node, dashboard, window=0)
        links.append(link)
        stream = link.open("/lockstep.v1.Lockstep/Pipeline")
        link.write(stream, grpc_frame(field(1, b"") * 30_000))
        time.sleep(0.1)
        for _ in range(FRAMES):
            link.frame(DATA, 0, stream, b"\0")
            link.frame(UNKNOWN, 0, 0, bytes(filler))
        link.ping()
    return cluster.memory_mib(node, "VmHWM")


control = hoard("seq-0-1", 0)
assert control < BUDGET, "the control did not behave"
peak = hoard("seq-0-2", 8000)
conclude(peak > BUDGET, f"a sequencer with a budget of {BUDGET} MiB peaked at {peak} MiB, against {control} in the control")
