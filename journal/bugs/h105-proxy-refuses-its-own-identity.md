# H105. After a `replace` and a resize, a running proxy refused every new client

**Found by** an independent test of the clients, by a model. `put` and `get` through the proxy exited with 4 while the cluster served.

**Cause.** The proxy described the cluster by its latest identity, and compared callers' with its first.

**Fix.** That of [R67](r67-proxy-restart-fakes-lost-history.md).

**Tests.** `proxy_refuses_its_own_identity.py`.

**Cost.** None beyond that.
