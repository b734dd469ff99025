# H8. A flow stayed shut for ever after a lane's outage

**How it showed.** After a lane had been down for 3 s, one sequencer refused a token's larger prefix reads as `overloaded`, on an idle cluster, until it was restarted (`shut_line.py`).

**Cause.** Only an arriving grant let parts out of a gateway's line. When a request that had been granted in part timed out, its grant passed to the parts behind it.
The line was then owed nothing, so it asked once more and fell silent. If that one ask was lost, a debt stayed at the front for good, and the line had always "stood too long".

**Fix.** When ended requests leave a line, the parts that the grants now cover go through at once. So a part waits only while its line is owed a grant, and such a line repeats its ask.

**Test.** `parts_that_an_ended_request_leaves_covered_go_through_without_another_grant`, in `gateway/lines.rs`.

**Cost.** None.
