# What a trade costs a sequencer

**Problem.** At high load, a lane's three sequencers spent 13 to 20 µs on a trade, against a floor of about 3: 0.55 for hashes and
checksums, 0.6 for sockets, 0.3 for three log writes, 0.4 for one parse and one answer, and 0.5 to 1.1 for planning. Trial patches had halved the cost on a rig
whose replicas executed nothing, and had saved nothing in a real cluster.

**Result.** 17.0 to 17.8 µs became 15.2 to 15.7. **That is far from the floor.** These are three runs of each, in turn, on an idle 32-core machine, with the
build's profile stale for the changed functions:

    tools/experiment --partitions 4 --lanes 1 --server-cpus 0-15 --client-cpus 16-23 --up=--cache-mb=2048 -- --players 200000 --rate 150000 --warmup 2 --seconds 8

The p99 did not change: 13 to 17 ms before, and 14 to 15 after.

## The profile

`perf` on a real cluster of two partitions. That machine was overloaded and had no hardware counters, so the figures are high. They are samples
of three builds that ran at the same time, at 20,000 trades/s each, in one run.

| Threads | Before | With 1 and 2 | With 1 to 5 |
|---|---|---|---|
| API | 2,361 | 1,057 | 979 |
| the leader's core | 1,728 | 1,799 | 1,561 |
| both followers' cores | 1,814 | 1,978 | 1,715 |

The middle build does not change the cores, so its differences there, of 4 to 9%, are noise.

- **The largest single cost was an accident.** The check for unknown fields walks a request along the schema only if it is longer than its decoded form.
  But the Rust client wrote `saved_only = false`, so every request was walked. The walk looked up an empty type name for each scalar field, and
  `memcmp` took 29% of the API's samples. The likely cause is that an empty `String` points to no page, which makes a masked load very slow.
- Dated ids cost two parses, each with a branch on 44 hex digits. A history mark costs one string for each message of answers, and did not show.
- **The leader's core seems to wait for memory.** Its samples sit where data is first touched: the batch and the encoded bytes, which another core wrote,
  a request's slot, and the table of waiting writers. Admission's arithmetic hardly shows.
- A third of a follower's time is in the kernel, and the rest is flat. The followers take two fifths of the whole, and nothing in the gateway changes that.

Why the rig misled is a guess from this profile. Real replicas answer later, so more requests are in flight, and their memory has left the cache by the next visit.
Real replicas also make requests wait at gates, which sends a convoy back to single requests.

## Each change

1. **Leave out default values in the Rust client, and look up only real type names.** The walk and its `memcmp` were 1,490 of the API's 4,640 samples in one run, and are gone.
2. **Decode once and encode once.** `wire_call.rs` reads a call straight into its transaction's lists, for every token. `Sealed` keeps the bytes that it hashed for the
   fingerprint, and they become the log's bytes. An id is parsed once, through a table. This is the rest of the API's gain: about a third of what 1 had left.
   Property tests compare the reader with the generated decoder, and the bytes with a plain encoding.
   - The trial patch had a second sealing for borrowed keys, and served only administrators. That would have repeated the limits, the concealment and the routing.
     A short `Blob` needs no allocation, so there is still one sealing. It costs two short-lived lists for each call, which did not show in the profile.
   - Other operations still go through the generated decoder, as does a malformed call, for its error message. They too are encoded only once.
3. **A sequencer's own overdraft is not divided among the lanes.** With ten lanes it covered 150 of a turn's 1,024 requests. The rig carried 191-228k trades/s
   before, and 219-243k with a variant that also made the overdraft 2.5 times as large. This one changes nothing for one lane, and was not measured again.
4. **Answers reach a mailbox in batches.** The core takes the lock once for a run of answers, and holds one reference for each batch of requests.
5. **A request gets the lowest free slot,** so those in flight lie together and in order. The table of waiting writers shrinks after a burst.
   4 and 5 together took 13% off the leader's core, which is little more than the noise. They were not measured apart.

## What failed

**Prefetching** (commit `ca39ad23`). The core fetched a request's encoded bytes when it took the request in, and its slot four visits ahead: on insertion, on a grant, when it
filled a batch, and on a first result. In two runs beside the plain build, the three cores took 2% fewer samples, which is within the noise. So it was left out.
That machine's cores were shared between many threads, which empties their caches anyway. A trial on idle cores might differ.

## Not built

In order of the expected gain. The gains are estimates. The first two are superseded by [convoys](convoys.md).

1. **Convoys, about 2 µs.** The API thread appends a message's calls to one buffer for each home partition, already in a section's form, with a summary for each
   flow: its count, bytes and work at each gate. The core then charges each gate once, reserves memory once, and copies each buffer with one `memcpy`.
   It keeps one ticket for each request, and no `Submission`. It returns the encoded results to the API thread, which decodes them. What the trial lacked:
   - A convoy must **wait in a gate's line as one part.** The trial unpacked it whenever a gate had no overdraft, which is exactly at peak.
     Sample its written keys for `waiting_writers`, and unpack only the requests that write a hot key.
   - Any result but an outcome, a write-off or a timeout unpacks that request by decoding its bytes, with `live_copies` set. So *refused* still means that no copy can run.
   - It must be refused before it is decoded once the tenant's queue is overdue, while still sparing the requests that only travel with a flood.
     Otherwise the API threads outrun the core, and a lane that falls behind stays behind.
   - The simulator's clients must send convoys.
2. **Count waiting writers by sample, up to 0.9 µs when requests wait.** Each waiting trade makes twelve look-ups in that table. A key is hot at 32 waiters,
   so one request in four would do, but the stories of hot keys must be checked against the noise.
3. **Fewer frames from the Rust client at low load.** It sends at the end of every turn, and each frame wakes an API thread. Holding a frame for 1 ms would halve
   those wake-ups, save 2 or 3% of a cluster's CPU at 24,000 trades/s, and add 0.5 ms to the median. It would not help many thin clients.
4. **Hash in batches, 0.2 µs.** An id and a fingerprint take four BLAKE3 compressions, one after the other.
