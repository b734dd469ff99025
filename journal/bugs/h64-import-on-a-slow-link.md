# H64. An import over a slow uplink collapsed

**Found by** an independent test of the clients and connectors, by a model.

**How it showed.** Over 2 Mbit/s, an import of 5 MB stopped after a quarter of its rows, and failed two minutes later.

**Cause.** It kept 2 MB in flight for each partition. Every update timed out in the link's queue, and was repeated behind its own copies.

**Fix.** A window (`export/import/window.rs`) starts at 256 KiB, and follows what was answered within three seconds. Updates shrink with it, and a large row gets a longer timeout. That import takes 39 s.
Longer timeouts alone were not tried: the connection's keep-alive waits in the same queue.

**Elsewhere.** The feed and the export had the mistake in the other direction, as H39 and H60. The client's hedges still take about half of such a link.

**Test.** `import_on_slow_link.py`.

**Cost.** The window takes a few round trips to open. One partition that stalls narrows it for all.
