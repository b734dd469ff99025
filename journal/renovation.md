# Words, layout and the edit loop

## The problem

An outside reader found version 0.1 sound, but hard to take over. It used about thirty private words for things that have standard names, and three words
(*seat*, *generation* and *token*) had two meanings each. One crate, `server`, held the public API, the driver and some protocol. The top level had thirteen folders.
A change to one constant took 66 s to rebuild.

## Words

A word stayed if it names an idea that the field has no word for: lane, cut, slice, bundle, host and loan. The rest were renamed by a script in commit `d1200ba`,
in the code, the metrics and the documents. [The glossary](../docs/glossary.md) has the result. Older commit messages, and the recorded output in this journal, use the old words:

| Before | Now | Before | Now |
|---|---|---|---|
| scout, leg | reconnaissance query, hop | parked, obstacle | throttled, throttle reason |
| parcel, piece | row set, fragment | trouble, pulse | health issue, status broadcast |
| kept | sent log | witness, testimony, finding | recovery peer, response, bound |
| circle, sieve | component, relevance filter | memento, roster | rollback guard, membership |
| mark, horizon | watermark, truncation point | cutter, reign | epoch leader, leader state |
| shelf, stash | slice buffer, copy-forward | journal, ledger | write buffer, hash history |
| feeder, intake | dispatcher, subscription | fetch | state transfer |
| verdict, record | execution result, idempotency record | flight, patience | proposal, timeout |
| crossing, footprint | cross-partition, read/write set | `MOST_`, `LEAST_` | `MAX_`, `MIN_` |

Two obvious names were passed over because they were taken. A pulse is not a *heartbeat*, since Raft has those, and a piece is not a *chunk*, since state transfer has those.

A rename in Rust can change behaviour without an error, because a new name may shadow an old one. So the simulator now prints a digest of every message and answer of a sweep, and
each move or rename was compared by it. The rename did change the digest, and the first guess was shadowing. The cause was harmless: the digest hashed each answer's debug
text, in which two variants had new names. With those two spelled as before, the digest was the same.

The script also renamed a few things that it should not have, such as a flag of the benchmark and, in one document, the header `Sec-Fetch-Site`. It took strings for prose, and so put a space
in a file's name and in a counter's. No test noticed the file, because the script had changed the tests alike. Reading the diff and the output found these.

## Layout

| Option for `server` | Why not, or why |
|---|---|
| two crates, the API and the driver | both need the cluster file, the credentials and the reactor, so the API would have had to own the driver's timers |
| **three: `frontend`, `node`, and `platform` below both** | chosen: only files moved, and the API can no longer reach the transport |

The top level now has ten folders. All tests that are not Rust's own are under `tests/`, and all scripts under `tools/`.

## The edit loop

`make quick` builds only the pure crates and the simulator, with little optimisation, and runs their test programs side by side. With all of the
simulator's tests it took 27 s, so it leaves the three longest stories to `make test`, and plays 100 seeds in place of 400.

The recorded profile is still used by `make build`, because that program is the one that is measured and shipped. The compiler could report each function that no longer
matches the profile, but it cannot tell a renamed function from one that the recording never ran. So `tools/pgo/check` compares checksums of the sources and of `Cargo.lock` instead.
That warns after harmless edits too, but it never misses a change.

## What it cost in speed

Admission by cost, the assertions and stage timing all came after `bfe7069`. At 120,000 trades a second on 8 cores, [three alternating runs](figures/8-cores-after-renovation.csv)
show no difference beyond the noise: 42 to 46 CPU-seconds a million against 42 to 51, and a p99 of 19 to 33 ms against 18 to 45. No other workload was compared.

The whole run took 56 s against 32, though. The time went to the final check, whose large reads were held back for the sake of trades that had already stopped: a flow's
usage faded by a factor in each sweep, so a busy flow counted as active for 25 s. A flow of cheap requests is now forgotten 2 s after its last one. In one run after that change, the check of a million players took 5 s.

## The collapse, on one machine

With `--delay-ms 3`, a crowd of 1,200 players at 40,000 trades a second [goes from a median of 15 to 19 ms to one of 151 to 180](figures/crowd.csv). Refusals were 0%, 0.2% and 14% in three runs,
where an earlier measurement had 37%. That one had 95% of its trades across partitions and this has 92%, and admission has changed in between. We have not found out which matters. The load is evidently near
the edge of the cliff, so a fix should be judged by the median too, and at a longer delay.
