# P53. The documents contradict each other

**Open, with no test.** Found in 0.3.0 by an independent reading of the promises, and by a new user's trial, both by models.

| One page says | But |
|---|---|
| changelog: the clients retry `hot_key` | they retry no overload |
| guarantees: give a sequencer 3 s to stop | the runbook needs 30 s behind a balancer |
| guarantees: an id's position never changes | an import changes it (R58) |
| guarantees: any two lanes may be down | not always after a power cut (H10) |
| guarantees: what was stored opens whole | a migration keeps no change logs |
| security: a revoked token is out of force everywhere | a node that missed the revocation shows it its status |
| security: a revoked token is `unauthenticated` | through one address its requests time out |
| security: a token never gets another request's answer | one that may read can look up any id |
| fairness: other tokens go on | promise 8 does not hold yet (V9, V15) |
| backup: any time can be restored, and no transaction waits | H47 and H90 |
| api: a client that saw lost epochs is refused | an older mark passes unchecked |
| api: 16,384 rows and 8 MiB, each of reads and writes | less for a token that may not read (V9) |
| procedures: declaring only the best prize aborts no roll | it does in a call that could be *saved* |
| resizing: a small partition is relieved in half a minute | it can begin a minute late |

No page lists the program's exit codes.
