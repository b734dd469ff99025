# State transfer by files

**The problem.** An empty replica of 10 GB served after 157 s under 2,000 trades/s, and one that was 30 minutes behind after 320 to 428 s. The target is 60 s.
Rows were compared by digests, in rounds. But a trade changes its item's key, so after 30 minutes nearly everything differs. Both siblings also read their whole stores before any offer.

**The roofline.** 10 GB of rows are 12.5 GB of files when fresh, and up to 17 with dead rows. At 300 MB/s that is 42 to 57 s. A prototype without cores or TLS took 34 s at 430 MB/s, for 12 CPU-s where rows took 106.

**The design** is in `executor/src/repair/transfer/mod.rs`. The store gives a run of opaque pieces, so the cores number, pace and resend them, and the simulator runs that code.

## Measured

`tests/speed/transfer.py --players 25000 --seconds 35 --link-mb 300`: an eighth of the size, one run, on a busy machine with the sequencers on the replicas' disk.

| | Serves after | Median second's p99: calm; fetch; proof | Proof takes |
|---|---|---|---|
| empty | 6.1 s, for 1,511 MiB | 15; 26; 20 ms | 11 s |
| stale | 6.6 s | 15; 21; 20 ms | 14 s |

At full size, with `--logs /dev/shm --seconds 62 --link-mb 300`, on a quiet machine, in one run: the empty replica served after **43.2 s** and the stale one after **44.6 s**, for 12.5 GB at the link's rate.
`status` showed no refusal in any sample, taken every 5 s. The stale store was the one with which the run began, and the donors had few dead rows. The run was stopped before its final check, which takes minutes, so it has no p99.
The proof was a fifth done after 17 s. Two earlier runs gave nothing: they outlasted a limit of 450 s, and the script printed only at its end.

Two later runs served after 44.4 s on a disk, and 52.8 s in memory beside a drop. A time limit ended both in their final checks again, so the p99 at full size is still unknown. Allow the script ten minutes.

## Choices

| Question | Choice | Why |
|---|---|---|
| Prove the hash before serving? | Only for stores of up to 32 MiB | A whole scrub takes longer than the copy. On probation a replica sends no hash, vouches for no digest, holds up no watermark and is the last to be made active, so a donor's wrong row never counts twice |
| Follow with each newer version, or with commits? | Commits | Merges rewrite the base, and on a tight disk all of it every few seconds |
| Stage the commits, or apply them? | Apply them, with merges running | 100 MB that are overwritten at 6.5 MB/s, over a link of 10, add up to 400 MB on a volume of 256 |
| Keep the archives? | Yes | They cover a hiccup in a drop, the replay after a transfer, and a link that is slower than the checkpoints but quicker than the slices |

**The cost.** All files travel, dead rows included, however few rows differ. A large, cold store that has missed little is now slower to repair over a slow link.

## Wrong guesses

- *Following ends by itself.* With syncs of 0.3 s the recipient always had one more commit to store, and never finished. Small commits are now joined, files are synced side by side, and the donor stops following once little is outstanding.
- *That rule can replace "all has been read".* A tiny store on a slow disk then followed for over a minute. Either now ends it.
- *Commits are the cheapest way to the present.* After a burst, a store of 6 MB had 44 MB of them. The donor now sends one new base when that is smaller. In `kept_copy_replays_slowly` this is marginal, since that base has up to 16 MB of dead rows: it served after 21 and 22 s in two runs, and missed the 25 s in one of an earlier draft.
- *A second base is always worth a try.* Under a lasting load it only doubles the time before the replay. It is now sent only if the first is half done when the commits outrun it.
