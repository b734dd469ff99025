# V11. The other items: what did not show, and what is open

## Tried, and did not show

All with the smallest budget, of 512 MiB.

| Item | Trial | Result | What bounds it |
|---|---|---|---|
| code that a stuck task holds | deploys of 1 MB beside trades that wait for a dead partition (`code_behind_stuck_task.py`) | 6 committed, and the rest were refused. Peak: 38 MiB | while a partition is down, each sequencer takes deploys of only a 64th of its share for the log |
| a shared loan's rows, and its writes | 80 calls at once on one key, each of which borrows or writes 7 MB, at the price of a cheap call (`large_shared_loans.py`) | most were refused. Peak: 262 MiB, against 202 before the calls | a call that passes its allowance must pass the gates again at its true price |
| one transaction's loans | 7 MB from each of seven partitions, in the same script | no higher peak | 8 MiB from each of up to 8 partitions, and 1 MiB from each of 64 or more |

With 200 partitions the last can take 200 MiB, so it has since been [given a share](v11-loans-without-share.md).

## Open: a forged table of tokens

A table that is written into a stopped node's folder, with a right checksum and a higher version, spreads by gossip until a sequencer next reads the catalog. That is within 2 s while a partition runs.
`known_issue_v11_a_checked_copy_does_not_take_a_forged_one` shows it.

Gossip could refuse copies that nobody has checked. But a revocation that only a restarted node knows of would then not spread while no partition runs. And whoever can write a replica's folder can as well
forge the catalog in its checkpoint, or any row. Closing this needs a key that is kept off the disk, and signatures on what is stored.
