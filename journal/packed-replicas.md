# Packed replicas

## The problem

[On thirty machines](where-the-time-goes.md), twenty replica processes woke at each tick, and waited for a core twice as long as they ran. Half of all CPU was the kernel's.
A sequencer wrote one frame to each of them in each phase, and each wrote one back.

## The roofline

The test below has 20 partitions on one lane, and 12,000 trades/s. With ticks of 5 ms, a replica gets three trades a turn.

| | One replica to a process | The limit | Reached |
|---|---|---|---|
| frames a second | 18,800 | about 4,000: 2,400 with the replicas (two phases, both ways, three zones, 200 ticks), and an estimated 1,600 between sequencers | 4,400 to 5,600 |
| the kernel's share of a packed process's loops | | 0 | 13% |
| replicas' CPU-s a million | 153 | 75: the user time that remains | 86 |

So little is left for the driver to gain. The rest is the cores' own work, with a flat profile: no function has over 3.3%. Fewer and larger slices would cut that, as backups that trail would.

## Each change's gain

Five cores of a busy machine, which the generator shared. Runs of 6 s, in turn, without a compiler profile. No trade failed, and every check passed.

```sh
tools/experiment --partitions 20 --lanes 1 --packed --up='--delay-ms 1' -- --rate 12000 --players 48000 --warmup 2 --seconds 6
```

| 20 partitions, 1 lane, 12,000/s | CPU-s a million | Replicas' CPU-s | Frames/s | TCP segments in the run, thousands |
|---|---|---|---|---|
| before | 238, 214, 227 | 11.6, 10.5, 11.0 | 19,000, 18,600, 18,900 | 265, 269, 259 |
| both changes, not packed | 220, 218, 227 | 11.1, 11.1, 11.3 | 19,000, 18,700, 20,500 | 260, 253, 289 |
| **shared threads** | 170, 171, 168 | 6.9, 6.8, 6.6 | 21,400, 20,400, 17,500 | 309, 301, 269 |
| **and trunks** | 156, 158, 150 | 6.4, 6.4, 5.9 | 5,600, 4,700, 4,400 | 135, 129, 120 |

| 12 partitions, 3 lanes, 16,000/s | CPU-s a million | Replicas' CPU-s | Frames/s |
|---|---|---|---|
| before | 206, 201, 216 | 8.8, 8.5, 9.0 | 28,000, 26,800, 28,000 |
| both changes, not packed | 228, 209, 217 | 9.1, 8.9, 9.0 | 27,300, 27,200, 29,300 |
| shared threads | 219, 205, 215 | 7.8, 7.5, 7.7 | 28,900, 30,900, 28,500 |
| and trunks | 201, 200, 220 | 7.3, 7.2, 7.6 | 22,100, 21,100, 21,500 |

- **With 20 replicas in a process, shared threads save 25% of all CPU, and trunks 9% of the rest: 32% together.** The target was half.
- **With four, nothing is saved in all.** The replicas save 16%, but nine sequencers take three fifths of the CPU, and took more. Probably they used the freed cores for more and smaller turns.
- Beside a drop of 8,000/s, with 6,000 trades/s on 20 partitions, packing took the CPU from 306 and 259 to 193 and 185, and the frames from 38,000 and 31,000 to 8,800 and 8,900. The trades' p99 was 42 and 64 ms apart, and 33 twice when packed.
- Not packed, three more pairs in the other order gave 221, 226 and 222, against 240, 225 and 222 before. So we thought that the default cost what it did, but see [below](#on-a-quiet-machine).
- **The waits prove nothing,** since they followed the generator's own lateness. Over all ten pairs of 20 and 12 partitions, the unpacked median was higher than before in seven. That needs a quiet machine.

**Wrong guess: that the frames held most of the gain.** They fell by three quarters, but on loopback a frame is cheap beside the switch to another process and its cold caches. Between machines a frame costs more, so trunks may matter more there. [Thirty machines](where-the-time-goes.md#with-packed-replicas) then saved 16% in all.

## On a quiet machine

`fcd08019` and `fa03ed66` in turn, both without a profile, on an idle AMD EPYC of 32 cores. Runs of 12 s, and every check passed. Its cores waited for their host for 0.1 to 3.8% of the CPU time, most in the second run of `fcd08019`.

```sh
tools/experiment --partitions 36 --lanes 3 --up=--delay-ms=1 --server-cpus 0-25 --client-cpus 26-31 -- --players 720000 --rate 72000
```

| | CPU-s a million | Median, ms | p99, ms | Frames/s |
|---|---|---|---|---|
| `fcd08019` | 172, 195, 178 | 16.4, 20.1, 16.7 | 24, 40, 25 | 53,000 |
| packed | 149, 155, 166 | 18.8, 19.1, 19.9 | 29, 30, 35 | 25,000 |
| `fcd08019`, again | 172, 184, 169 | 16.3, 17.1, 16.0 | 24, 53, 24 | 53,000 |
| not packed | **188, 195, 198** | 17.4, 17.7, 17.6 | 26, 30, 29 | 53,000 |

| With `--drop-rate 60000 --drop-bots 0.3` | CPU-s a million | Trades' p99 | Trades failed | Claims' p99 | Claims refused, of 720,000 |
|---|---|---|---|---|---|
| `fcd08019` | 164, 167, 166 | 78, 113, 74 | none | | 25,851, 66,275, 8,364 |
| packed | 156, 159, 165 | 41, 60, **423** | 0, 0, **3,151** | 60, 116 | 0, 0, 32,043 |

- **The targets, half the CPU and 0.7 times the p99, are missed:** packing gives 0.87 and 1.19. Twelve replicas that share a thread finish a tick later than twelve that have one each.
- **The default mode took 13% more CPU than `fcd08019`** here, and the cause is not known. It is not packing: on another such machine, `8e622c49`, just before it, took 177, 184 and 170, and `7ae3a33e` took 169, 179 and 168.
  Only the first of those pairs had a quiet host, and their figures are as low as `fcd08019`'s here, so the 13% may be the machine's. With two partitions at 125,000/s on eight cores it does not: 42, 39 and 38 against 44, 42 and 39, with p99s of 19, 15 and 15 against 22, 19 and 20.
- **In one packed run of three beside the drop, ordinary trades failed.** No logs were kept, and it is not traced.
  An independent test, by a model, got the same picture on four busy cores, with 12 partitions and 9,000 trades and claims a second each: waits of several hundred milliseconds, and then trades refused as `overloaded`.
  It did so in one packed run of two, and in both unpacked ones, which were worse. At 4,000 trades/s, a pause of all nodes for 0.4 s failed none either way. So a want of CPU would explain that run, and nothing points to packing.

## Threads

Each replica keeps a thread for what blocks: opening its store, founding, and waiting for its jobs at the end. Between those it lends its loop to the process, and any thread that is waiting runs it.
One thread polls for all, and another wakes for each 0.5 ms in which none was idle. That interval was chosen by arithmetic, and not tuned. Several now [wake together](outside-the-core.md#each-change) for a long round.

| Considered, and not built | Why not |
|---|---|
| a fixed few threads, each with its own replicas | A drop's host, or a read from a stalled disk, holds up its thread's others. The right number depends on the load |
| coroutines, so that the loops need not change | Opening a store would block a shared thread, and a coroutine cannot safely move between threads |
| each replica's own `epoll`, nested in a shared one | It keeps a poll and a timer for each turn |
| shared API and helper threads | They took under 1% of a packed process's time. They are many, though: 490 threads for 20 replicas, most of them idle bulk threads |
| restarting one replica inside the process | Eras and upgrades restart every node anyway, and only a new process can change its program. The cost is that a swapped folder restarts its neighbours |

CPU and memory are reported in equal shares, because the allocator and the threads are shared. Measuring each turn's CPU would cost a system call a turn. `busy_share` is still each replica's own.

## Trunks

The obvious design gives the process one identity and addresses each message. But certificates, incarnations, dial-back and the rule that news precedes messages all belong to one name's connection, and each would need a second form.
So a trunk multiplexes *bytes*, and each replica runs its whole connection inside it. That costs a TLS record, a checksum and two copies for each replica's frame.

The first sketch let a channel count as a dial. That breaks dial-back: an old trunk still leads to the process that *used* to be at an address. So a replica keeps its ordinary connection, and both ends judge a channel as a caller.

## What remains

- A replica's results wait for the end of their round of turns, or 0.5 ms, before the trunk is written.
- Replicas' traffic with each other still has a connection for each pair.
- A block that one thread allocated and another freed returns to the first. If that thread then sleeps, the memory may be reused late. No run has filled the budgets of a packed process.
- A zone's kill and restart gave a worst second of 0.6 and 0.9 s when packed, and 0.5 s apart, on these five cores.
