# T2. A test of tokens raced a read of the catalog

**Found by** `make test`, twice, on a busy machine.

**How it showed.** `a_token_is_refused_for_good_only_by_a_node_that_could_have_heard_of_it` got 401 where it demands 503.

**Cause.** The test. It showed a forged token to every node, and then to the first again. A sequencer reads the catalog every 2 s, and a read that begins after a token was first shown rightly rules it out.

**Fix.** The last step shows a new token of the same version. The demands are the same.
