# The last check from outside

Someone who had read neither the database's source nor, until then, [the checker](../checker) listed
what the documents promise, compared that with the checker's list, and ran it on commit `e5baa7a`,
after the last fixes. **No run lost anything or gave a wrong answer.** One promise is still not kept.

All nodes ran on 16 cores of one shared machine, whose load average reached about 80. Every seed was
new and was run once, and these are all the runs.

## The checker's own faults

A round deals each of the 23 faults once.

| Seed | Lanes | Partitions | Faults dealt | Attempts recorded | Writes committed | Result |
|---|---|---|---|---|---|---|
| 100 | 1 | 2 | 23 | 51,843 | 12,989 | all 14 checks pass |
| 101 | 2 | 3 | 46 | 118,747 | 29,102 | pass |
| 102 | 3 | 2 | 23 | 64,655 | 15,659 | pass |
| 103 | 3 | 4 | 46 | 114,402 | 26,507 | pass |
| 104 | 1 | 1 | 23 | 53,450 | 12,850 | pass |
| 105 | 1 | 3 | 46 | 103,253 | 25,306 | pass |
| 106 | 2 | 1 | 23 | 68,352 | 17,209 | pass |
| 107 | 2 | 4 | 23 | 62,005 | 15,527 | pass |
| 108 | 1 | 2 | `bare-majority` alone | 12,892 | 678 | **fails**, as known |

In seed 108 two zones were killed and one came back with its disks intact. Nothing committed for the
90 s that the checker waits, so `incidents` failed, and `enough` with it. The other twelve checks
passed, and service returned once the third zone did. So it is delay and no wrong answer, as
[guarantees.md](../docs/guarantees.md#where-it-needs-an-operator) says. But service does not return by
itself with a bare majority, which was a goal.

## Promises that no fault demanded

Three promises of service were neither checked nor listed as unchecked:

- With two lanes or more, one dead sequencer and one restarted need no operator.
- When a lane loses two sequencers, other lanes take its requests.
- A partition needs only one replica.

So a throwaway script dealt these under `checker load`, and `checker check` judged the histories. After
each fault it demanded a write to 40 tags while the dead stayed dead. It also stopped every node in
turn with SIGTERM, demanding exit code 0, and emptied nodes and ran `lockstep replace` at the same address.

| Seed | Lanes | Partitions | Faults dealt | Attempts recorded | Result |
|---|---|---|---|---|---|
| 110 | 2 | 3 | 12 of one dead and one restarted, 15 SIGTERMs, 4 replacements | 116,349 | pass |
| 111 | 3 | 2 | 18 of one dead and one restarted, 15 SIGTERMs, 4 replacements | 133,196 | pass |
| 112 | 2 | 2 | every pair of every lane and partition killed, twice: 24 | 123,145 | pass |
| 113 | 3 | 2 | the same: 30 | 148,918 | pass |

The restarted sequencer served within 1.2 s each time. The faults took about the first half of each
run, and `majority` and `caught-up` had nothing to judge. `make chaos` does not repeat these runs.

## What is not covered

[The checker's list](../checker/README.md#the-promises) is now complete as far as this reading went.
What matters most in it:

- **`fsync`.** A killed process keeps its page cache, so no run here says anything of a power cut.
- **Peak load.** The checker makes about 1,000 attempts a second, on at most 21 nodes. It judges no wait.
- **Time.** No run lasted much over two minutes, so no id reached its ten, and no clock jumped.
- A full disk, TLS and tokens, a new address, the repair of a replica whose hash differs, and the retries
  of the clients that ship.

No result contradicts a promise in README.md or guarantees.md.

## The change to the checker's model, `7aa80f2`

It taught the model that a request which leaves a record may return at most 64 KiB. **It is as strict
as before, and it can fail.** The contract changed, in api.md, and the old checker rejects seed 102's
history, so it had to follow.

The model demands `too_large` over the limit and forbids it otherwise, to the byte. `market` now skips
an audit that has an id and got `too_large`, but such an answer has no rows, and `replay` still judges
it. Final audits are never skipped. The path is reached: 47 and 55 answers in seeds 100 and 102. To see
it fail, one attempt of seed 102's history was doctored at a time:

| Doctored | Rejected by |
|---|---|
| a small market's audit, with an id, gets `too_large` | `porcupine`, `replay` |
| a drop's audit, with an id and under the limit, gets it | `replay` |
| a drop's audit without an id gets it | `replay`, `market` |
| a committed claim gets it | `replay`, `market` |
| a read that got it loses its id | `porcupine`, `replay` |
| a committed read over the limit gains an id | `porcupine`, `replay` |

Only reads reach the limit. No call in the load returns that much, so that half of the rule is modelled
but not tried.
