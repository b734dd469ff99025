# Independent tests on the way to 0.3.1

All were by models that had written none of the code, on real processes, each on one saturated core. So the loads were light, and none judges speed.

## Of 0.3.0: 18 finds

| Part | Finds | What held |
|---|---|---|
| The core, and a record against the promises | V42 | 132,074 writes and 58,728 reads replayed alike, through 66 power cuts that dropped unsynced blocks, TLS with 78 revocations, short windows for ids, wrong clocks and `set-time` |
| Clients and connectors | R66, R67, R68, V41, H105, H106, H108, H109, P54, P55, P56 | exit codes of about 800 commands under faults, 19 rounds of revocations, permissions on sent calls |
| The operator's tools | L47, R69, H107, P57, P58, P59 | 13 random runs of resizes, replacements, recoveries, restores and upgrades; `restore --at TIME` |

## Of the fixes: 13 finds

| Part | Finds | State |
|---|---|---|
| Doors, clients and watches | L48, R70, R71, H111, P60 | fixed. P60's script of latency has not passed, since it has run only on a starved core |
| Eras, upgrades and limits | a running era was founded again; a return to 0.3.0 founded over live logs; two commands failed before `finalise` | fixed, but for `replace` (P48) |
| Backups, imports and the kit | an overruled base stayed; an import raced its own timers; `backup --to` waited for a removed partition; two more forms of R66; a moved repeat is `invalid` | fixed, but for the last (R58) |

Eight of those came with the fixes. **The second fixes have had no independent test.**

Rolling upgrades from 0.3.0 and 0.2.1 held under load, with kills, changes of lanes and nodes that went back: about 28,800 writes replayed alike, and each backup restored with both programs.
About 10,000 comparisons of reads between sound siblings all agreed.

## Changed tests

Each change to an existing test was read by a model that had not made it.

| Test | Verdict |
|---|---|
| `a_stuck_sale_holds_up_only_…` | the old one demanded R54. With the new story it is as strict |
| `abuse.rs`, `membership.rs`, the CSV's header | the old ones were wrong or outdated, and the new are as strict |
| `inventory/tests.rs` | looser at first, and restored. Of a backup without marks, `--check` now vouches for less |
| `imports.rs` | **weaker:** it adds `--keep-calls`, so a default import that is killed beside a dead partition is untested |
| the checker's load | `enough` failed in both whole runs, in a hand of 11 s that is mostly without a majority: it had tried one or two `disable`s, which met a conflict or an outage. After the last fault, the load now goes on for up to a minute, until an `enable` has committed. No check, fault or seed has changed, but that coverage can now accrue without faults, and the last answers have that much longer to come |
| `test_game.py` | it no longer imports a default export by `--prefix` that has timers |

## Seen, and not traced

- With three lanes, packed and under TLS, one `recover` after a power cut hung for 20 s, and service took over 30 s. A lighter run recovered 8 times of 8.
- One run made no progress for 57 s, after faults in all three zones during a growth. It may have been the rig's own wait.
- `test_haproxy` got three 503s once, on a starved core.

## Leads

- A move of the backup leaves epochs that neither target can restore: those between the old one's stop and the new one's bases.
- `export --prefix '{l'` carries every timer and sent call.
- A feed or an export can still get a wrong row from a replica whose siblings are away, or after a wrong loan.
- A forwarded client that is lost moves to the direct way with no check of the branch. Requests within a forwarded pipeline are not judged for lateness.
- A Go, Python or TypeScript client that loses its direct way across a power cut needs a restart to use its balancer.
- Behind two proxies and one balancer, each write of Java or C# may wait for a probe.
- Python's watches dial a name's addresses in turn, with no timeout.
- Not tried: a donor with a full disk, transfers onto a shared disk, a packed replica's panic, bases in parts, Helm, gRPC balancers, `make hostile`, and anything with 0.2.0.
