# Starved leaders, and the first second of an overload

**Problem.** Two misses pulled the election timer in opposite directions. A paused epoch leader had cost one second a p99 of 47 ms, against a limit of 40.
[At five times capacity](levelling-off.md), live leaders were deposed 8 to 16 times a run.

All runs had 12 partitions and 4 lanes, and each figure is from one run. On the *busy* machine, builds ran beside the cluster, and commits varied by 15%. The *idle* one had 32 cores and one disk.

## No regression

We suspected one, since an idle run had committed only 70,000 trades/s on 8 cores. On the busy machine, `a6335d4b` and `e1107c4f` both carried 150,000/s, with p99s of 184 and 68 ms.
The idle machine's cores are slower. It carried about 131,000/s, and its p99 at half of that was 90 to 210 ms: 48 processes use up 8 cores long before capacity.

## The timer

| Change | Why | Result |
|---|---|---|
| After a lone hiccup, a calm follower waits 5 ms longer than that hiccup, and not 2.5 times as long | one silence of 16 ms raised the wait for 1.6 s, at first to 40 ms | simulated, with a failure 600 ms after a hiccup: p99 within 32 ms, and 34 before |
| The second longest silence is remembered for four times as long | with the first change alone, a leader that was often 16 ms late got only 25 ms | not measured apart |
| While any sequencer refuses a flood, the timeout is 12 times the leader's recent lateness, up to 640 ms | silences went from 20 to over 300 ms within a second | 8 busy cores: no unplanned election in two bursts, and two in one burst before |
| In an overload, a handover waits for a whole new set of pings, and slow syncs are no exception | one leader's samples showed the load first, and a starved log thread passed for a slow disk | 5 busy cores: no handover in three bursts, and two in one before |

We do not know that a hiccup caused the 47 ms. On a disk shared with builds, seconds without any fault reached 53 ms, and three pauses of the epoch leader cost 18 to 30.

The idle machine then ran the drop, with all but the second change. Each victim was paused three times and killed once. These are the seconds' p99s of claims, against 15 ms with no fault. Trades did better.

| Victim | Paused | Killed | Restarting |
|---|---|---|---|
| the epoch leader | 31, 31, 24 ms | 26 | 32 |
| a lane's leader | 21, 17, 17 | 16 | 33 |

Every follower waited 20 ms, and won 1 to 4 ms later. We did not try a shorter wait, because the restart is now the worst second.

## The first second

A sequencer's gate starts from 1 µs a request, and a partition's from its replica's last pace. Neither knows that all 48 processes share 8 cores. So on the idle machine, 110,000 to 220,000 requests were soon pending,
against about 20,000 in a slight overload. Log syncs then took 400 to 1,000 ms, and epochs fell from over 100 a second to as few as 10. The first second had 78,000 to 119,000 commits, and the later ones 105,000 to 191,000.

| Option | Result |
|---|---|
| a queue of a third of the length | idle: 110,000 and 96,000 in the first second, against 98,000 and 103,000. The excess is behind the queue |
| 2,048 requests a turn | idle: 99,000 and 119,000, with as many pending |
| **the API's threads sleep up to 8 ms between reads of a flood** | with a fixed 8 ms, they took 1.19 cores and not 1.39. Idle, the refusals' p99 was 56 and 91 ms, against 161 and 140. The sleep now follows the work before it, and that version showed no clear gain on 5 busy cores |
| **a slow start: nine requests for every eight answers** | 5 busy cores: at most 30,000 pending in the first second, against 52,000, and the longest sync was 243 ms, against 526. **The first second's commits hardly changed:** 79,000 against 77,000 |
| a slow start after any overflow | at half of the capacity, 1% of trades were still refused 2 s after a burst. We took stalls for the cause. The queue must now have grown in two turns, and two such runs refused none |
| a lower priority for all but the API's and the logs' threads | 3 busy cores: the refusals' p99 fell from 1,499 to 154 ms, but commits fell by an eighth |
| a lower priority for replicas | there: 774 ms, and partitions were throttled as catching up |
| a status broadcast at once when a flood begins | dropped. It moved one story's wait from 43 to 56 ms, past its limit, although eight other seeds showed no difference. The news now takes up to 100 ms |

The two bold options were then switched on and off together, twice, on 5 busy cores. With them, the first second had 64,000 and 84,000 commits, and the next three averaged 97,000 and 90,000.
Without them, those figures were 60,000 and 63,000, and 88,000 twice.

## A whole partition paused for 2 s

This was `e1107c4f`, at 24,000 trades/s, on the busy machine with real-time priority. The next second's trades had their usual p99, or 21 ms if they named that partition.

| | Trades that do not name the partition | Claims |
|---|---|---|
| even load | p99 7.5 ms, against 7.0. 14 were refused, or 0.03% | |
| beside the drop | 497 were refused, or 1.1% | 96% were refused, and 1% in the next second |

A claim whose buyer is on the paused partition holds the drop's lock, so the whole drop waits. The claims behind it hold their own buyers' wallets, which is probably what the refused trades needed.

## What is left

- **The first second still has 66 to 93% of the later ones' commits.** In its first 200 ms, commits stay at the earlier rate, because the wait grows from about 100 to 300 ms.
- **Compressing the logs takes 7% of the 8 cores,** on threads that every epoch waits for. Up to nine sequencers compress each entry.
- **Cores that are used up, with nothing refused, still cause an election or a handover now and then.**
- On the busy machine the generator is up to 360 ms late at 1M/s, which hides the refusals' time. On the idle one it was within 7 ms at 655,000/s.
