# V40. A node that had missed a revocation let that token recover and replace

- **Found by** a review of the documents' caveats, by a model.
- **How it showed.** Two of five members were down during a revocation, and came back alone. They confirmed each other's tokens, and then let the revoked admin's `Vouch` through. A voucher makes a log count that may lack acknowledged writes.
- **Cause.** These calls must work while the cluster is down, so they needed no lease.

| Call | Now | Why that is enough |
|---|---|---|
| `Vouch` | the node asks the epoch log's members with the caller's token, and most must accept it | most members hold each revocation. A cluster whose majority is out of reach cannot be recovered anyway |
| `Announce` | needs a lease like any other route | `replace` announces only to nodes that were in touch within 20 s. That window was the hole |
| `Found` | as before | nothing is revoked before the founding is pinned, and then a node takes only that charter |
| status | names no key or tag while the node is unsure | |

**What no design can refuse.** Take a node that hears no other, and a token that its disk lists. Either the others are down and the token is good, or they have revoked it. The node has the same disk and the same input in both cases.
So it tells both callers its state, or neither. To tell neither leaves an operator blind in an outage. A revocation that waited for every node would end the second case, but then one dead machine keeps a leaked token from being revoked.
A second credential for outages can leak too, and has the same problem. So such a node still gives its own status, metrics, evidence and standing, which hold no key, row or secret, and change nothing.

- **What is left.** A member whose disk has gone back to before the revocation counts among those that accept.
- **Cost.** A secure cluster's recovery needs the members to reach each other's API addresses, as revocations and the feed already do.
- **Test.** `missed_revocation_recovers.py`. On 0.3.0 its `Announce` is stopped too, for want of a checked table. `revoked.rs` has that route.

**It hid too much at first.** A note quotes keys in backticks, and commands too. So after a power cut, a secure cluster's status no longer said `lockstep recover`, which `recover_resumes_a_secure_cluster_…` caught. A note that quotes only commands and flags now stays whole for a token that may read.
