"""Three lanes of one partition each, whose links to each other can be cut."""

from common import harness

# isort: split
import stalls


def lane_of(name):
    return int(name.split("-")[1])


def between_lanes(a, b):
    return a[0] == b[0] == "s" and lane_of(a) != lane_of(b)


def three_lanes():
    """Gives the cluster, and its lanes from the epoch leader's on."""
    cluster = stalls.Faulty({"memory_mb": 512}, proxied=between_lanes, partitions=3, lanes=3)
    first = lane_of(cluster.leader("epoch_leader", cluster.sequencers))
    return cluster, [(first + step) % 3 for step in range(3)]


def player_on(partition, stem):
    return f"{{{harness.tag_on(partition, 3, stem)}}}/"
