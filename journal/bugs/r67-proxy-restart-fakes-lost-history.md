# R67. After a `replace`, a restart of the proxy told its clients `history_changed`

**Found by** an independent test of the clients, by a model. Nothing was lost, but every running client was refused for good.

**Cause.** An identity ends with a hash of lane 0's addresses, which nodes leave out when they compare. The proxy compared the whole text, and then answered as a stranger at every sequencer's address.

**Fix.** The proxy asks the nodes whether they answer to an identity that differs from its own, and remembers the last 16 that they do. That also covers the parent of a restore, which a comparison of texts would miss.

**Tests.** `proxy_restart_fakes_lost_history.py`.

**Cost.** One round of descriptions for each new identity.
