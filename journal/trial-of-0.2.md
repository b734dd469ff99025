# The trial of 0.2

Can a new operator run a secure cluster from the documents alone? A model that had read no source tried, with the README, the changelog, `docs/` and `--help`. The build was one from shortly before the release, in format 16.

No step lost data or gave a wrong answer. The trouble was where the general guides met the Debian package's layout.

## What was tried

Each host was a minimal Debian root with the package, in a network namespace of its own. SSH and `systemctl` were stand-ins, which ran the unit's command as the user `lockstep`. S3 was moto.
The workstation used the archive, and `lockstep bench` sent 100 trades a second. The container image was built, and not run. Nothing ran under real systemd.

| Step | Result |
|---|---|
| deploy on three hosts, with Prometheus | worked as written, with 15 of 15 targets up |
| the examples for Python, TypeScript and Go from their packages, and a trade over HTTP | each gave the documented answer |
| back up, check, and restore a drill | 10,009 rows matched the recorded hashes |
| add a partition on three new hosts | none of 3,986 trades failed |
| hand those replicas to their units | **the partition went down,** as below. 548 trades were refused and 5 were unknown. The benchmark's check failed twice while replicas were down, and passed once they were back |
| add a lane | transactions stopped for 2.3 s, and none of 3,971 failed |
| upgrade two hosts, go back, upgrade all six, finalise, kill a host and replace it | none of 14,865 trades failed, and the longest wait was 81 ms. An early `finalise` and a late return were refused |
| follow the feed through all of that, and export | 36,046 transactions in order. Each `before` was the previous `after`, and the end matched the export |
| erase every host, and restore to a time, from three partitions and four lanes onto one of each | the export was identical, and tokens and a receipt came back |
| migrate a secure cluster of `a27f4ec4` on three hosts | `verify` passed, a token worked, and an old id got its first answer |

## What tripped, and was mended in the documents

| What happened | Now |
|---|---|
| `join` and `replace` run the node in the foreground, and the guide put its files where the units do not look. After a join as root, the unit died with "the disk failed". The trial's script ignored that `status --wait` had failed, and so stopped all three replicas | [the steps for systemd](../docs/resizing.md#under-systemd) |
| New replicas had no credentials for S3, so the backup fell behind. `status` said why | in the guides to resizing and replacing |
| The steps for `join` left out the CA and the token | added |
| `systemctl restart ... && lockstep status --wait` fails on a host, which has no endpoint or token | two steps |
| `migrate` cannot write `/etc/lockstep/cluster.toml`, and still ends with "Start them" | the guide says where to look |
| The runbook denied rolling upgrades, and asked for a restart after renewing certificates | corrected |
| S3 needs the system's CAs even over HTTP, and the drill's shell points at the live cluster | said |

Two more came from reading: an old unit and program that were installed by hand hide the package's, and a restore as root needs the same `chown`.

## What was not mended

- `join` and `replace` cannot leave the node to a supervisor, so the handover is manual. They also need `LOCKSTEP_CA`, although the node has `ca.pem`.
- For a second or so after a start, `status --wait` can print `DEGRADED: refusing 2 requests a second`, even with no client. The sequencers' own reads of the tokens are counted.
- A file of another user is reported as a failed disk, and an open cluster dialled with `LOCKSTEP_CA` as `InvalidContentType`.
- A new node logs that it "has lost its data", and a growing cluster reports "0 partitions retiring".
- `init` on a migrated cluster, which the guide forbids, says only that "the charter is not that of a new, empty cluster".
