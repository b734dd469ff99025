# Serving HTTP/2

**Problem.** A pipeline with one small request in each message was cut with `GOAWAY too_many_data_frames`, though it kept to flow control. h2 allows about 4,300 small frames to wait on a connection,
and a stream's window holds 20,000.

| Option | Why not |
|---|---|
| Raise h2's budget | hyper does not pass it on, and a window of such frames takes 5 MB that nothing reserves |
| Take the frames out early, through hyper | hyper opens the window for whatever is taken. The client is never held back, and the stream ends when its token has no room. The [earlier inlet](bugs/v11-crafted-frames.md) did this |
| Stop reading the socket | the client's window updates wait behind its data, so both sides can stop for good |
| Join frames before h2 sees them | frames that trickle into a stalled stream are not neighbours |
| **Use h2 directly** | 130 lines. Hyper still serves HTTP/1 |

Before each turn of a connection, the frames that its streams have not taken are joined in one buffer. The window opens only when the handler asks for the next chunk. So a stream holds at most the window that it has reserved,
and the rule that ended an unread stream is gone. The frames of one turn, 64 KiB, stay within h2's budget if each holds a request.

**The other defaults,** read against the API's promises:

| Default | Verdict |
|---|---|
| 20 calls cancelled before they are accepted close the connection | any pause of the node does that to a busy client with deadlines. Now 4,096, the limit on open calls |
| HTTP/1 drops a request whose client has ended its side | it is now answered |
| 1,024 resets for protocol errors, 100 empty frames, 100 headers in HTTP/1 | kept: they bound memory, and no honest client was found that reaches them |
| a connection that ends takes its unaccepted calls with it | kept. "Closing never cancels" was untrue before a request reaches the log, since TCP may drop it too. The document now says so |

**Connections.** In an open cluster, settled connections took no place from the pool of descriptors, so they filled the accept loop's limit, and nothing more was accepted. They now do, and the pool leaves room for strangers and one more.
A further connection stays a stranger: health checks work, other calls get `overloaded`, and the log says why. Strangers' part fell from a half to a quarter, so that 1,024 descriptors allow 383 settled connections and not 255.

**Cost.** None that shows. At 30,000 trades a second on a busy machine, the sequencers took 28.1 and 25.4 µs a trade with hyper, and 28.6 and 25.1 µs without, in alternate runs.

**A wrong guess.** The test of small frames first failed with the very error that it looks for. Its client had not acknowledged the node's settings, so the window was still 64 KiB, and frames on the reset stream used up the budget.
