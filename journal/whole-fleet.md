# The whole fleet

## The questions

[Two earlier runs](full-fleet.md#471-machines) refused nearly all of the drop, and lost their final check. One machine cannot hold 2 TB, or give a one-core host a drop whose buyers are on 199 other partitions across a real network.

1. **A rehearsal:** does that host carry 60,000 claims a second, and does an empty replica of 10 GB serve within a minute, when only those two partitions have the brief's machines? The other 198 run on the thirty machines, with small inventories.
2. **The whole:** does the brief's fleet hold 2 TB at 400,000 trades/s, through the drop, pauses, a zone's loss and a replica that is 30 minutes behind, and pass the final check?
