# Watches

A game server could learn of a sale only from [the feed](feed.md), where every filtered reader made the replicas decode every trade: 1.7 cores a reader at peak.
[The manual](../docs/watches.md) says what a watch does.

## Where the changes come from

| Option | Why not |
|---|---|
| the change log | It needs recording, lies with a transaction's host and not with its rows, has a deposit's amount and no value, and waits for complete epochs |
| mark the prefix as changed, and read it again | A wallet's change would copy its 200 items |
| wait for complete epochs | One stuck loan would stop every watch of its partition. A complete epoch can also lack a sum that was carried forward |
| **keep the prefix's writes until no unfinished task may write there** | Chosen. It is the test that [reads](reads.md) use, so a stuck sale holds up only the watches of its rows |

Every way to fall behind has one remedy: the watch wants a copy again. That covers a slow reader, a token over its share of the thread, and too many kept writes.
Closing the call would have been simpler, but one stall would then copy 100,000 players and not the few that changed.

A copy waits for a floor that was asked for after it came. So no client has to say which epoch it has seen, and a restored cluster needs no special case.

## Who serves

The active replica has each epoch first, but checkout waits for it, and it changes with the lane's leader. Following it would cost a fresh copy of everything at each handover.
So a client stays with the replica in its zone, and a trailing replica with watches becomes *prompt*: its follower feeds it each epoch and each row set at once.

Only the Rust client calls replicas. The other clients and HTTP call a sequencer, whose API threads run the Rust client's hub, one for each token. So failover and moves are written once.

## Numbers

8 partitions and 2 lanes on an idle machine of 32 cores, 1 ms between zones, 16,000 trades/s among 100,000 players with a Zipf exponent of 0.5, 8 s a run. Every player is watched, and the reads are
10 for each trade, of bounded age. A lag counts from the first answer of the change's epoch. The first three runs of each row are from before prompt reads, and the last three after.

| | Checkout's p99, ms | The lag's p99, ms | Replicas' CPU-s |
|---|---|---|---|
| plain | 14.3, 15.6, 14.8; 15.0, 14.2, 16.2 | | 9.4 to 10.9 |
| watches | 15.3, 16.6, 15.3; 14.9, 13.8, 19.0 | 9.9, 10.3, 11.1; 11.1, 11.5, 10.7 | 13.8 to 19.2 |
| reads | 22.4, 22.7, 16.9; 16.9, 14.0, 23.0 | | 46.6 to 52.0 |
| both | 19.7, 15.6, 22.9; 18.7, 22.5, 16.3 | 11.1, 7.7, 11.3; 11.2, 11.6, 10.3 | 49.1 to 54.8 |

No watch needed a second copy. The lag meets its target of 20 ms. **With both, checkout's median p99 rose by 29%, where the target is a fifth.** The runs fall into two groups: every p99 above 17 ms came with a generator that was
itself 1.7 to 2.4 ms late at p99, and not 1.1 to 1.5. That suggests the machine, but it happened in no plain run.

Watches cost the replicas about 25 µs a change at this rate. That includes feeding trailing replicas each epoch, which was not measured apart.

Through a sequencer, on a busy machine with one write at a time, the lag's p99 was 2 to 8 ms in every client, with 10 watches and with 50,000.

## Prompt reads

A client that writes has seen epochs that trailing replicas lack, so its reads went to the active one. A replica that declines such a read now asks to be prompt too.
In the runs above, the share of reads that were served in the client's zone went from 50% to 84 to 96%, for about 5% more CPU on the replicas. Half was the luck of one leader in that zone.
Checkout's p99 did not change beyond the noise. A read's p99 was 2.6 to 7.2 ms, with the generator's own lateness in it, so **one round trip and 1 ms is still not shown.**

## Filtered readers of the feed

The replicas' CPU beside 100 readers of quiet tags, over that beside one. 3,000 trades/s on two partitions of a busy machine, one run each.

| | Times |
|---|---|
| before | 3.2 |
| a quiet reader's pause doubles from 20 to 160 ms | 2.4 |
| and each uncompressed block's tags are indexed once for all readers | 1.7 |

What is left is the calls: about ten rounds a second for each reader, to every partition. A reader that is behind still opens every block.

## Wrong guesses

- **That a cold copy's rows stay until it is tried again.** In seed 315000025 a cache of 321 bytes lost them every time, and the watch never began. A copy that is cold twice now pins its tag.
- **That a copy's wait can count from its arrival.** Copies stand in line, so each batch of 256 cold ones then rested for an eighth of that, and 50,000 took 12 s to open. They now take 0.6 s.
- **That a pin may give way when the cache is overfull.** In a draw of seed 120002900 the copy's own rows overfilled a cache of 1,813 bytes, so each load was dropped before the next try.
  An overfull cache now keeps the tag that has been pinned longest. Keeping all of them would let 256 copies of each call hold 8 MiB each.

## Fresh seeds

Of 2,500 seeds from 320000000 on, four failed on `971c9037`. Two are about watches: each showed a blind key after `SilentRot`, which changes a row along with its checksum. The simulator rots only those keys because nothing used to read them, and a watch of the whole tag does.
One replica serves a watch, so nothing compares it. Whether the watch then gets a fresh copy once its replica is repaired has not been checked. The oracle is unchanged, so those seeds still fail.
