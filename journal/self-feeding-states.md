# States that feed themselves

## The problem

A power cut of 3 s on 30 machines cost 21 s of service, with a sequencer at 100% long after the restart. A saturated sequencer reports late, late reports look like an outage,
and an outage made more work. So we looked for all work that grows with a backlog, an outage or the number of partitions.

## What was found

| Work | Now |
|---|---|
| Each status broadcast sorted all partitions' stuck locks again: 2 to 9 ms, 300 times a second. | It judges only its own lane's partitions: 0.03 to 0.13 ms. |
| Each change to a list of stuck locks was broadcast within 10 ms, however long the lists were. | Between regular broadcasts, such news is limited to 13 MB a second. |
| While a partition was down or behind, every sequencer decoded every crossing trade twice more. | It reads their [summaries](skew.md#summaries). |
| A replaying leader stood in for two other lanes, and so assembled the log three times. | It replays its own first, and a leader that is gaining counts as leading. |
| A replay looked for hot keys in every old epoch. | It skips them. |
| Slices trickled out while their sequencer assembled. Replicas tried all three dispatchers, and asked for row sets that other lanes had not reached. | A sequencer that has just started assembles first. |
| While all three replicas of a partition replayed, each was asked to mirror its row sets to the other two zones. | They are asked only if one of them is current. |

The last two were measured together, on 16 partitions and four busy cores, at 16,000 trades a second with half crossing. Replicas needed about 270,000 row sets.

| | Before | After, two runs |
|---|---|---|
| row sets asked for | 1,011,000 | 702,000; 593,000 |
| relayed messages | 249,000 | 82,000; 84,000 |
| changes of dispatcher | 728 | 365; 504 |
| seconds until all served, with other work on the cores | 7.9 | 7.8; 9.3 |

## Where the seconds go

On an idle 32-core machine, 48 partitions and 8 lanes carried 80,000 trades a second, half of them crossing. All were killed after 11 s, before the last two changes.
From the restart, processes were up and leaders elected in 0.6 s. Nothing committed for 5 s, with the machine 85% busy and a flat profile, and all served after 10.2 s.

So the time is not in any timer. It is the replay: sequencers assemble all since the oldest checkpoint, and replicas run up to 10 s of trades again, with their loans.
It has [since been shortened](replay.md).

In the simulator, 20 partitions at 10,000 trades a second recover in 0.5 s. At Zipf 0.99 they take 2.5 s, because the replay of a busy key makes one trip for each beat since the checkpoint.
