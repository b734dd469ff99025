# R40. HTTP drops a raw `#` and all that follows it

- **Found by** an independent test of the clients, by a model. 0.2.0 has it too.
- **How it showed.** `DELETE /v1/keys/{ann}/i/sword#2` deleted `{ann}/i/sword`. With `?id={ann}order#2`, a request was answered from the receipt of `order#1`.
- **Cause.** A `#` is not legal in a request's target. The `http` crate cuts it off as a fragment while hyper parses the request, and hyper keeps no raw target.
- **At first left open.** The node could search each connection's bytes for request lines before hyper sees them. Without a second HTTP parser, that would also find them in bodies, and refuse valid requests.
  It would not end the mistake either: curl, `fetch` and `requests` cut the fragment off themselves, and so send the very bytes of a request for the shorter key.
- **Not affected.** The four clients and the program use gRPC. Keys and ids in a JSON body are read whole.
- **The same kind.** `?id=a+1` got the receipt of `a 1`. `100%` and `100%25` were one key, and so were `what?` and `what`. Behind nginx with a path in `proxy_pass`, `{a}/%2E%2E/{b}/coins` wrote `{b}/coins`.

## Seeing the `#`

| Option | Verdict |
|---|---|
| Vendor `http`, and change five lines | It worked on a bare hyper server. But it puts 14,900 lines of another project in the tree, which then miss its fixes, and the 400 says nothing |
| Read the byte after the truncated target, in the library's buffer | Not tried: it is unsound, and in HTTP/2 that byte may be anything |
| Decode the headers twice, with h2's `unstable` feature or an HPACK crate | Not tried: a second table and a second copy of each block, for every stranger |
| **Follow the bytes with a small scanner** | Chosen: `frontend/net/fragments`, which keeps under 100 bytes of a request |

The guess that this needs a second HTTP parser was too gloomy. The libraries still validate, so a scanner must be right only about well-formed input.
For HTTP/1 it needs the two ways to frame a body. For HTTP/2 it needs two bits for each entry of HPACK's table, and no eviction, since indexes count from the newest entry.
Huffman's code is canonical, so 30 counts find the code of `#` without a table of symbols. Frames of data are skipped by their length.

## The other spellings

`frontend/access/spelling.rs` refuses them, with the right spelling in the message. Four choices:

- **A `+` in a query** was documented as a space, and Go's and Python's form encoders write it so. It is refused all the same: the node cannot tell them from a pasted plus, and the price of guessing is a payment that never runs.
- **A `+` in a path** stays a plus. No standard reads it otherwise, and Go's `PathEscape` leaves it raw.
- **`a%2F..%2Fb`** is accepted, or such keys would have no URL. A proxy that decodes `%2F` still resolves it, unseen. The guide says how to set up nginx.
- **The names `.` and `..`** were refused at first, which left no way to look up such an id. Resolved, they name no key, so they pass.

**Tests.** `spelling_tests.rs`, and `hash_in_url_hits_other_key`. Once, 4,000 random requests from Python's `hpack` went over one connection, with evictions and resized tables: the 644 with a `#` were refused, and no other.

## A refusal that was taken back

A raw `;`, `//` and a trailing `/` were refused too at first, since a proxy may tidy them. An independent test, by a model, found that this broke Python's `quote` and Go's `URL.Path`
on keys that are URLs or base64, which the manual had allowed. Each of those spellings names its own key at the node, and behind a proxy that tidies them the node sees nothing to refuse. So they pass again.
