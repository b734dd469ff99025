# Bugs, and what found them

## Found by the simulator

A seed replays only on the code of its time, so each is given as it was before its fix. The first sweep
failed on every seed.

| Bug | Seed, and the check | Fix |
|---|---|---|
| An answer came up to 30 ms after its timeout, because timeouts were looked at every 25 ms. | 0 to 99: unanswered past its timeout | A submission brings the next look forward. |
| A follower panicked inside Raft when it was sent a snapshot: the library refuses to apply what has not synced. | 0, and 163 of the first 300 | Nothing is applied, so we set Raft's applied index ourselves. |
| A new group could commit while some members had never stored a term. One wiped disk then looked like a lost majority, and the cluster waited for an operator. | 41: no recovery | Nobody votes until every member has a term. |
| A replica waited for ever for a dropped parcel. Its own report reopened the epoch in the partition's mark, so nobody said that the parcel was gone. | 204: no common epoch | Marks only grow. |
| **An id took effect twice.** Each resent copy got a new deadline, so a request that waited long enough outlived the record of its id. | 13, 164, and 33 of the first 1,000 | The deadline is fixed when the request arrives. |
| **A refused request took effect.** One copy was told `id_reused`, and a second ran after the other request's record had expired. | 472 | With a copy unaccounted for, the answer is "unknown". |
| **A partition was lost for good.** Stale word that slices or parcels were gone made replicas with good checkpoints overwrite them with an older sibling's. In the end all three lacked what had been trimmed. | 6, 256, 394, 857: no recovery | "Gone" names what is gone, and a replica fetches only while it still lacks that. A checkpoint counts towards a mark only if it can be replayed. These went in together, and we did not tell apart which seed needed which. |
| A fetch that outlasted the replay window never ended. The log was kept for the fetch but not for the replay after it, so the replica was stranded again at once. | 113, 617: no recovery | The log is kept for 15 minutes from the start of a fetch, while the replica keeps reporting. |
| Deploys were admitted while a partition was down, so its stash grew without bound. | the story of the partition that is down for minutes | Deploys are parked too. |
| A rotten row stopped a partition. Two replicas disagreed and went mute, and the third could not settle it because it needed one of them as its donor. | 728, 1308, 1794: no recovery | A replica under suspicion adds up its stored rows. The one that fails discards its state. |
| A late copy of a request for state made a restarted donor offer a second checkpoint in the same session, and the fetcher mixed the two. The hash check caught it, at the price of the whole fetch. | 3418: corruption that nobody had caused | Rows are asked for by checkpoint. |
| **An id got two different answers.** A copy that had missed its deadline was answered from the record, which by then was of a later use of the id. | 6427, 14401, and 5 of 30,000 | An expired copy answers nothing. |
| **A partition was lost with one disk.** Feeders work out marks apart. One let a parcel go that replica A lacked; another, not knowing, counted A towards its majority and left B behind. Only C could replay, and then its disk was destroyed. | 6457, 30570, of some 40,000 | A replica is left behind only as far as the other two have both finished. One that is left behind neither serves nor donates. |

The last fix left a narrow case that no seed reached, in which feeders that cannot hear each other still
rely on different pairs. So it was replaced: a lane's leader now works out the marks and writes them to the
lane's log, and they take effect with their epoch.

Two checks were wrong as first written, and were corrected:

- A feed from a stash names an epoch behind the horizon, and has no hash for it. The check now demands only
  that the epoch has been released. The verdicts and hashes that follow are checked as ever.
- Only the replica with the rotten row was allowed to report corruption. But a sibling that fetches from it
  rightly does too (seed 246). No other partition may.

## Found around real processes

| Bug | What found it | Fix |
|---|---|---|
| A replaced machine that came back never stopped, if all the nodes that it talks to had been replaced too. | the test that replaces every sequencer of a lane, before `replace` was released | A node that cannot reach a peer asks others for news. |
| A limit on file size killed a node by SIGXFSZ, without a word. | writing the tests of failing disks | The signal is caught, so the write fails and the node says why. |
| The test of a request that outlives its sequencer passed even if the retry had a new id, and so could take effect twice. | breaking the client's failover in four ways, of which the test caught three | It compares the ids. |

Fuzzing has found none so far: see [its entry](11-fuzzing.md).

## Planted, to test the simulator

`make planted` plants 22 bugs. One survived 3,000 seeds at first: a slow load that brings back an old value.
It needs one read to outlast a whole checkpoint, and a slow disk slowed both alike. So single jobs now stall.
