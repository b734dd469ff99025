# H3. Copy-forwards that freed nothing took the room of those that would

**How it showed.** `a_stand_in_that_had_no_room_for_a_backlog_copies_it_forward_once_it_has` failed on 4 draws of 12, and on all 12 after `e8a5379b`. That commit mended
`a_partition_that_dies_in_a_burst_of_writes_fills_no_log`, which had failed on 12 of 16. Both stories were right, and are unchanged.

**Causes.** A log that lacks the room for one whole round of copies is not trimmed until the outage ends. Three kinds of copy used that room for nothing.

| Copy | Now |
|---|---|
| Of a large backlog whose last copy was not yet stored, although its replicas were alive and only slow | made at once only if two replicas have also missed a report |
| Of the lane's own backlog, while the stand-in had no room for its ward's | made only if it holds back the truncation point more than the ward does, or after the usual number of windows |
| By a stand-in that had not yet assembled the epochs that the log needs to drop | waits until it has |

The stories now pass on 12 draws of 12, and on 24 of 24.

**What failed** for the first kind. Each left the second story failing on 10 to 12 draws of 16: copying only if the partition had had no work since its last copy, or none in the
epochs that the log may keep, or only once two reports had lapsed, which takes 3 s.
For the second kind, holding back only the copies of small backlogs made `…copies_forward_what_remains_of_it` fail on every draw.

**Still open.** If all three replicas of an idle partition die at once, that is noticed only after a second.

`…copies_forward_what_remains_of_it` failed in its set-up on 1 draw of 12. The lane died before it had made a copy-forward of its own, so its deputy's copy was smaller, and the stand-in did have room. The set-up now waits for that copy, and the demands are the same.
