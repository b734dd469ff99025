"""Stories that a real cluster cannot be made to tell on cue. ../../cases.json has the rest."""

import asyncio
import enum
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from typing import Any

import grpc
import pytest

import lockstep
from lockstep._mark import Mark
from lockstep._operation import build
from lockstep._throttle import THROTTLED, Throttles
from lockstep.v1 import lockstep_pb2 as pb

COMMIT = pb.Answer(status=pb.STATUS_COMMITTED)
SAVED = pb.Answer(status=pb.STATUS_SAVED)
NO_LEADER = pb.Answer(status=pb.STATUS_REFUSED, reason=pb.Reason(code="no_leader", retryable=True))
NO_TIME = pb.Answer(
    status=pb.STATUS_REFUSED, reason=pb.Reason(code="clocks_disagree", retryable=True)
)
HOT_KEY = pb.Answer(status=pb.STATUS_REFUSED, reason=pb.Reason(code="hot_key", retryable=True))
SILENCE, CRASH = "silence", "crash"
LOST_MARK = "lost"
CLAIM = lockstep.Call("shop.claim", writes=["{bob}/coins", "{drop}"])

STORIES = {
    "a hedge rescues a silent copy": ([SILENCE, COMMIT], lockstep.Committed),
    "a passing refusal is retried": ([NO_LEADER, CRASH, COMMIT], lockstep.Committed),
    "overload is not retried": ([HOT_KEY] * 3, lockstep.Refused),
    "nor is a call that got no time": ([NO_TIME] * 3, lockstep.Refused),
    "a refused hedge leaves a silent copy unsure": ([SILENCE] + [HOT_KEY] * 2, lockstep.Unknown),
    "a refusal does not undo a lost connection": ([CRASH] + [HOT_KEY] * 3, lockstep.Unknown),
    "a refusal does not undo a save": ([SAVED] + [HOT_KEY] * 3, lockstep.Saved),
}


@asynccontextmanager
async def scripted(
    answers: list[pb.Answer | str],
    ids: list[bytes],
    request_ttl_s: int = 600,
    status_ms: Callable[[], int] = int,
    answer_to: Callable[[bytes], pb.Answer] | None = None,
    pipeline: Callable[[bytes, Any], AsyncIterator[bytes]] | None = None,
) -> AsyncIterator[lockstep.Client]:
    """A client of three sequencers, which give the nth copy to reach any of them the nth answer."""
    script = iter(answers)
    questions: list[bool] = []

    async def execute(request: bytes, context: Any) -> bytes:
        ids.append(pb.Request.FromString(request).id)
        answer = answer_to(ids[-1]) if answer_to else next(script, COMMIT)
        if isinstance(answer, pb.Answer):
            return answer.SerializeToString()
        if answer == SILENCE:
            await asyncio.Event().wait()
        raise await context.abort(grpc.StatusCode.UNAVAILABLE, "gone")

    async def describe(request: bytes, context: Any) -> bytes:
        cluster = pb.Cluster(nodes=nodes, request_ttl_s=request_ttl_s, log_time_ms=10)
        return cluster.SerializeToString()

    async def status(request: bytes, context: Any) -> bytes:
        questions.append(pb.StatusRequest.FromString(request).time_only)
        if dict(context.invocation_metadata()).get("lockstep-history") == LOST_MARK:
            await context.abort(grpc.StatusCode.FAILED_PRECONDITION, "it was rolled back")
        return pb.NodeStatus(serving=True, log_time_ms=status_ms()).SerializeToString()

    calls = {"Execute": execute, "Describe": describe, "GetStatus": status}
    handlers: dict[str, grpc.RpcMethodHandler[bytes, bytes]] = {
        name: grpc.unary_unary_rpc_method_handler(call) for name, call in calls.items()
    }
    if pipeline:
        handlers["Pipeline"] = grpc.unary_stream_rpc_method_handler(pipeline)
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
    assert not any(questions), "it asked for the time alone"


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


def date_of(id: bytes) -> int | None:
    suffix = id.partition(b"@t")[2]
    return int(suffix[:12], 16) if suffix else None


def dates(ids: list[bytes]) -> list[int | None]:
    return [date_of(id) for id in dict.fromkeys(ids)]


def at_time(present_ms: int, late: pb.Answer = COMMIT) -> Callable[[bytes], pb.Answer]:
    """Commits an id inside its window, and gives any other the answer `late`."""

    def answer_to(id: bytes) -> pb.Answer:
        if (date_of(id) or present_ms) + 600_000 < present_ms:
            return pb.Answer(status=late.status, reason=late.reason, log_time_ms=present_ms)
        return pb.Answer(status=COMMIT.status, position=pb.Position(), log_time_ms=present_ms)

    return answer_to


def test_writes_are_dated_by_answers_and_never_ask_the_time() -> None:
    async def story() -> None:
        async with scripted([], ids, answer_to=at_time(20)) as client:
            await client.execute(CLAIM)
            await client.execute(CLAIM)

    ids: list[bytes] = []
    asyncio.run(story())
    assert dates(ids) == [10, 20]


def test_an_idle_client_follows_the_time_even_back_to_a_rebuilt_clusters() -> None:
    async def story() -> None:
        times = [900_000, 5, 0]
        async with scripted([], [], status_ms=lambda: times[0]) as client, asyncio.timeout(60):
            while times[0]:
                await asyncio.sleep(0.01)
                if date_of(client.new_id("k")) == times[0]:
                    del times[0]

    asyncio.run(story())


@pytest.mark.parametrize("clock", ["monotonic", "time"])
def test_a_write_is_undated_once_either_clock_says_that_the_time_is_old(
    clock: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def story() -> None:
        async with scripted([], ids) as client:
            clocks = {"monotonic": time.monotonic, "time": time.time}
            clocks[clock] = lambda: getattr(time, clock)() + 61
            monkeypatch.setattr("lockstep._ids.time", type("Clocks", (), clocks))
            await client.execute(CLAIM)

    ids: list[bytes] = []
    asyncio.run(story())
    assert dates(ids) == [None]


def test_an_expired_id_is_replaced_only_if_its_caller_has_not_seen_it() -> None:
    async def story() -> None:
        expired = pb.Answer(status=pb.STATUS_REFUSED, reason=pb.Reason(code="expired"))
        async with scripted([], ids, answer_to=at_time(3_600_000, expired)) as client:
            seen = client.new_id("bob")
            await client.execute(CLAIM)
            with pytest.raises(lockstep.Refused, match="expired"):
                await client.execute(CLAIM, id=seen)

    ids: list[bytes] = []
    asyncio.run(story())
    assert dates(ids) == [10, 3_600_000, 10]


def test_an_id_that_may_have_run_is_never_replaced() -> None:
    async def story() -> None:
        forgotten = pb.Answer(status=pb.STATUS_UNKNOWN, reason=pb.Reason(code="forgotten"))
        async with scripted([], ids, answer_to=at_time(3_600_000, forgotten)) as client:
            with pytest.raises(lockstep.Unknown, match="forgotten"):
                await client.execute(CLAIM)

    ids: list[bytes] = []
    asyncio.run(story())
    assert dates(ids) == [10] and len(ids) <= 3


def test_a_member_of_an_enum_stands_for_its_value() -> None:
    class Rarity(str, enum.Enum):  # noqa: UP042
        EPIC = "epic"

    class Price(int, enum.Enum):
        SWORD = 30

    request = build(lockstep.Call("m.p", (Rarity.EPIC, Price.SWORD)), Price.SWORD)
    assert (list(request.call.args), request.id) == ([b"epic", b"30"], b"30")


@pytest.mark.parametrize(
    "args", [bytearray(b"ab"), memoryview(b"ab"), {"a": 1}, {"a", "b"}, iter("ab"), [1.0], [None]]
)
def test_arguments_that_would_be_changed_are_refused(args: Any) -> None:
    with pytest.raises(TypeError):
        build(lockstep.Call("m.p", args), None)


@pytest.mark.parametrize("amount", [True, 1.0, 1.5, "1", None])
def test_an_amount_is_a_whole_number(amount: Any) -> None:
    with pytest.raises(TypeError, match="whole number"):
        lockstep.Update().add("k", amount)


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


SLOW_DOWN = pb.Answer(
    status=pb.STATUS_REFUSED, reason=pb.Reason(code="overloaded", retryable=True), slow_down=True
)


def test_each_outcome_lets_two_more_calls_out_until_the_throttle_ends() -> None:
    def sent(home: int, now: float) -> int:
        return sum(not throttles.take_credit(("shop.trade", home), now) for _ in range(1000))

    throttles = Throttles()
    throttles.learn(("shop.trade", 0), SLOW_DOWN, 0)
    assert [sent(0, 0), sent(1, 0)] == [64, 1000]
    for answer in SLOW_DOWN, COMMIT:
        throttles.learn(("shop.trade", 0), answer, 0)
    assert [sent(0, 0), sent(0, 1)] == [2, 1000]


def test_a_client_that_is_told_to_slow_down_holds_calls_back() -> None:
    async def story() -> None:
        async with scripted([], [], answer_to=lambda _: SLOW_DOWN) as client:
            for _ in range(2000):
                with pytest.raises(lockstep.Refused) as refusal:
                    await client.execute(CLAIM)
                if THROTTLED in str(refusal.value):
                    return
        pytest.fail("every call was sent")

    asyncio.run(story())


@pytest.mark.parametrize(
    ("answered", "code", "rest"),
    [
        (60, grpc.StatusCode.OK, None),
        (20, grpc.StatusCode.OK, lockstep.Unknown),
        (20, grpc.StatusCode.UNAUTHENTICATED, lockstep.Unknown),
        (0, grpc.StatusCode.FAILED_PRECONDITION, lockstep.Refused),
    ],
)
def test_each_call_in_a_batch_gets_its_own_true_answer(
    answered: int, code: grpc.StatusCode, rest: type | None
) -> None:
    """The calls below `answered` commit. The others are refused if they come alone."""

    def answer_to(id: bytes) -> pb.Answer:
        return pb.Answer(status=COMMIT.status, result=id) if int(id) < answered else HOT_KEY

    async def pipeline(message: bytes, context: Any) -> AsyncIterator[bytes]:
        for request in reversed(pb.Requests.FromString(message).requests):
            batched.add(int(request.id))
            if (answer := answer_to(request.id)) is not HOT_KEY:
                answer.sequence = request.sequence
                yield pb.Answers(answers=[answer]).SerializeToString()
        context.set_code(code)

    async def story() -> list[object]:
        async with (
            scripted([], [], answer_to=answer_to, pipeline=pipeline) as client,
            asyncio.timeout(60),
        ):
            while not batched:
                calls = (client.execute(CLAIM, id=id) for id in range(60))
                ends = await asyncio.gather(*calls, return_exceptions=True)
        return [it.result if isinstance(it, lockstep.Committed) else type(it) for it in ends]

    batched: set[int] = set()
    ends = asyncio.run(story())
    assert [ends[id] for id in batched] == [b"%d" % id if id < answered else rest for id in batched]


def test_an_operation_keeps_its_lists_as_they_were_given() -> None:
    items, ranges = ["{a}"], [lockstep.Range("{a}", 1)]
    call = lockstep.Call("m.p", items, writes=items, reads=items, deposits=items, ranges=ranges)
    read = lockstep.Read(items, items, ranges)
    before = build(call, None), build(read, None)
    items[0], ranges[0] = "{b}", lockstep.Range("{b}", 1)
    assert (build(call, None), build(read, None)) == before


@pytest.mark.parametrize("method", ["execute", "save"])
def test_an_update_is_sent_as_it_was_when_the_method_was_called(method: str) -> None:
    async def story() -> None:
        async with scripted([], ids) as client:
            update = lockstep.Update().put("{ann}", 1)
            sending = getattr(client, method)(update)
            update.exists("{bob}")  # A check's key would place the id.
            await sending

    ids: list[bytes] = []
    asyncio.run(story())
    assert ids[0].startswith(b"{ann}")


def test_an_argument_that_would_count_as_none_is_an_error() -> None:
    async def story() -> None:
        async with scripted([], []) as client:
            with pytest.raises(ValueError, match="id is empty"):
                await client.execute(CLAIM, id="")
            with pytest.raises(ValueError, match="no version 0"):
                await client.roll_back("shop", 0)

    asyncio.run(story())


def test_a_prefix_that_is_partly_deleted_is_not_refused() -> None:
    async def story() -> None:
        page = pb.Answer(status=pb.STATUS_COMMITTED, result=b"1000")
        async with scripted([page, *[HOT_KEY] * 6], []) as client:
            await client.delete_prefix("{a}")

    with pytest.raises(lockstep.Unknown, match="1000 rows were deleted"):
        asyncio.run(story())


def test_a_late_answer_does_not_replace_a_mark_that_its_sequencer_has_not_checked() -> None:
    first, lost, other = f"{1:016x}-a", f"{2:016x}-a", f"{3:016x}-b"
    mark = Mark(first)
    for heard, checked, kept in [(lost, first, lost), (other, first, lost), (other, lost, other)]:
        mark.hear(heard, checked)
        assert mark.text == kept


def test_a_change_of_tokens_is_refused_once_the_history_is_lost() -> None:
    async def story() -> None:
        async with scripted([pb.Answer(status=COMMIT.status, history=LOST_MARK)] * 3, []) as client:
            await client.execute(CLAIM)
            await client.revoke_token("shop")

    with pytest.raises(lockstep.Refused) as refusal:
        asyncio.run(story())
    assert refusal.value.code == "history_changed"
