"""The client's methods."""

from contextlib import suppress
from pathlib import Path
from typing import Self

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
from ._clock import Clock
from ._deliver import deliver
from ._node import Access, describe
from ._operation import Data, Operation, Read, build, encode
from ._routes import Routes
from .v1 import lockstep_pb2 as pb

TIMEOUT_S = 10.0


async def connect(
    endpoints: str, *, ca: str | Path | None = None, token: str | None = None
) -> "Client":
    """Finds the cluster from HOST:PORT of any of its nodes, or several joined by commas.

    `ca` is the path of a secure cluster's CA certificate, and turns TLS on. It defaults to
    $LOCKSTEP_CA, and `token` to $LOCKSTEP_TOKEN.
    """
    access = Access(ca, token)
    return Client(Routes(await describe(endpoints, access), access))


class Client:
    """Talks to every sequencer of one cluster. Many tasks of one event loop may use it at once.

    A request is tried for `timeout` seconds, and at most five minutes or half of the cluster's
    `request_ttl_s`. Cancelling its task does not withdraw it, so give it an id of your own if you
    may cancel it.
    """

    def __init__(self, routes: Routes) -> None:
        """Use `connect`."""
        self._routes, self._clock = routes, Clock(routes)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Closes the connections. Requests that are still in flight end as unknown."""
        await self._routes.close()
        await self._clock.close()

    async def execute(
        self,
        operation: Operation,
        *,
        id: Data | None = None,
        first_sent_ms: int | None = None,
        timeout: float = TIMEOUT_S,
    ) -> Committed:
        """Runs one transaction, and raises an `Error` unless it committed.

        It takes effect at most once under `id`. Start that with the {tag} of one of its keys, and
        no other partition is involved. A write gets a fresh id otherwise. To repeat another
        client's call, also give that client's `first_sent_ms`.
        """
        request = dated(build(operation, id), first_sent_ms)
        return committed(await self._commit(request, timeout))

    async def save(
        self,
        operation: Operation,
        *,
        id: Data | None = None,
        first_sent_ms: int | None = None,
        timeout: float = TIMEOUT_S,
    ) -> Position:
        """Returns as soon as the request is durable and ordered, at or before this position.

        It may yet abort. With an id of yours, which another request may have, this waits for the
        outcome all the same.
        """
        request = dated(build(operation, id), first_sent_ms)
        request.saved_only = True
        answer = await deliver(self._routes, self._clock, request, timeout)
        if answer.status not in (pb.STATUS_SAVED, pb.STATUS_COMMITTED):
            raise failure(answer, request.id)
        return position(answer.position)

    def first_sent_ms(self, id: Data) -> int | None:
        """The date of the first attempt under an id whose calls have had no outcome.

        This client's repeats use it by themselves. For another process's, store it with the id.
        However late a repeat with this date is made, it takes no effect a second time.
        """
        return self._routes.dates.first.get(encode(id))

    async def get(self, key: Data, *, timeout: float = TIMEOUT_S) -> bytes | None:
        """Reads one key."""
        return (await self.execute(Read([key]), timeout=timeout)).rows.get(encode(key))

    async def look_up(self, id: Data, *, timeout: float = TIMEOUT_S) -> Committed | Error | None:
        """The commit or the `Aborted` on record for an id, or None if it has not run so far."""
        answer = await self._commit(pb.Request(id=encode(id), look_up=pb.LookUp()), timeout)
        if not answer.HasField("found"):
            return None
        if answer.found.status == pb.STATUS_COMMITTED:
            return committed(answer.found)
        return failure(answer.found, encode(id))

    async def modules(self, *, timeout: float = TIMEOUT_S) -> dict[str, Module]:
        """The current version of each module, by name."""
        answer = await self._commit(pb.Request(list_modules=pb.ListModules()), timeout)
        return {info.name: module(info) for info in answer.modules}

    async def deploy(self, name: str, code: bytes, *, timeout: float = TIMEOUT_S) -> Module:
        """Makes `code` the current version of a module, unless it is that already."""

        async def deploy_as(version: int) -> Module:
            request = pb.Request(deploy=pb.Deploy(name=name, code=code, version=version))
            return module((await self._commit(request, timeout)).modules[0])

        # Naming the version keeps a late copy from undoing a newer deploy. The current version is
        # tried first, since that commits only if it has this very code.
        try:
            current = (await self.modules(timeout=timeout)).get(name)
            if current:
                with suppress(Aborted):
                    return await deploy_as(current.version)
        except Unknown as error:
            # Neither of those steps can change anything.
            message = "the module's current version could not be read in time: try again"
            raise failure(verdict(pb.STATUS_REFUSED, "catalog_unavailable", message)) from error
        if current:
            return await deploy_as(current.version + 1)
        try:
            return await deploy_as(1)
        except Aborted:
            return await deploy_as(2)

    async def _commit(self, request: pb.Request, timeout_s: float) -> pb.Answer:
        answer = await deliver(self._routes, self._clock, request, timeout_s)
        if answer.status != pb.STATUS_COMMITTED:
            raise failure(answer, request.id)
        return answer


def dated(request: pb.Request, first_sent_ms: int | None) -> pb.Request:
    if first_sent_ms is not None:
        request.sent_after_ms = first_sent_ms
    return request
