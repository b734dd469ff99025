# R40. HTTP drops a raw `#` and all that follows it

- **Open. Found by** an independent test of the clients, by a model. 0.2.0 has it too.
- **How it showed.** `DELETE /v1/keys/{ann}/i/sword#2` deleted `{ann}/i/sword`. With `?id={ann}order#2`, a request was answered from the receipt of `order#1`.
- **Cause.** A `#` is not legal in a request's target. The `http` crate cuts it off as a fragment while hyper parses the request, and hyper keeps no raw target.
- **Considered, and not built.** The node could search each connection's bytes for request lines before hyper sees them. Without a second HTTP parser, that would also find them in bodies, and refuse valid requests.
  It would not end the mistake either: curl, `fetch` and `requests` cut the fragment off themselves, and so send the very bytes of a request for the shorter key.
- **Not affected.** The four clients and the program use gRPC. Keys and ids in a JSON body are read whole.
- **Test.** The expected failure `hash_in_url_hits_other_key`.
