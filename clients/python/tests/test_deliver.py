"""Stories that a real cluster cannot be made to tell on cue. ../../cases.json has the rest."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from typing import Any

import grpc
import pytest

import lockstep
from lockstep.v1 import lockstep_pb2 as pb

COMMIT = pb.Answer(status=pb.STATUS_COMMITTED)
SAVED = pb.Answer(status=pb.STATUS_SAVED)
NO_LEADER = pb.Answer(status=pb.STATUS_REFUSED, reason=pb.Reason(code="no_leader", retryable=True))
HOT_KEY = pb.Answer(status=pb.STATUS_REFUSED, reason=pb.Reason(code="hot_key", retryable=True))
SILENCE, CRASH = "silence", "crash"
CLAIM = lockstep.Call("shop.claim", writes=["{bob}/coins", "{drop}"])

STORIES = {
    "a hedge rescues a silent copy": ([SILENCE, COMMIT], lockstep.Committed),
    "a passing refusal is retried": ([NO_LEADER, CRASH, COMMIT], lockstep.Committed),
    "overload is not retried": ([HOT_KEY] * 3, lockstep.Refused),
    "a refused hedge leaves a silent copy unsure": ([SILENCE] + [HOT_KEY] * 2, lockstep.Unknown),
    "a refusal does not undo a lost connection": ([CRASH] + [HOT_KEY] * 3, lockstep.Unknown),
    "a refusal does not undo a save": ([SAVED] + [HOT_KEY] * 3, lockstep.Saved),
}


@asynccontextmanager
async def scripted(
    answers: list[pb.Answer | str],
    ids: list[bytes],
    request_ttl_s: int = 600,
    dates: list[int] | None = None,
    described_ms: int = 10,
    status_ms: int = 0,
    serving: bool = True,
    tell_time: Callable[[], Awaitable[int]] | None = None,
) -> AsyncIterator[lockstep.Client]:
    """A client of three sequencers, which give the nth copy to reach any of them the nth answer."""
    script = iter(answers)

    async def execute(request: bytes, context: Any) -> bytes:
        ids.append(pb.Request.FromString(request).id)
        if dates is not None:
            dates.append(pb.Request.FromString(request).sent_after_ms)
        answer = next(script, COMMIT)
        if isinstance(answer, pb.Answer):
            return answer.SerializeToString()
        if answer == SILENCE:
            await asyncio.Event().wait()
        raise await context.abort(grpc.StatusCode.UNAVAILABLE, "gone")

    async def describe(request: bytes, context: Any) -> bytes:
        cluster = pb.Cluster(nodes=nodes, request_ttl_s=request_ttl_s, log_time_ms=described_ms)
        return cluster.SerializeToString()

    async def status(request: bytes, context: Any) -> bytes:
        if tell_time and pb.StatusRequest.FromString(request).time_only:
            return pb.NodeStatus(serving=True, log_time_ms=await tell_time()).SerializeToString()
        if status_ms:
            await asyncio.sleep(0.2)
        return pb.NodeStatus(serving=serving, log_time_ms=status_ms).SerializeToString()

    calls = {"Execute": execute, "Describe": describe, "GetStatus": status}
    handlers: dict[str, grpc.RpcMethodHandler[bytes, bytes]] = {
        name: grpc.unary_unary_rpc_method_handler(call) for name, call in calls.items()
    }
    server = grpc.aio.server(
        handlers=[grpc.method_handlers_generic_handler("lockstep.v1.Lockstep", handlers)]
    )
    ports = [server.add_insecure_port("127.0.0.1:0") for _ in range(3)]
    nodes = [
        pb.Node(name=f"seq-0-{z}", address=f"127.0.0.1:{port}", lane=0, zone=z)
        for z, port in enumerate(ports)
    ]
    await server.start()
    try:
        async with await lockstep.connect(nodes[0].address) as client:
            yield client
    finally:
        await server.stop(None)


@pytest.mark.parametrize(("answers", "expected"), STORIES.values(), ids=STORIES.keys())
def test_the_answer_is_the_most_that_all_copies_allow(
    answers: list[pb.Answer | str], expected: type
) -> None:
    async def story() -> object:
        async with scripted(answers, ids) as client:
            try:
                return await client.execute(CLAIM, timeout=3)
            except lockstep.Error as error:
                return error

    ids: list[bytes] = []
    assert type(asyncio.run(story())) is expected
    assert len(set(ids)) == 1 and ids[0].startswith(b"{bob}")


def test_overload_is_reported_with_the_clusters_advice() -> None:
    reason = pb.Reason(code="overloaded", message="not now", retryable=True, retry_after_ms=250)

    async def story() -> None:
        async with scripted([pb.Answer(status=pb.STATUS_REFUSED, reason=reason)] * 3, []) as client:
            await client.execute(CLAIM)

    with pytest.raises(lockstep.Refused, match=r"not now \(retry in 250 ms\)") as refusal:
        asyncio.run(story())
    assert refusal.value.retry_after == 0.25


def too_old(log_time_ms: int) -> pb.Answer:
    reason = pb.Reason(code="too_old")
    return pb.Answer(status=pb.STATUS_REFUSED, reason=reason, log_time_ms=log_time_ms)


def test_no_date_is_over_the_ttl_after_that_of_a_copy_that_may_have_run() -> None:
    async def story() -> None:
        answers: list[pb.Answer | str] = [too_old(20), CRASH, too_old(900_000), NO_LEADER]
        async with scripted(answers, [], dates=dates) as client:
            await client.execute(CLAIM)

    dates: list[int] = []
    asyncio.run(story())
    # On a busy machine a hedge may go out before the first answer is in, and so fix the first date.
    assert dates[0] == 10 and set(dates) <= {10, 20, 600_010, 600_020}


def test_a_repeat_is_dated_within_the_ttl_of_a_call_that_had_no_outcome() -> None:
    async def story() -> None:
        late = pb.Answer(status=pb.STATUS_REFUSED, reason=HOT_KEY.reason, log_time_ms=900_000)
        answers: list[pb.Answer | str] = [SAVED, *[late] * 99]
        async with scripted(answers, [], dates=dates) as client:
            with pytest.raises(lockstep.Saved):
                await client.execute(CLAIM, id="order")
            assert client.first_sent_ms("order") == 10
            with pytest.raises(lockstep.Refused):
                await client.execute(CLAIM, id="order")
            with pytest.raises(lockstep.Refused):
                await client.execute(CLAIM, id="another client's", first_sent_ms=10)

    dates: list[int] = []
    asyncio.run(story())
    assert set(dates) == {10, 600_010}


def test_a_client_that_does_not_know_the_time_waits_for_it() -> None:
    async def story() -> None:
        async with scripted([], [], dates=dates, described_ms=0, status_ms=900_000) as client:
            await client.execute(CLAIM)
            assert dates[0] == 900_000

    dates: list[int] = []
    asyncio.run(story())


def test_a_client_that_hears_no_time_sends_nothing_and_says_so() -> None:
    async def story() -> None:
        async with scripted([SILENCE] * 3, [], serving=False) as client:
            await client.execute(CLAIM, timeout=1)

    with pytest.raises(lockstep.Refused):
        asyncio.run(story())


def test_a_write_is_dated_by_no_time_that_was_asked_for_before_it_began() -> None:
    """An hour passes that no clock shows, while a question and all statuses are on their way."""

    async def story() -> None:
        present_ms, asked, resumed = 10, asyncio.Event(), asyncio.Event()

        async def tell_time() -> int:
            told_ms = present_ms
            asked.set()
            await resumed.wait()
            return told_ms

        async with scripted([], ids, dates=dates, status_ms=10, tell_time=tell_time) as client:
            earlier = asyncio.create_task(client.execute(CLAIM))
            await asyncio.wait_for(asked.wait(), 30)
            present_ms = 3_600_000
            later = asyncio.create_task(client.execute(CLAIM, id="later"))
            await asyncio.sleep(0.01)
            resumed.set()
            await asyncio.gather(earlier, later)

    ids: list[bytes] = []
    dates: list[int] = []
    asyncio.run(story())
    assert dates[ids.index(b"later")] == 3_600_000


def test_writes_share_a_question_for_the_time_which_passes_over_silent_sequencers() -> None:
    questions = 0

    async def tell_time() -> int:
        nonlocal questions
        questions += 1
        if questions <= 2:
            await asyncio.Event().wait()
        return 10

    async def story() -> None:
        async with scripted([], [], tell_time=tell_time) as client:
            await asyncio.gather(*(client.execute(CLAIM, timeout=60) for _ in range(200)))

    asyncio.run(story())
    assert 2 < questions < 100


def test_the_time_of_a_rebuilt_cluster_replaces_the_old_one() -> None:
    async def story() -> None:
        async with scripted([], [], dates=dates, described_ms=900_000, status_ms=5) as client:
            async with asyncio.timeout(30):
                while 5 not in dates:
                    await client.execute(CLAIM)

    dates: list[int] = []
    asyncio.run(story())


def test_retries_end_before_the_cluster_can_forget_the_id() -> None:
    async def story() -> None:
        async with scripted([SILENCE] * 3, [], request_ttl_s=4) as client, asyncio.timeout(60):
            await client.execute(CLAIM, timeout=300)

    with pytest.raises(lockstep.Unknown):
        asyncio.run(story())


def test_what_cannot_write_gets_no_id() -> None:
    async def story() -> None:
        async with scripted([], ids) as client:
            await client.execute(lockstep.Read(["a"]))
            await client.execute(lockstep.Call("shop.view", read_prefixes=["{a}"]))

    ids: list[bytes] = []
    asyncio.run(story())
    assert set(ids) == {b""}


def test_closing_leaves_a_request_in_flight_unknown_and_refuses_the_next() -> None:
    async def story() -> None:
        ids: list[bytes] = []
        async with scripted([SILENCE] * 3, ids) as client:
            claim = asyncio.create_task(client.execute(CLAIM))
            while not ids:
                await asyncio.sleep(0.01)
        with pytest.raises(lockstep.Unknown):
            await claim
        with pytest.raises(lockstep.Refused):
            await client.execute(CLAIM)

    asyncio.run(story())


def test_one_bare_key_is_not_taken_for_a_list_of_letters() -> None:
    async def story() -> None:
        async with scripted([], []) as client:
            await client.execute(lockstep.Read("{ann}/coins"))  # type: ignore[arg-type]

    with pytest.raises(TypeError, match="give a list"):
        asyncio.run(story())


LISTING = pb.Answer(status=pb.STATUS_COMMITTED, modules=[pb.Module(name="shop", version=1)])


@pytest.mark.parametrize("before", [[], [LISTING]], ids=["the listing", "the current version"])
def test_a_deploy_that_was_never_sent_is_refused(before: list[pb.Answer]) -> None:
    async def story() -> None:
        async with scripted([*before, SAVED, HOT_KEY, HOT_KEY, HOT_KEY], []) as client:
            await client.deploy("shop", b"")

    with pytest.raises(lockstep.Refused):
        asyncio.run(story())
