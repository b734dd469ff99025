"""If both holders of a lane's last entry have a damaged tail, the lane stays down, and nobody says why.

Two sequencers acknowledge payments while the third is down. The power fails, and the last payment is
blank in both of their logs. All three return. No note or log names the damage. With CONTROL=1 only
one log is damaged.
"""

from pathlib import Path

from common import CONTROL, Cluster, conclude, until, word

cluster = Cluster(settings="checkpoint_interval_s = 600")
first, away, last = cluster.sequencers
cluster.kill(away)
for tag in ["ann"] * 30 + ["last-payer"]:
    assert until(lambda tag=tag: cluster.pay(tag) == "committed", 20)
cluster.kill(first, last, *cluster.replicas)
cluster.forget_notes(*cluster.sequencers)
for name in [first, last][CONTROL:]:
    segments = Path(f"{cluster.dir}/{name}/data").glob("[0-9]*")
    [path] = [it for it in segments if b"last-payer" in it.read_bytes()]
    path.write_bytes(path.read_bytes().replace(b"last-payer", bytes(10)))
cluster.start(*cluster.sequencers, *cluster.replicas)


def reads():
    body = {"keys": ["{last-payer}/coins"], "timeout_ms": 1000}
    answer = cluster.send("POST", "/v1/read", body)
    return word(answer) == "committed" and answer


serves = until(reads, 20)
notes = [cluster.notes(name) for name in cluster.sequencers]
said = str(notes) + "".join(map(cluster.log, cluster.sequencers))
is_named = "corrupt" in said or "damage" in said
conclude(not serves and not is_named, f"it serves: {serves}; damage is named: {is_named}. {notes}")
