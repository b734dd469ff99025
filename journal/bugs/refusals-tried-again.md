# Three reports of refusals, tried again

Each came from one earlier run, and had no script. No code changed. The first two ran once on an idle machine of 32 cores, with four partitions.

| Report | Script | Result |
|---|---|---|
| Refusals went on for 3 to 9 s after a burst | `refusals_outlast_a_burst.py` | Two bursts of a million trades a second had 71 and 63% fail. In the second after, 3 and 10% did, and none later. The first report also had an export running on two cores, which was not repeated |
| [Restarts in a flood](../final-check.md) got served trades refused | `restarts_in_a_flood.py` | At 100,000 trades a second, a sequencer and a lane's majority came back without a refusal. A partition's return failed 0.01% of the other trades, against 0.11% while it was down |
| | the same with `RATE=600000` | 20 to 42% of the other trades failed in every second, with or without a fault. After the partition's return it was 36%, against 31% while it was down, which the script counts as the bug. The report had 84 to 89% against 39%. The partition's own trades were refused for about 4 s after its start |
| After a killed `resize --dir` had removed lanes, adding them again failed | `lanes_after_a_killed_resize.py` | They were added in 2 to 7 s, after a kill in the stop, one just after it, and one that came too late |
