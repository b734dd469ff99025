# V38. The proxy's memory and files had no bound

- **Found by** independent tests of the clients and of public reports, by models.
- **How it showed.** It grew by 8 MB for each caller that left an answer unread, and by over 4 MiB for each unread watch. Short of files, it called its own user `forbidden`.
- **Cause.** Only requests were reserved for. The question of who calls needs a file, and its failure was taken for the answer.
- **Fix.** Connections, calls, streams, answers, passed-on responses and the hub of watches draw on one account, through the node's code. Callers get only the files that the client does not need, and a connection beyond those is told `overloaded` and closed.
- **The same kind,** also in a sequencer's relay. One update for thousands of watches was copied for each before the hub asked for room. A full hub kept 256 KiB more for every caller, and now does so only for one that is waiting for it. Unread pages of the feed shared one HTTP/2 window with all other passed-on calls.
- **Figures.** Peak memory with stalled readers of 8 MB: over 800 MiB, and now 506. With 250 stalled watches: 668 to 747 MiB when the script stopped, and now 430. With 256 files: 187 connections are served, and 113 get `overloaded`.
- **Cost.** A connection counts as 64 KiB, so the proxy serves about 7,800 at once. A write whose large answer finds no room is *unknown*. A passed-on response is copied once.
- **Tests.** `proxy_hoards.py` in both cases, and `proxy_out_of_files.py`.
