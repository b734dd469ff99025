"""The client's methods."""

from collections.abc import Coroutine, Iterator, Sequence
from contextlib import contextmanager, suppress
from copy import deepcopy
from pathlib import Path
from typing import Any, Self

from . import _admin, _fork
from ._answer import (
    Aborted,
    Committed,
    Error,
    Module,
    Position,
    Unknown,
    committed,
    failure,
    module,
    position,
    verdict,
)
from ._deliver import deliver
from ._feed import Pages
from ._ids import fresh_id, now
from ._node import Access, describe
from ._one_address import first_way
from ._operation import Data, Operation, Read, Update, build, encode, whole
from ._replicas import choose_zone
from ._routes import Routes
from ._watch import Hub, Watch
from .v1 import feed_pb2 as feed_pb
from .v1 import lockstep_pb2 as pb
from .v1.tokens_pb2 import NewToken, Token, TokenList

TIMEOUT_S = 10.0
DELETED_AT_ONCE = 1000


async def connect(
    endpoints: str,
    *,
    ca: str | Path | None = None,
    token: str | None = None,
    zone: int | None = None,
) -> "Client":
    """Finds the cluster from HOST:PORT of any of its nodes, or several joined by commas.

    `ca` is the path of a secure cluster's CA certificate, and turns TLS on. It defaults to
    $LOCKSTEP_CA, and `token` to $LOCKSTEP_TOKEN. Reads with a `max_age` go first to the replicas
    in `zone`, from 0 to 2. It defaults to $LOCKSTEP_ZONE, or else to a random one.
    """
    _fork.check()
    access, zone, asked = Access(ca, token), choose_zone(zone), now()
    cluster, endpoint = await describe(endpoints, access)
    routes = Routes(cluster, await first_way(access, endpoint, cluster), endpoints, zone)
    routes.time.hear(cluster.log_time_ms, asked)
    return Client(routes)


class Client:
    """Talks to every sequencer of one cluster. Many tasks may use it at once.

    It belongs to the process and the event loop that connected it.

    A request is tried for `timeout` seconds, and at most five minutes. Cancelling its task does not
    withdraw it, so give it an id from `new_id` if you may cancel it.
    """

    def __init__(self, routes: Routes) -> None:
        """Use `connect`."""
        self._routes, self._watches = routes, Hub(routes)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Closes the connections. Requests that are still in flight end as unknown."""
        await self._routes.close()

    def execute(
        self, operation: Operation, *, id: Data | None = None, timeout: float = TIMEOUT_S
    ) -> Coroutine[Any, Any, Committed]:
        """Runs one transaction, and raises an `Error` unless it committed.

        It takes effect at most once under `id`. Start that with the {tag} of one of its keys, and
        no other partition is involved. An id of your own choosing leaves a receipt on disk for
        ever, and one from `new_id` does not. A write gets a fresh id otherwise.
        """
        # A coroutine starts later, when the caller may have changed the operation.
        return self._execute(build(operation, id), timeout)

    async def _execute(self, request: pb.Request, timeout: float) -> Committed:
        return committed(await self._commit(request, timeout))

    def save(
        self, operation: Operation, *, id: Data | None = None, timeout: float = TIMEOUT_S
    ) -> Coroutine[Any, Any, Position]:
        """Returns as soon as the request is durable and ordered, at or before this position.

        It may yet abort. With an id of yours, which another request may have, this waits for the
        outcome all the same.
        """
        return self._save(build(operation, id), timeout)

    async def _save(self, request: pb.Request, timeout: float) -> Position:
        request.saved_only = True
        answer = await deliver(self._routes, request, timeout)
        if answer.status not in (pb.STATUS_SAVED, pb.STATUS_COMMITTED):
            raise failure(answer, request.id)
        return position(answer.position)

    def new_id(self, key: Data) -> bytes:
        """A fresh id in the partition of `key`, to store with an order before it is sent.

        It is dated, so send it soon: after `request_ttl_s` it can no longer run, and is refused as
        `expired` if it never did. A client that has no recent time gives an undated id instead.
        """
        return fresh_id(encode(key), self._routes.time.get())

    async def get(
        self, key: Data, *, max_age: float | None = None, timeout: float = TIMEOUT_S
    ) -> bytes | None:
        """Reads one key. `max_age` is as in a `Read`."""
        read = Read([key], max_age=max_age)
        return (await self.execute(read, timeout=timeout)).rows.get(encode(key))

    async def delete_prefix(self, prefix: Data, *, timeout: float = TIMEOUT_S) -> int:
        """Deletes every row under a prefix, and returns how many there were.

        It takes one transaction for each page, and `timeout` is for each of those. If it fails
        after some rows are gone, it raises `Unknown` with `partly_deleted`: call it again.
        """
        total, rows = 0, DELETED_AT_ONCE
        while True:
            try:
                done = await self.execute(Update().delete_first(prefix, rows), timeout=timeout)
            except Error as error:
                if error.code == "too_large" and rows > 1:
                    rows //= 2
                    continue
                if not total:
                    raise
                message = f"{total} rows were deleted, and the next page was {error}"
                raise failure(verdict(pb.STATUS_UNKNOWN, "partly_deleted", message)) from error
            total += int(done.result)
            if int(done.result) < rows:
                return total
            rows = min(rows + rows // 8 + 1, DELETED_AT_ONCE)

    async def look_up(self, id: Data, *, timeout: float = TIMEOUT_S) -> Committed | Error | None:
        """The commit or the `Aborted` on record for an id, or None if it has not run so far.

        A dated id that never ran, and no longer can, is refused as `expired`.
        """
        answer = await self._commit(pb.Request(id=encode(id), look_up=pb.LookUp()), timeout)
        if not answer.HasField("found"):
            return None
        if answer.found.status == pb.STATUS_COMMITTED:
            return committed(answer.found)
        return failure(answer.found, encode(id))

    def watch(self, prefix: Data) -> Watch:
        """The rows under a prefix with a whole {tag}, and then their changes, as updates.

        It waits out failures, after which it gives all the rows again. So it does if it is not read
        for long. It raises `Refused` if it cannot go on. docs/watches.md has the promises.
        """
        return Watch(self._watches, encode(prefix))

    def feed(
        self,
        cursor: str = "",
        *,
        prefixes: Sequence[Data] = (),
        procedures: Sequence[str] = (),
        share: int = 0,
        shares: int = 1,
    ) -> Pages:
        """Each committed transaction, once and in order, from a page's cursor or a position.

        Without one, the feed begins with the first page, which has only a cursor. A page is also
        empty if nothing has happened for a second. It waits out failures, and raises `Refused`
        with `changes_gone` or `history_changed` if it cannot go on. After any exception it
        stays where it was. docs/feed.md has the filters.
        """
        if isinstance(prefixes, str | bytes) or isinstance(procedures, str):
            raise TypeError("give the prefixes and the procedures as lists")
        wanted = feed_pb.FeedFilter(
            prefixes=map(encode, prefixes),
            procedures=procedures,
            share=whole(share),
            shares=whole(shares),
        )
        return Pages(self._routes, cursor, wanted)

    async def modules(self, *, timeout: float = TIMEOUT_S) -> dict[str, Module]:
        """The current version of each module, by name."""
        answer = await self._commit(pb.Request(list_modules=pb.ListModules()), timeout)
        return {info.name: module(info) for info in answer.modules}

    async def deploy(self, name: str, code: bytes, *, timeout: float = TIMEOUT_S) -> Module:
        """Makes `code` the current version of a module, unless it is that already."""

        async def deploy_as(version: int) -> Module:
            deploy = pb.Deploy(name=name, code=code, version=version)
            return await self._change(pb.Request(deploy=deploy), timeout)

        # The current version is tried first, since that commits only if it has this very code.
        if current := await self._current(name, timeout):
            with changing_nothing(), suppress(Aborted):
                return await deploy_as(current.version)
            return await deploy_as(current.version + 1)
        try:
            return await deploy_as(1)
        except Aborted:
            return await deploy_as(2)

    async def roll_back(
        self, name: str, to: int | None = None, *, timeout: float = TIMEOUT_S
    ) -> Module:
        """Restores the code of version `to`, or else the code that the current code replaced.

        A second call without `to` goes further back, so after `Unknown` look at `modules` first.
        """
        if to is not None and whole(to) < 1:
            raise ValueError(f"versions count from 1, so there is no version {to}")
        current = await self._current(name, timeout)
        change = pb.RollBack(name=name, to=to, version=current.version + 1 if current else 1)
        return await self._change(pb.Request(roll_back=change), timeout)

    async def disable(self, procedure: str, *, timeout: float = TIMEOUT_S) -> Module:
        """Makes calls of MODULE.PROCEDURE abort with `procedure_disabled`."""
        change = await self._switch(procedure, True, timeout)
        return await self._change(pb.Request(disable=change), timeout)

    async def enable(self, procedure: str, *, timeout: float = TIMEOUT_S) -> Module:
        """Lets a disabled procedure run again."""
        change = await self._switch(procedure, False, timeout)
        return await self._change(pb.Request(enable=change), timeout)

    async def describe(self, *, timeout: float = TIMEOUT_S) -> pb.Cluster:
        """The cluster's nodes, and its slot map."""
        return await _admin.describe(self._routes, timeout)

    async def status(self, node: str, *, timeout: float = TIMEOUT_S) -> pb.NodeStatus:
        """How the node of this name is doing, in its own view."""
        request = pb.StatusRequest()
        return await _admin.ask(self._routes, node, "GetStatus", request, pb.NodeStatus, timeout)

    async def state_hash(
        self, replica: str, epoch: int = 0, *, timeout: float = TIMEOUT_S
    ) -> pb.Hash:
        """The hash of a replica's state at a recent epoch, or else at its newest."""
        request = pb.HashRequest(epoch=epoch)
        return await _admin.ask(self._routes, replica, "GetHash", request, pb.Hash, timeout)

    async def tokens(self, *, timeout: float = TIMEOUT_S) -> dict[str, Token]:
        """The tokens of a secure cluster, by name."""
        return {it.name: it for it in (await _admin.tokens(self._routes, timeout)).tokens}

    def create_token(self, token: Token, *, timeout: float = TIMEOUT_S) -> Coroutine[Any, Any, str]:
        """Returns the new token's secret, which is never given again.

        After `Unknown`, revoke the token and create it again.
        """
        return self._create_token(deepcopy(token), timeout)

    async def _create_token(self, token: Token, timeout: float) -> str:
        return (await _admin.change_token(self._routes, "Create", token, NewToken, timeout)).secret

    async def revoke_token(self, name: str, *, timeout: float = TIMEOUT_S) -> None:
        await _admin.change_token(self._routes, "Revoke", Token(name=name), TokenList, timeout)

    async def set_token_weight(self, name: str, weight: int, *, timeout: float = TIMEOUT_S) -> None:
        """Sets a token's relative share of a busy partition, from 1 to 255."""
        token = Token(name=name, weight=weight)
        await _admin.change_token(self._routes, "SetWeight", token, TokenList, timeout)

    async def _current(self, name: str, timeout_s: float) -> Module | None:
        """A change names the version that it creates, so that a late copy undoes no newer one."""
        with changing_nothing():
            return (await self.modules(timeout=timeout_s)).get(name)

    async def _switch(self, procedure: str, disabled: bool, timeout_s: float) -> pb.ProcedureSwitch:
        name, _, short_name = procedure.partition(".")
        version = 1
        if current := await self._current(name, timeout_s):
            is_so_already = (short_name in current.disabled) == disabled
            version = current.version if is_so_already else current.version + 1
        return pb.ProcedureSwitch(procedure=procedure, version=version)

    async def _change(self, request: pb.Request, timeout_s: float) -> Module:
        return module((await self._commit(request, timeout_s)).modules[0])

    async def _commit(self, request: pb.Request, timeout_s: float) -> pb.Answer:
        answer = await deliver(self._routes, request, timeout_s)
        if answer.status != pb.STATUS_COMMITTED:
            raise failure(answer, request.id)
        return answer


@contextmanager
def changing_nothing() -> Iterator[None]:
    """For a step before a change to a module. If it has no outcome, the change is never sent."""
    try:
        yield
    except Unknown as error:
        message = "the module's current version could not be read in time: try again"
        raise failure(verdict(pb.STATUS_REFUSED, "catalog_unavailable", message)) from error
