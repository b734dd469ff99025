"""The Python client of Lockstep: `connect` for asyncio, and `connect_blocking` for threads.

Every write carries an id, so the client may send it as often as it likes: again after a failure,
or to a second sequencer when the first goes quiet. A request that did not commit, or is not known
to have, raises an `Error`.
"""

from ._answer import (
    Aborted,
    Committed,
    EarlierCode,
    Error,
    Module,
    Position,
    Refused,
    Saved,
    Unknown,
)
from ._blocking import BlockingClient, connect_blocking
from ._client import Client, connect
from ._feed import FeedPage, FeedTransaction, FeedWrite
from ._operation import Call, Data, Operation, Range, Read, Update, new_id
from ._watch import Watch, WatchUpdate
from .v1.lockstep_pb2 import Cluster, Hash, NodeStatus
from .v1.tokens_pb2 import Token

__all__ = [
    "Aborted",
    "BlockingClient",
    "Call",
    "Client",
    "Cluster",
    "Committed",
    "Data",
    "EarlierCode",
    "Error",
    "FeedPage",
    "FeedTransaction",
    "FeedWrite",
    "Hash",
    "Module",
    "NodeStatus",
    "Operation",
    "Position",
    "Range",
    "Read",
    "Refused",
    "Saved",
    "Token",
    "Unknown",
    "Update",
    "Watch",
    "WatchUpdate",
    "connect",
    "connect_blocking",
    "new_id",
]
