# P2. A hot key got another key's requests refused

**How it showed.** Beside a flood on one key, a third of 200 payments a second to an unrelated wallet were refused as `hot_key` (`warm_key_refused.py`).

**Cause.** A flow had one bit for "hot", which any request with a hint set. So all of a procedure's requests for busy keys shared one line, and were refused together.

**Fix.** A flow says what its requests contend for (`Hot` in `model/src/message.rs`). A key for which many are waiting has a line of its own. A contended set has no lasting name, so sets share a line
only if their work is within a factor of two. A token's hot flows together get one flow's share of a gate, or nine drops would leave its checkout a tenth. They also share one window for records in flight.

A key's line is found by a hash of eight bits, which keeps a token from giving a gate flows without end. So two keys that both have 32 requests waiting share a line in one case of 256, as two procedures always could.

**Tests.** `a_drop_gets_no_request_for_another_busy_key_refused` and `many_drops_at_once_have_one_flows_share_between_them`. Each has a planted bug.

**Cost.** Each hot key may have 100 ms of work waiting. With many of them flooded on one partition, their requests wait up to 400 ms before further ones are refused. Asks and grants have a new form.
