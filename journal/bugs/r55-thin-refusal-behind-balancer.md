# R55. The Java and C# clients said *refused* of a payment that took effect

**Found by** an independent test of the clients, by a model. HAProxy repeated a payment whose sequencer had died, another sequencer refused the repeat, and the first copy then ran.

**Cause.** This is R22 again. The two clients numbered no attempts, so they took each refusal to speak for the one copy that they had sent.

**Fix.** A write has a numbered attempt, names the sequencer that gave the ticket, and lets any other pass it on. Its refusal counts only if the response echoes that number, or if every node would say the same, as with `invalid`.
Nodes of 0.3.0 give no ticket over HTTP, so their refusal counts only at a node's own address. [The design](../links-of-the-thin-clients.md) lists the other options.

**Tests.** `test_attempts_are_numbered` in `tests/end-to-end/test_doors.py`, where HAProxy loses each answer and repeats the payment at a replica. `test_a_refusal_is_not_taken_for_a_doubt` shows that a true refusal stays one.

**Cost.** A hop for most writes behind a balancer. The first write after its sequencer has restarted ends *unknown* if it is then refused, since an old ticket looks like a repeat.
