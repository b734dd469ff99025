# L46. A forgotten `join` or `replace` shuts out serving nodes beside 0.2.0

**Found by** a reading of the journal, by a model. [L14](l14-stray-join.md) and [L26](l26-repeated-replace.md) had left it, and their scripts for 0.2.0 were deleted.

**Not reproduced again,** since no program of 0.2.0 could be built in time. What follows is from reading. `stray_of_old_release` is one of the deleted scripts, rewritten for the three stages of an upgrade, and **has not been run.**

| The serving nodes run | The stray runs | Can this release help? |
|---|---|---|
| 0.2.0 | 0.2.0 | No design can. No instruction of a later release runs between the stray's hello and the node's exit |
| 0.2.1, before `finalise` | 0.2.0 | Not this program, which has become 0.2.1 by then. A new build of format 18 could, if it refused a claim of format 17 that is not in force while it still hears the name's holder. L26 says what that would cost |
| format 19 | 0.2.0 | It needs no help: a hello of another format gets a farewell, and its claim is never read |

So the second row is a choice and no proof, and the bug stays open for it. It ends with `upgrade finalise`. The folders of the nodes that were shut out are untouched, and `lockstep replace` on them takes the names back.
