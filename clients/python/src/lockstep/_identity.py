"""Learning who answers at a sequencer's address.

A dead sequencer's address can pass to another node, even of another cluster. So each call names the
node that it is for, and any other refuses it. If the client's cluster has been rebuilt, its caller
must be told, and not kept waiting. The client takes strangers for such a successor if it has once
reached its own cluster, now reaches that nowhere, and finds strangers at two addresses at least,
or two of them behind an endpoint.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from enum import Enum, auto

import grpc

from ._node import NODE_HEADER, Node, trailer, unavailable
from .v1 import lockstep_pb2 as pb

STATUS_TIMEOUT_S = 2.0
SUCCEEDED = (
    "another cluster has taken the place of this client's, and acknowledged writes may be gone. "
    "Check your recent writes with a new client"
)


class Met(Enum):
    """Who answered the last poll."""

    NOBODY = auto()
    OWN = auto()


@dataclass(frozen=True)
class Stranger:
    """A node of another cluster has answered the last poll."""

    address: str
    name: str


def are_successors(met: Sequence[Met | Stranger]) -> bool:
    return Met.OWN not in met and len({it for it in met if isinstance(it, Stranger)}) >= 2


def is_restored(known: pb.Cluster, founding: str) -> bool:
    """Whether a node that answers to the cluster's identity has been restored from its backup."""
    return bool(known.founding and founding) and known.founding != founding


async def own_status(
    node: Node, name: str, cluster_id: str, is_confirmed: bool
) -> pb.NodeStatus | Stranger:
    """The status of that very node, unless one of another cluster answers."""
    try:
        status = await node.status(STATUS_TIMEOUT_S)
    except grpc.aio.AioRpcError as error:
        if (other := trailer(error, NODE_HEADER)).endswith("@"):
            return Stranger(node.address, other)
        raise
    # A node of 0.2.0 gives no ticket, and answers whomever a call is for.
    if not status.ticket and not is_confirmed:
        if (await node.describe(STATUS_TIMEOUT_S)).id != cluster_id:
            return Stranger(node.address, "")
        if status.HasField("node") and status.node.name != name:
            raise unavailable(f"{status.node.name} answers at its address")
    return status
