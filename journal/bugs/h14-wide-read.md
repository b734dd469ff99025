# H14. One read of 200 partitions held up checkout

**How it showed.** A read borrowed 1 MB from each of 200 partitions. Each loan was sent again 38 to 123 times, and payments on another partition waited for 9 to 30 s (`read_of_every_partition.py`).

**Cause.** The loans queued on the way to their host, and so were late. The host asked for all of them again every 40 to 400 ms, and each request put another megabyte in the same queues.
Fragments were repeated in the same way, and nothing bounded how many were on their way.

**Fix.** Asking has two steps (`exchange/inbox/requests.rs`).

- What is repeated is only a *probe*. Its reply holds at most 4 KiB of row sets, and offers the others by their size.
- An offered row set is requested once, when it has room, over the route that brought the offer. Links keep their order, so no earlier copy is still on that route. The request also waits while late
  loans of the same epoch are still coming in unasked.
- All open requests of a replica together are for at most 4 MiB, and small row sets go first. A request that times out is followed by a probe, and not by another request.

**Tests.** The stories of `crates/sim/tests/wide_reads.rs` read 32 partitions over slow links, and count the copies.

**Cost.** A lost or replayed row set above 4 KiB takes two round trips, and a replica fetches at most 4 MiB in each. The messages have changed.
Loans up to 1 MiB are still sent once unasked, so a wide read still puts all its bytes on the links at once. A route that brings nothing for 400 ms cannot be told from a dead one, and another is then tried.
