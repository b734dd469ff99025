# P57, P58 and P59. `lockstep timers` could not cancel or list what it promised

**Found by** an independent test of the operator's tools, by a model.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| P57 | `--cancel` of a listed sent call exited 3, and the call then paid | It deleted only a timer's row, and a sent call starts in its sender's parcel | It searches the queues, and rewrites the parcel under a check of its value. A call only ever moves from a parcel to a row, so the row is tried again last | `sent_call_cannot_be_cancelled.py` |
| P58 | With one partition down it listed nothing, while `status` advised it | The first queue's error ended the command | It lists the queues that answer, says how many did not, and exits 8 | `timers_beside_dead_partition.py` |
| P59 | An argument such as `-1` could not be named | The parser took it for a flag | `--cancel` takes any two words | `timer_with_dash_stays.py` |

**Cost.** To cancel a sent call that has no row reads all queues once, as a listing does.

**Left.** `--failing` does not show a call that is overdue in its parcel, since a parcel has no time. That goes with H102.
