"""The calls that are not transactions: questions to one node, and changes to the tokens."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager
from typing import TypeVar

import grpc
from google.protobuf.message import Message

from ._answer import Error, failure, refusal, verdict
from ._node import CLOSED, Node, Reply, addressee_of, is_cancelled
from ._routes import Routes
from .v1 import lockstep_pb2 as pb
from .v1.tokens_pb2 import ListTokensRequest, NewToken, Token, TokenList

Changed = TypeVar("Changed", NewToken, TokenList)

RETRY_PAUSE_S = 0.05
# With these a node says that a call had no effect, and would have none if it were repeated.
REFUSALS = {
    grpc.StatusCode.UNAUTHENTICATED: "unauthenticated",
    grpc.StatusCode.PERMISSION_DENIED: "forbidden",
    grpc.StatusCode.INVALID_ARGUMENT: "invalid",
    grpc.StatusCode.FAILED_PRECONDITION: "invalid",
    grpc.StatusCode.OUT_OF_RANGE: "epoch_forgotten",
}


async def describe(routes: Routes, timeout_s: float) -> pb.Cluster:
    node, _ = await serving_sequencer(routes, timeout_s)
    with explained():
        return await node.describe(timeout_s)


async def ask(
    routes: Routes, name: str, method: str, request: Message, reply: type[Reply], timeout_s: float
) -> Reply:
    cluster = await describe(routes, timeout_s)
    addresses = {it.name: it.address for it in cluster.nodes}
    if name not in addresses:
        raise refusal("invalid", f"the cluster has no node named {name}: `describe` lists them")
    node = Node(addresses[name], routes.access, addressee_of(name, cluster))
    try:
        with explained():
            return await node.call(f"Lockstep/{method}", request, reply, timeout_s)
    finally:
        await node.close()


async def tokens(routes: Routes, timeout_s: float) -> TokenList:
    node, _ = await serving_sequencer(routes, timeout_s, routes.mark.text)
    with explained():
        return await node.call("Tokens/List", ListTokensRequest(), TokenList, timeout_s)


async def change_token(
    routes: Routes, method: str, token: Token, reply: type[Changed], timeout_s: float
) -> Changed:
    """A change has no id, so it is sent once, with a date against delays and an attempt."""
    node, status = await serving_sequencer(routes, timeout_s, routes.mark.text)
    dated = Token(sent_after_ms=status.log_time_ms)
    dated.MergeFrom(token)
    attempt = status.ticket.to_bytes(8) + (1).to_bytes(8) if status.ticket else b""
    checked = routes.mark.text
    with explained():
        changed = await node.call(f"Tokens/{method}", dated, reply, timeout_s, attempt, checked)
    routes.mark.hear(changed.history, checked)
    return changed


async def serving_sequencer(
    routes: Routes, timeout_s: float, history: str = ""
) -> tuple[Node, pb.NodeStatus]:
    """The first sequencer to say that it serves and has this history mark, and its status."""

    async def until_serving(name: str) -> tuple[Node, pb.NodeStatus]:
        # The route is replaced if the node moves, or the client takes another way.
        while route := next((it for it in routes.sequencers() if it.info.name == name), None):
            node, request = route.node, pb.StatusRequest()
            try:
                with explained(REFUSALS | {grpc.StatusCode.FAILED_PRECONDITION: "history_changed"}):
                    status = await node.call(
                        "Lockstep/GetStatus", request, pb.NodeStatus, timeout_s, history=history
                    )
                    await routes.check_witnesses(route, status)
                if status.serving:
                    return node, status
            except Error as error:
                if not error.retryable:
                    raise
            await asyncio.sleep(RETRY_PAUSE_S)
        raise unreachable

    routes.check_owner()
    if not routes.open:
        raise refusal("closed", "the client has been closed")
    message = "no sequencer that serves could be reached"
    unreachable = failure(verdict(pb.STATUS_REFUSED, "unreachable", message))
    asked = [asyncio.create_task(until_serving(it.info.name)) for it in routes.sequencers()]
    try:
        done, _ = await asyncio.wait(asked, timeout=timeout_s, return_when="FIRST_COMPLETED")
    finally:
        for task in asked:
            task.cancel()
        await asyncio.gather(*asked, return_exceptions=True)
    if not done:
        raise unreachable
    return done.pop().result()


@contextmanager
def explained(refusals: dict[grpc.StatusCode, str] = REFUSALS) -> Iterator[None]:
    try:
        yield
    except grpc.aio.AioRpcError as error:
        message = error.details() or error.code().name
        if code := refusals.get(error.code()):
            raise refusal(code, message) from None
        raise failure(verdict(pb.STATUS_UNKNOWN, "no_answer", message)) from None
    except (asyncio.CancelledError, grpc.aio.UsageError):
        if is_cancelled():
            raise
        raise failure(verdict(pb.STATUS_UNKNOWN, "disconnected", CLOSED)) from None
