# The configuration in the epoch log

**Problem.** A cluster's shape lived in each node's cluster file, and every core computed `slot % partitions` for itself. So nothing could change while the cluster ran.
A change log, moving slots and rolling upgrades each need a setting that changes at one point in the order. Each would have built its own mechanism.

**Choice.** One numbered `Config`. Each epoch record names its version, and the record that begins a version carries the value. The epoch leader takes a change by
compare-and-set. Every partition gets the value in its slice of that epoch, so it reaches a partition that is down by the same copy-forwards as any other slice.

## Where the value lives

These were argued. Only the last was built.

| Option | Why not |
|---|---|
| In the catalog, like the tokens | Sequencers plan by the slot map, and cannot read the catalog without a partition. A dead partition would hide it |
| In every record | A full slot map is 16 to 26 KB, and each of 200 records a second goes to every sequencer |
| In a Raft snapshot | The epoch log has none, and sequencers that are not members would need a second path |
| Trim only up to a record that states it | It doubles the lag of trimming, on which all the bounds on memory rest |
| **Restate it in the record that moves the truncation point** | |

Only one version ever needs restating: that of the new truncation point. Later versions began after it, so their records are still there. The leader looks the value up in its own
chain of committed records, so a takeover scans no log. It moves the truncation point only to a record whose value it has. In 300 seeds the simulator saw 474 records restate a
version that had been replaced by then.

## The slot map

It is a list of owners that repeats: slot S belongs to `owners[S % length]`. With 16,384 entries it can say anything. A new cluster's has one entry for each partition, so it keeps the old
placement, encodes in a few bytes, and stays in the first-level cache. A look-up is the same division as before, and one load. A flat table would save the division and take 32 KB of cache.

Alone in a loop with 200 partitions, both the remainder and the look-up take 1.20 ns (AMD EPYC, best of 300 runs of 100,000). Whole trades were not compared, since the machine was busy.

A third of the simulator's seeds begin with an uneven map, which would find a core that still divides. A real node refuses a genesis with any
other map than a new cluster's. [Moves](moves.md) change it later.

**Wrong guess.** That the look-up was equivalent to the remainder. A hint may name a partition that does not exist. `partition % lanes` gave that one a lane, and the table panicked. Forty seeds
passed, and the next batch found it in seed 6.

## Formats that can gain variants

The encoding has no optional fields, so a released struct is frozen. Real enums around `EpochRecord`, `Slice`, `Summary`, `Label` and `Config` would have put a `match` at every use, for one variant.
`first_variant!` encodes the plain struct as an enum's first variant instead. The bytes are the same, and the format that needs a second layout writes the enum.

A record's hash was that of its re-encoding, which a build with other types would compute differently. A `SealedRecord` now travels as the bytes that its leader wrote, and the hash is theirs.
Members share those bytes with their log. Other sequencers keep about 100 bytes more for each epoch, and 25 for each lane.

`Hello` starts with the range of formats that its sender speaks, and ignores fields at its end. The identity file's format may be a range. Nothing yet writes or behaves by the format in `Config`,
since there is only one.
