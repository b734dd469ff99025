"""The greatest history mark among a client's answers."""

from dataclasses import dataclass

from .v1 import lockstep_pb2 as pb

# A mark begins with its epoch. The rest names its branch.
EPOCH_DIGITS = 16


def branch_of(mark: str) -> str:
    return mark[EPOCH_DIGITS:]


@dataclass
class Mark:
    text: str
    seen: int = 0
    """The greatest epoch among the positions that the caller has been given."""

    def see(self, position: pb.Position) -> None:
        self.seen = max(self.seen, position.epoch)

    def hear(self, heard: str, checked: str) -> bool:
        """Rejects another branch, which may lack what the client has seen since `checked`."""
        if (
            continues := not heard
            or self.text == checked
            or branch_of(self.text) == branch_of(heard)
        ):
            self.text = max(self.text, heard)
        return continues
