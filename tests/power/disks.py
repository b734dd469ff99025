#!/usr/bin/env python3
"""What a power cut does to the folders of a cluster whose nodes had synced.c preloaded.

It drops all bytes that were not synced. Each folder keeps either its synced names or its latest.
One sequencer of each lane also loses its last record if that has no note.
`disks.py DIR SYNCED` does that once, to nodes that have been killed, and prints the losses as JSON.
"""

import json
import os
import random
import shutil
import struct
import sys
import zlib
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

BLOCK_BYTES, HEADER_BYTES = 4096, 28

# A folder's names, each with its inode and whether it is a folder.
Names = dict[str, tuple[int, bool]]


def names_in(folder: Path) -> Names:
    return {it.name: (it.inode(), it.is_dir()) for it in os.scandir(folder)}


@dataclass
class Disks:
    dir: Path
    synced: Path
    rng: random.Random
    are_lanes_changing: bool = False
    losses: Counter[str] = field(default_factory=Counter)

    def lose_power(self) -> None:
        for folder in self.dir.glob("???-*-?"):
            old = folder.rename(self.dir / "old")
            self.rebuild(old.stat().st_ino, old, folder)
            shutil.rmtree(old)
        for lane in range(len(list(self.dir.glob("seq-*-0")))):
            for end in self.dir.glob(f"seq-{lane}-{self.rng.randrange(3)}/data/**/end"):
                self.lose_tail(end.parent)
        shutil.rmtree(self.synced)
        self.synced.mkdir()
        for path in [*self.dir.glob("???-*-?"), *self.dir.glob("???-*-?/**/*")]:
            kept = self.synced / str(path.stat().st_ino)
            if path.is_dir():
                names = names_in(path).items()
                kept.write_text("".join(f"{it[0]} {it[1]:d} {name}\n" for name, it in names))
            else:
                shutil.copy(path, kept)

    def synced_bytes(self, inode: int) -> bytes:
        kept = self.synced / str(inode)
        return kept.read_bytes() if kept.exists() else b""

    def rebuild(self, inode: int, old: Path, new: Path) -> None:
        lines = (line.split(" ", 2) for line in self.synced_bytes(inode).decode().splitlines())
        synced = {name: (int(number), kind == "1") for number, kind, name in lines}
        latest = names_in(old) if old.exists() else synced
        names = self.rng.choice([synced, latest])
        self.losses["folders"] += names != latest
        new.mkdir(mode=0o700)
        for name, (number, is_folder) in names.items():
            if is_folder:
                self.rebuild(number, old / name, new / name)
            else:
                kept = self.synced_bytes(number)
                self.losses["files"] += (old / name).exists() and (old / name).read_bytes() != kept
                (new / name).write_bytes(kept)

    def lose_tail(self, data: Path) -> None:
        notes = (data / "end").read_bytes()
        slots = range(0, len(notes), 2 * BLOCK_BYTES)
        number, start = max(struct.unpack_from("<QQ", notes, at + 4) for at in slots)
        path = next((it for it in data.glob("[0-9]*") if int(it.stem) == number), None)
        if not path:
            assert self.are_lanes_changing, "only a log that is being founded or deleted has no end"
            return
        log, last = bytearray(path.read_bytes()), range(0)
        while start + HEADER_BYTES <= len(log):
            length, checksum = struct.unpack_from("<QI", log, start + 16)
            end = start + HEADER_BYTES + length
            if not length or zlib.crc32(log[start + HEADER_BYTES : end]) != checksum:
                break
            last, start = range(start, end), end
        # Damage before a torn record is reported, and so is not a lost tail.
        if last and start % BLOCK_BYTES == 0 and not any(log[start : start + HEADER_BYTES]):
            log[last.start : last.stop] = bytes(len(last))
            path.write_bytes(log)
            self.losses["synced tails"] += 1


if __name__ == "__main__":
    disks = Disks(Path(sys.argv[1]), Path(sys.argv[2]), random.Random())
    disks.lose_power()
    print(json.dumps(disks.losses))
