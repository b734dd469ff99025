# R56. Through the proxy, a read of bounded age was older than its feed

- **Found by** an independent test of the clients, by a model.
- **How it showed.** 3 to 17 of about 270 reads went back behind the page that the same proxy had just given.
- **Cause.** The proxy passes pages on unread, so neither its mark nor its newest epoch rose.
- **Fix.** A node puts its mark on every response about the cluster. The proxy presents its own with such calls, and takes the response's mark and epoch before its caller sees the response. That covers the feed over gRPC, tokens and the configuration too.
- **Dropped.** Serving the feed through `Client::feed` would decode and encode each page again, and would mend one route.
- **Cost.** The mark can be later than the page, so the next bounded read may wait for an epoch that its caller has not seen. Sequencers of 0.3.0 give no such header.
- **Test.** `proxy_read_behind_its_feed.py` delays one replica by 0.2 s. On 0.3.0, 4 of 8 reads go back.
