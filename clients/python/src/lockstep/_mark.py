"""The greatest history mark among a client's answers."""

from dataclasses import dataclass

from .v1 import lockstep_pb2 as pb

# A mark begins with its epoch. The rest names its branch.
EPOCH_DIGITS = 16


@dataclass
class Mark:
    text: str
    seen: int = 0
    """The greatest epoch among the positions that the caller has been given."""

    def see(self, position: pb.Position) -> None:
        self.seen = max(self.seen, position.epoch)

    def hear(self, heard: str, checked: str) -> None:
        """Another branch may lack what the client has seen since the call presented `checked`."""
        if self.text == checked or self.text[EPOCH_DIGITS:] == heard[EPOCH_DIGITS:]:
            self.text = max(self.text, heard)
