# Leads on storage and catching up

Earlier entries left these open or unsure. Each was tried on real processes, on three shared cores and with folders in memory, unless it says otherwise.

| Lead | What was found |
|---|---|
| [A replica's memory creeps up](earlier-figures.md) | With 512 MB, ids of 30 s and 3,000 trades a second, replicas took 80 MiB after a minute, 110 after five, and 115 to 124 from the twelfth to the twenty-fifth, with no trend |
| [A backup or an export gets trades refused](full-fleet.md) | In `returns_under_load.py` a replica fetches 200 MB beside a base and an export. At 8 MB of writes a second none of 2,329 was refused. At up to 100 MB, on full cores, 4 of 6,970 got `overloaded`. For small disks see [H47](bugs/h47-snapshot-takes-the-room.md) |
| [A bit flips in a cursor's variables](own-tables.md) | Not tried: no interface can flip one. A wrong length fails the row's checksum, and a step back fails the check of order. A step forward to another entry's start would pass. It is among the memory that the guarantees leave unchecked. The same flip in a file is caught: `a_table_that_has_lost_a_whole_entry_…` |
