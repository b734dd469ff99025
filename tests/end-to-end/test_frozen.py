"""A client that is frozen past an id's window never pays twice, and is told nothing false.

A relay stands between the client and a real cluster, whose window is two seconds. It describes a
window of ten minutes and withholds the time, so the client takes its old time for a recent one, as
it would if its machine had been paused with all its clocks.
"""

import signal
import time
import zlib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from secrets import token_hex

import grpc
import pytest

from cluster import Cluster, Json, eventually, running
from lockstep.v1 import lockstep_pb2 as pb
from test_clients import Story, command  # noqa: F401

WINDOW_MS = 2000
SERVICE = "lockstep.v1.Lockstep"


class Sequencer:
    """Plain calls to the real cluster."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.channel = cluster, grpc.insecure_channel(cluster.endpoint)

    def call(self, method: str, request: bytes) -> bytes:
        call: grpc.UnaryUnaryMultiCallable[bytes, bytes]
        call = self.channel.unary_unary(f"/{SERVICE}/{method}")
        return call(request)

    def execute(self, request: pb.Request) -> pb.Answer:
        return pb.Answer.FromString(self.call("Execute", request.SerializeToString()))

    def time_ms(self) -> int:
        request = pb.StatusRequest(time_only=True).SerializeToString()
        return pb.NodeStatus.FromString(self.call("GetStatus", request)).log_time_ms

    def new_id(self) -> bytes:
        text = f"@t{self.time_ms():012x}{token_hex(12)}".encode()
        return b"%b%08x" % (text, zlib.crc32(text))

    def pass_the_window(self, evict: bool) -> None:
        """Waits until every id so far has expired. Large records can then push theirs out."""
        look_up = pb.Request(id=self.new_id(), look_up=pb.LookUp())
        eventually(lambda: self.execute(look_up).reason.code in ("expired", "forgotten"))

        def evicts() -> bool:
            for _ in range(50):
                self.execute(pb.Request(id=self.new_id(), read=pb.Read(keys=[b"large"])))
            return self.execute(look_up).reason.code == "forgotten"

        if evict:
            self.cluster.run("put", "large", "x" * 60_000)
            eventually(evicts)

    def coins(self, key: str) -> int:
        answer = self.execute(pb.Request(read=pb.Read(keys=[key.encode()])))
        assert answer.status == pb.STATUS_COMMITTED
        return sum(int(row.value) for row in answer.rows)


@pytest.fixture(scope="module")
def real() -> Iterator[Sequencer]:
    settings = {"request_ttl_s": WINDOW_MS // 1000, "memory_mb": 512}
    with running("--partitions", "1", "--lanes", "1", settings=settings) as cluster:
        yield Sequencer(cluster)


@contextmanager
def relayed(real: Sequencer, freeze_after_first_copy: bool, evict: bool) -> Iterator[str]:
    """Gives the relay's address. It can lose the first copy's answer while the window passes."""
    is_due = freeze_after_first_copy

    def describe(request: bytes, context: object) -> bytes:
        cluster = pb.Cluster.FromString(real.call("Describe", request))
        cluster.request_ttl_s = 600
        del cluster.nodes[:]
        cluster.nodes.append(pb.Node(name="seq-0-0", address=address, lane=0))
        return cluster.SerializeToString()

    def execute(request: pb.Request) -> pb.Answer:
        nonlocal is_due
        answer = real.execute(request)
        if is_due and answer.status == pb.STATUS_COMMITTED:
            is_due = False
            real.pass_the_window(evict)
            return pb.Answer(sequence=request.sequence, reason=pb.Reason(code="no_answer"))
        return answer

    def pipeline(frames: Iterator[bytes], context: grpc.ServicerContext) -> Iterator[bytes]:
        context.send_initial_metadata(())
        for frame in frames:
            answers = map(execute, pb.Requests.FromString(frame).requests)
            yield pb.Answers(answers=answers).SerializeToString()

    unary = grpc.unary_unary_rpc_method_handler
    calls: dict[str, grpc.RpcMethodHandler[bytes, bytes]] = {
        "Describe": unary(describe),
        "GetStatus": unary(lambda *_: pb.NodeStatus(serving=True).SerializeToString()),
        "Execute": unary(lambda it, _: execute(pb.Request.FromString(it)).SerializeToString()),
        "Pipeline": grpc.stream_stream_rpc_method_handler(pipeline),
    }
    handler = grpc.method_handlers_generic_handler(SERVICE, calls)
    server = grpc.server(ThreadPoolExecutor(4), [handler])
    address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
    server.start()
    try:
        yield address
    finally:
        server.stop(None)


def pay(story: Story, key: str) -> Json:
    """With an empty id, the client makes one that its caller does not see."""
    request = {"op": "update", "id": "", "mutations": [["add", key, 1]], "timeout_ms": 200_000}
    return story.ask([request])[0]


@pytest.mark.parametrize(
    ("has_sent", "evict", "expected"),
    [
        (False, False, ("committed", None, 1)),
        (True, False, ("committed", None, 1)),
        # The cluster can no longer tell these two apart, so only unknown is true of both.
        (False, True, ("unknown", "forgotten", 0)),
        (True, True, ("unknown", "forgotten", 1)),
    ],
    ids=["before sending", "after sending", "before sending, evicted", "after sending, evicted"],
)
def test_a_freeze_that_no_clock_shows(
    has_sent: bool,
    evict: bool,
    expected: tuple[str, str | None, int],
    real: Sequencer,
    command: list[str],  # noqa: F811
) -> None:
    story, key = Story(real.cluster, command), token_hex(8)
    with relayed(real, has_sent, evict) as address:
        story.connect(address, {})
        if not has_sent:
            real.pass_the_window(evict)
        answer = pay(story, key)
        story.close()
    assert (answer["status"], answer.get("code"), real.coins(key)) == expected, answer


def test_a_freeze_that_a_clock_shows_costs_nothing(
    real: Sequencer,
    command: list[str],  # noqa: F811
) -> None:
    story, key = Story(real.cluster, command), token_hex(8)
    assert story.client and pay(story, key)["status"] == "committed"
    story.client.send_signal(signal.SIGSTOP)
    try:
        time.sleep(WINDOW_MS / 1000)
        real.pass_the_window(evict=True)
    finally:
        story.client.send_signal(signal.SIGCONT)
    assert (pay(story, key)["status"], real.coins(key)) == ("committed", 2)
    story.close()
