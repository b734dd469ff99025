"""The Python client of Lockstep, for asyncio.

Every write carries an id, so the client may send it as often as it likes: again after a failure,
or to a second sequencer when the first goes quiet. A request that did not commit, or is not known
to have, raises an `Error`.
"""

from ._answer import Aborted, Committed, Error, Module, Position, Refused, Saved, Unknown
from ._client import Client, connect
from ._feed import FeedPage, FeedTransaction, FeedWrite
from ._operation import Call, Data, Operation, Range, Read, Update, new_id

__all__ = [
    "Aborted",
    "Call",
    "Client",
    "Committed",
    "Data",
    "Error",
    "FeedPage",
    "FeedTransaction",
    "FeedWrite",
    "Module",
    "Operation",
    "Position",
    "Range",
    "Read",
    "Refused",
    "Saved",
    "Unknown",
    "Update",
    "connect",
    "new_id",
]
