"""Making request ids, and keeping the log time with which they are dated.

The time comes from answers and from the statuses that the client polls anyway, so no write waits
for it. A time is as old as the question that brought it, since an answer can lie unread. Without a
recent time the client makes an undated id, which is just as safe but leaves a receipt.
"""

import secrets
import time
import zlib
from typing import NamedTuple

from ._placement import tag_of

MAX_ID_BYTES = 256
DATED_SUFFIX_BYTES = 46
# A new id has at least three quarters of its window left, and has lost a minute at most.
MAX_AGE_S = 60
WINDOW_DIVISOR = 4


class Moment(NamedTuple):
    """A reading of both clocks. The monotonic one stands still while a machine is suspended."""

    monotonic: float
    wall: float


def now() -> Moment:
    return Moment(time.monotonic(), time.time())


class RecentTime:
    def __init__(self, request_ttl_s: int) -> None:
        self._max_age_s = min(MAX_AGE_S, request_ttl_s / WINDOW_DIVISOR)
        self._log_time_ms, self._asked = 0, Moment(0, 0)

    def hear(self, log_time_ms: int, asked: Moment) -> None:
        """Believes the answer to the latest question even if its time is earlier.

        The cluster may have been rebuilt. 0 is no time.
        """
        if log_time_ms and asked >= self._asked:
            self._log_time_ms, self._asked = log_time_ms, asked
        else:
            self._log_time_ms = max(self._log_time_ms, log_time_ms)

    def get(self) -> int:
        """0 if the time is too old by either clock."""
        moment, asked = now(), self._asked
        age_s = max(moment.monotonic - asked.monotonic, moment.wall - asked.wall)
        return self._log_time_ms if age_s < self._max_age_s else 0


def fresh_id(key: bytes, date_ms: int) -> bytes:
    """An id in the partition of `key`. It is undated if `date_ms` is 0."""
    tag = tag_of(key)
    prefix = b"{%b}" % tag if 0 < len(tag) <= MAX_ID_BYTES - DATED_SUFFIX_BYTES - 2 else b""
    if not date_ms:
        return prefix + secrets.token_urlsafe(12).encode()
    text = b"%b@t%012x%024x" % (prefix, date_ms, secrets.randbits(96))
    return b"%b%08x" % (text, zlib.crc32(text))
