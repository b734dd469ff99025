# H22. Founding a large secure cluster on few cores could stall

**How it showed.** `secure_status.py` starts 630 nodes with TLS. On three busy cores, one run of two stopped with 172 nodes founded, and none joined for eight minutes.

**Cause.** It came with [L1's fix](l1-second-history.md). A node that has been offered a charter confirms it with its peers, beginning with the first node. It doubled the number that it called on every 100 ms,
whether or not any had had time to answer. So if the first node took a second, all nodes called on all others: 400,000 handshakes, which timed out and were repeated.
The stalled run's logs fit this, but do not show the calls.

**Fix.** A node calls on more peers only as its calls are answered or given up (`await_charter`).

**Test.** `a_founder_calls_on_no_far_node_while_the_first_may_still_answer`.

**Cost.** If the first node hangs, a node that its neighbours cannot admit asks further only after 10 s.
