# P47. A deploy that lay in a frozen proxy replaced a newer one

- **Found by** an independent test of the clients, by a model.
- **How it showed.** A build that was sent 30 s earlier became the newest version.
- **Cause.** The proxy kept a backlog for each connection, and nothing consulted it.
- **Fix.** The proxy watches its listener, connections and streams as a node does. A change to a module that may have lain past its timeout is `late`, as is a request with an id after 13 s. The client also sends no single change if its process was paused while it looked for a sequencer.
- **The same kind.** Changes of tokens that the proxy passes on, calls that a node forwards, and changes of the configuration at a node had no such check. [The doors](../one-door.md) make it for every change.
- **Dropped.** Passing the wait on in a header is exact, but nodes of 0.3.0 would ignore it, and the proxy's own pipelines cannot carry it.
- **What is left.** A node that forwards does not read the body. So it allows 10 s unless the query has `timeout_ms`, and does not judge the requests within a forwarded pipeline. The clients name versions there.
- **Cost.** An idle connection to the proxy wakes once a second.
- **Test.** `proxy_runs_a_late_deploy.py`. Its case `forwarded` cannot fail on 0.3.0, which forwards no HTTP.
