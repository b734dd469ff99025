# V11. The other items: what did not show

All with the smallest budget, of 512 MiB.

| Item | Trial | Result | What bounds it |
|---|---|---|---|
| code that a stuck task holds | deploys of 1 MB beside trades that wait for a dead partition (`code_behind_stuck_task.py`) | 6 committed, and the rest were refused. Peak: 38 MiB | while a partition is down, each sequencer takes deploys of only a 64th of its share for the log |
| a shared loan's rows, and its writes | 80 calls at once on one key, each of which borrows or writes 7 MB, at the price of a cheap call (`large_shared_loans.py`) | most were refused. Peak: 262 MiB, against 202 before the calls | a call that passes its allowance must pass the gates again at its true price |
| one transaction's loans | 7 MB from each of seven partitions, in the same script | no higher peak | 8 MiB from each of up to 8 partitions, and 1 MiB from each of 64 or more |

With 200 partitions the last can take 200 MiB, so it has since been [given a share](v11-loans-without-share.md).
