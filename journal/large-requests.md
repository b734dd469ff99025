# Large requests: sharing bytes instead of copying them

## The problem

A request, a loan or an answer can be 8 MiB long. On its way a request is wrapped as a section, a log entry, a part, a slice and a frame at each hop, and every wrapping and
unwrapping copied it, on the threads that order and run all other requests. One such request [delayed its lane by about 70 ms](admission.md), and could depose the lane's leader.

## What changed

- **The codec shares large strings** (`model/src/codec/shared.rs`). A marked field of 256 KiB or more refers to the frame or log entry that it was decoded from, and is written to a socket from where it lies.
  It shares a buffer only if it is at least 7/8 of that buffer. Otherwise a small slice for a dead partition could keep megabytes alive that no budget counts.
- **A receiver copies a frame once,** into a buffer of exactly that frame's length. It used to regrow the buffer, and then copy each field out.
- **A slice refers to a large hosted transaction** in the log, and a dispatcher passes on a run of row sets as it came, unless the run has repeats.
- **A replica's write buffer grows by adding runs.** One tag's writes all go to one pile, which used to be moved whole each time that it doubled.

## Measurements

The cluster had 3 lanes and 3 partitions, with its data in memory. One large request at a time went to a follower of lane 0. Other work kept the machine's 32 cores at a load of 35 to 70,
so the counts of copies are reliable and the times are rough. Each cell gives the figure before, and then after.

| Request of 8 MB | Copies: all nodes | the busiest sequencer | the busiest replica | CPU in ms: all nodes | Longest wait in ms: first run | second run |
|---|---|---|---|---|---|---|
| a call with 16,384 arguments, cross-partition | 75, 17 | 13.1, 3.1 | 3.3, 2.1 | 208, 110 | 62, 39 | 89, 39 |
| 32 puts, on one partition | 60, 25 | 12.5, 3.0 | 10.3, 5.0 | 144, 124 | 145, 102 | 50, 43 |
| 32 puts, on three partitions | 132, 53 | 12.4, 3.9 | 10.5, 5.8 | 350, 299 | 70, 58 | 50, 31 |
| an answer | 27, 15 | 7.7, 4.0 | 4.0, 3.0 | 68, 53 | 18, 15 | 21, 27 |
| a loan | 59, 24 | 4.7, 1.1 | 5.7, 3.0 | 95, 86 | 10, 10 | 7, 11 |

*Copies* are the bytes that the cores' threads gave to `memcpy`, divided by 8 MB. *CPU* is the time of those threads. The *longest wait* is that of a trickle of small
updates beside one large request, and is the median for 11 large requests. The trickle usually waits 3 ms. Elections in the two runs, less planned handovers, fell from 21 and 7 to 6 and 4. A cluster needs four to start.

A sequencer now copies a request once for each frame that brings it. The origin also copies it into a batch, and the leader into an entry. `node/tests/copies.rs` pins those two copies.
With sharing switched off, that test counts 20 for a local request and 32 for a cross-partition one.

Trades cost the same. In 12 pairs of runs at 40,000 a second, built without a profile, they took 75.4 CPU-seconds per million before and 75.8 after. With the profile that was recorded
before this change, they took 4 to 6% more.

## The wrong guess

We had thought that fewer copies would remove the stall. They removed a third to a half of it for a call, less for puts, and nothing that we could measure for answers and loans.
A copy between warm buffers takes only about 1 ms. This is where a member of the lane spent its time on one call, once the codec shared its strings:

| Work | ms |
|---|---|
| writing to sockets, about 3 ms for each peer on loopback | 9 to 15 |
| page faults: the log keeps the entry, so the entry's memory is new | 3.5 to 4.5 |
| reading from sockets | 1.3 to 2.6 |
| CRC-32, once for each frame | 2.2 |
| BLAKE3 of the entry | 1.9 |
| `memcpy` | 1.1 to 2.3 |

A small request is ordered behind the large one, so it waits for each hop in turn: to the leader, to a follower, to the disk, and to the replica if it shares one.

## What is left

- **One request of 8 MiB still delays its lane by 30 to 60 ms** on this machine, and a leader may still be deposed on a busy one. Admission must go on pacing such requests.
  To do better, the bytes would have to travel before they are ordered, in fragments, with only their digest in the log.
- A cross-partition request goes to every lane with its arguments, though only its host needs them. Each member's writes therefore grow with the number of lanes.
- Two large requests that share a frame or an entry are copied out of it, since neither is 7/8 of the buffer.
- A replica copies a put five times: into the frame, by decoding, by reading the old value, into the cache and into the write buffer.
- The origin receives an answer from each of three replicas, and decodes the first on the core's thread. Reconnaissance decodes a call's arguments there too.
- The log's own thread copies each entry into its record.
