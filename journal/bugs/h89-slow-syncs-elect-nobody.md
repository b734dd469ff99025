# H89. While all sequencers' syncs take half a second, no election succeeds

**Fixed.** It stopped service while the disks were that slow, and lost nothing.

**Found by** tracing two tests, `recovering::recover_refuses_…`, that had both waited two minutes in vain for a read, once, beside several builds. Their nodes' logs were not kept, so this is the likely cause of that, and not a proven one.
They passed 17 reruns, and with syncs of up to 120 ms. With 250 ms they took 175 s in place of 30, through some 80 terms.

**How it shows.** `slow_disks_elect_nobody.py` reboots the three sequencers with syncs of 250 to 750 ms. Nothing is served for 90 s, and service returns as soon as the disks are quick. With half that delay it serves after about 25 s.
Release 0.2.0 does the same in both cases.

**Cause,** by reading. A vote takes the candidate's write and then the voter's, each behind the other log's writes. The election timeout doubles only up to 1.28 s, so the next campaign begins first.
A leader that does win resigns once a write has waited a second, though no member's disk is quicker.

**Fix.** Members tell each other how long their writes take. An election is given that time, and a leader resigns only if its peers are much quicker. See [slow disks](../slow-disks.md). The script now serves, with no resignation.
