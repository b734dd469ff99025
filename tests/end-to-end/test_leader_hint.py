"""A sequencer's answers name its lane's leader, unless it is that leader."""

from typing import Any

import grpc

from cluster import TIMEOUT_S, Cluster, eventually, running
from lockstep.v1 import lockstep_pb2 as pb

SERVICE = "/lockstep.v1.Lockstep"


def hints(address: str) -> set[int | None]:
    """What a call and a pipeline say."""
    request = pb.Request(read=pb.Read(keys=[b"a"]))
    with grpc.insecure_channel(address) as channel:
        execute: Any = channel.unary_unary(f"{SERVICE}/Execute")
        pipeline: Any = channel.stream_stream(f"{SERVICE}/Pipeline")
        single = pb.Answer.FromString(execute(request.SerializeToString(), TIMEOUT_S))
        [frame] = pipeline(iter([pb.Requests(requests=[request]).SerializeToString()]), TIMEOUT_S)
    answers = [single, *pb.Answers.FromString(frame).answers]
    return {answer.leader_zone if answer.HasField("leader_zone") else None for answer in answers}


def all_name_the_leader(cluster: Cluster) -> bool:
    cluster.heal()
    lane = [cluster.nodes[f"seq-0-{zone}"] for zone in range(3)]
    leader = next(node["zone"] for node in lane if node["lane_leader"])
    return all(hints(node["address"]) == {None if node["lane_leader"] else leader} for node in lane)


def test_followers_name_the_leader_before_and_after_a_handover() -> None:
    with running("--partitions", "1", "--lanes", "1") as cluster:
        eventually(lambda: all_name_the_leader(cluster))
        cluster.stop("leader")
        eventually(lambda: all_name_the_leader(cluster))
