# One door for every route

## The problem

Eight bugs of 0.3.0 had one cause: a route, the proxy or a client lacked a guard that older ones had. The history mark was checked in four places in the node and three in the proxy, and on no watch, page of the feed or change of tokens.

## Options

| Option | Verdict |
|---|---|
| Add each missing check to its route | It mends today's routes, and the next one forgets again |
| A middleware on each router | A router that is merged in later lacks it, which is how the watches came to |
| One generic door for the node and the proxy | Not built. A node admits a call before it starts a task, and charges tokens. The proxy has one account, and asks the kernel who calls. They share the parts |
| **One function in each, and one table of subjects** | Chosen |

`access/subject.rs` says whether a call is a transaction, another change, a reading or about the node itself. An unknown path gets every guard. `net/call.rs` and `proxy/door.rs` apply them before routing, and put the mark on the response.

Two things remain in the routes. A stream compares the door's moment with the present before each message. A transaction's lateness is judged where its id and timeout are known, in the one function that all transactions pass.

## Attempts over HTTP

A refusal is sure only if no twin of the request can run. A ticket is good at one sequencer, and a balancer may choose another for each request. Letting other sequencers run a foreign attempt is unsound: the twin runs at one, and the ticket's giver refuses the other.
So HTTP callers name the giver, and any node forwards. A refusal can still come from a node that never looked at the attempt, so the taker repeats the header, and a client believes only that.

Forwarded HTTP calls share one connection for each token and node, since HTTP/1 brings hundreds of connections. Their responses are taken in whole, so no slow reader holds it up. A token's tickets now outlive its last connection.

## Cost

The proxy's processor time for one HTTP read, in six alternating runs on a shared core. The new build had optimisation level 1 and 0.3.0 a full one, so these overstate the cost.

| | 0.3.0 | New |
|---|---|---|
| one key, of bounded age | 120 to 163 µs | 160 to 230 µs |
| 6 MB | 47 to 53 ms | 58 to 70 ms |

A large answer is now measured before it is written, as on a node. The nodes were not timed: a pipeline's requests pass no new code.

## The Rust client

| Bug | Change | Test |
|---|---|---|
| H98 | It chooses between the nodes' addresses and an endpoint again each second while no sequencer serves, and probes other sequencers each time. It never forwards through a node's listed address, or leaves the direct way for an endpoint on an unknown branch: either may be a copy. The proxy's `/healthz` is 503 meanwhile | `proxy_chooses_way_in_outage.py` |
| H98 | Behind one address, strangers are counted by name. One stranger in a balancer's pool passed for a successor | the test in `succession.rs` |
| H103 | Any bytes of a watch count as life. An unread copy no longer counts against the changes behind it. Events have `X-Accel-Buffering: no` | `large_watch_never_settles.py` in both cases |
| P48 | A 404 from one node ends no watch. It takes a round of failures, and a description from before 0.3 | |
| R54 | A replica that has ended a call is asked last for a minute, even by a new link. Silence is 1.5 s, and a watch that waits for room is told `stale` | |
