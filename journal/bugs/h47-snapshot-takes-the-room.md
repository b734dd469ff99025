# H47. A long snapshot takes a small disk's room

**Found by** a reading of this journal, by a model: [a donor with 600 MB had reached 1.7 GB](../own-tables.md).

**How it shows.** Rows are overwritten on disks of 3.2 times their size, while an export is read slowly. Writes get `overloaded`, and checkpoints wait, for as long as it runs. No replica stops.

**Cause.** A snapshot keeps its tables. They count against the room, and no merge can free them.

**Not fixed.** Since [V22](v22-deletions-fill-full-disks.md) no commit can use up the disk, and since [P18](p18-signals-stay-quiet.md) the stall is reported. Ending the snapshots of a replica that lacks room was weighed and not built:
a full partition could then be neither exported nor backed up. A fix should end only a snapshot whose own tables would give the room back.

**Where else.** The same reading found that the bound on [a backlog's cold rows](../loads-at-once.md#a-backlog-that-fed-itself) had been seen only in a unit test. `backlog_of_cold_scans.py` tries it on real processes, with 270 MB of rows and a budget of 512 MB.
The cache reached 80 MiB of its 64, and the process 171 MiB. It was not run on a build without the bound, nor with 10 GB.

**Test.** `slow_export_takes_the_room.py` is the expected failure.
