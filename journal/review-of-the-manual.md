# An independent review of the manual, by a model

The manual went from 62,000 to 37,000 words. A model that did not shorten it compared `guarantees.md`, `api.md`, `security.md`, `upgrading.md`, `backup.md`, `runbook.md`, `procedures.md` and `replacing.md` with their text at `1d4e691d`.
It compared text, and ran no cluster. The other pages were not compared.

## What was wrong

No number had changed, but one was misleading in both texts. A partition with one replica refuses requests once such backlogs take 15% of the log's share (`dispatch/health.rs`), and not as they near two thirds. That and all of these are corrected.

| Kind | What |
|---|---|
| Promised too much | any copied cluster rolls differently; every request is answered; any two lanes may be down; tokens can always be changed under overload; the registrars can be changed |
| Promises lost | no minority of fast clocks speeds up log time; empty folders acknowledge nothing in a second history; no answer comes from a vanished or resurrected row; a replica that is catching up gives no hash; no copy of the tokens undoes a revocation; a backup prunes only behind snapshots that it has read back |
| Warnings lost | a restored cluster has no backup running; a 0.2.0 target needs `--retention`; no wider CA in `ca.pem`; a node goes on in a hidden folder; every node must serve before a migration; `unchecked` skips bounds checks |
| Limits lost | the rows that a partition keeps for another; a request's locks beside stuck ones; the row that a cancelled timer leaves |

## Compared with the last release

None of promises 1 to 9 is weaker than at `fcd08019`. The assumptions say more than they did:

- A flipped bit in a read without an id is not caught, a wrong loan whose lender dies is not always caught, and what a checkpoint has stored is not undone. The release said only that a flip is caught at the first result, loan or write that differs.
- The clients keep away from a copy only if most of the epoch log's addresses lead to the original. The release named no such condition.
- A row that is destroyed on all three replicas stops its partition. The release implied that, by assuming that a majority keeps its disks.
- Guessed ids, rolls that a copy foretells, and clocks that are wrong alike were on the release's other pages, and are now assumptions.

## The test of expiring certificates

`702e6045` has `tests/bugs/certificates_expire_unannounced.py` sign with SHA-256. The test keeps each certificate's algorithm field, which is now ECDSA with SHA-256, so the digest has to match.
Its timing and assertions are unchanged, and it still requires the cluster to serve on the shortened certificates. It is as strict as before.
