"""Carrying copies to one sequencer.

A gRPC call costs far more than the request in it. So when many small copies gather in one turn of
the event loop, they share a call: a pipeline that carries one message. No copy waits for company.
"""

import asyncio
import struct
from collections.abc import Callable
from contextlib import suppress

import grpc

from ._answer import verdict
from ._ids import Moment, now
from ._mark import Mark
from ._node import CLOSED, Node, answer_for, is_cancelled
from .v1 import lockstep_pb2 as pb

# A pipeline reserves as much of the sequencer's memory as 40 calls do, so a few copies go singly.
MIN_BATCH_COPIES = 8
# Together these keep a message under 128 KiB, above which it might have to wait for room.
MAX_BATCH_COPIES = 120
MAX_BATCHED_COPY_BYTES = 1024

Copy = tuple[pb.Request, asyncio.Future[pb.Answer]]


class Outbox:
    def __init__(self, node: Node, mark: Mark, hear: Callable[[pb.Answer, Moment], None]) -> None:
        """Each call presents `mark`. `hear` gets the sequencer's answers."""
        self._node, self._mark, self._hear = node, mark, hear
        self._loop = asyncio.get_running_loop()
        self._unsent: list[Copy] = []
        self.owed = 0
        # A failed batch leaves more doubt than a failed call, so the next waits for a good status.
        self.may_batch = False
        self._ticket = self._attempts = 0

    def take_ticket(self, ticket: int) -> None:
        """Copies are numbered under the newest ticket, so that the sequencer takes each once."""
        self._ticket, self._attempts = ticket, 0

    def send(self, request: pb.Request) -> asyncio.Future[pb.Answer]:
        """Cancel the future to give the copy up."""
        if self._ticket:
            self._attempts += 1
            request.attempt = struct.pack(">QQ", self._ticket, self._attempts)
        if not self._unsent:
            self._loop.call_soon(self._flush)
        answer = self._loop.create_future()
        self._unsent.append((request, answer))
        self.owed += 1
        return answer

    def _flush(self) -> None:
        unsent, self._unsent = self._unsent, []
        small: list[Copy] = []
        for copy in unsent:
            if self.may_batch and copy[0].ByteSize() <= MAX_BATCHED_COPY_BYTES:
                small.append(copy)
            else:
                self._start([copy])
        while len(small) >= MIN_BATCH_COPIES:
            self._start(small[:MAX_BATCH_COPIES])
            del small[:MAX_BATCH_COPIES]
        for copy in small:
            self._start([copy])

    def _start(self, copies: list[Copy]) -> None:
        call, awaited = self._loop.create_task(self._call(copies)), len(copies)

        def settle(answer: asyncio.Future[pb.Answer]) -> None:
            nonlocal awaited
            self.owed -= 1
            awaited -= 1
            if not awaited and any(answer.cancelled() for _, answer in copies):
                call.cancel()

        for _, answer in copies:
            answer.add_done_callback(settle)

    async def _call(self, copies: list[Copy]) -> None:
        try:
            rest = await (self._execute(copies[0][0]) if len(copies) == 1 else self._batch(copies))
        except (asyncio.CancelledError, grpc.aio.UsageError):
            if is_cancelled():
                raise
            rest = verdict(pb.STATUS_UNKNOWN, "disconnected", CLOSED)
        for _, answer in copies:
            if not answer.done():
                answer.set_result(rest)

    async def _execute(self, request: pb.Request) -> pb.Answer:
        sent, checked = now(), self._mark.text
        try:
            answer = await self._node.execute(request, checked)
        except grpc.aio.AioRpcError as error:
            return answer_for(error)
        self._mark.hear(answer.history, checked)
        self._hear(answer, sent)
        return answer

    async def _send_singly(self, request: pb.Request, awaited: asyncio.Future[pb.Answer]) -> None:
        if not awaited.done():
            answer = await self._execute(request)
            with suppress(asyncio.InvalidStateError):
                awaited.set_result(answer)

    async def _batch(self, copies: list[Copy]) -> pb.Answer:
        """Returns the answer for the copies that got none of their own."""
        for sequence, (request, _) in enumerate(copies):
            request.sequence = sequence
        batch, sent = pb.Requests(requests=[request for request, _ in copies]), now()
        checked = self._mark.text
        try:
            async for message in self._node.pipeline(batch, checked):
                self._mark.hear(message.history, checked)
                for answer in message.answers:
                    self._hear(answer, sent)
                    if not (awaited := copies[answer.sequence][1]).done():
                        awaited.set_result(answer)
        except grpc.aio.AioRpcError as error:
            self.may_batch, why = False, error.details() or error.code().name
            if answer_for(error).reason.code == "overloaded" and copies[0][0].attempt:
                # There may be room for single calls, and no attempt is taken twice.
                await asyncio.gather(*(self._send_singly(*copy) for copy in copies))
            # A mark is checked before any request is read. A token can also be revoked after that.
            if error.code() != grpc.StatusCode.FAILED_PRECONDITION:
                return verdict(pb.STATUS_UNKNOWN, "disconnected", why)
            refusal = verdict(pb.STATUS_REFUSED, "history_changed", why, retryable=False)
            self._hear(refusal, sent)
            return refusal
        return verdict(pb.STATUS_UNKNOWN, "disconnected", "the sequencer closed the stream")
