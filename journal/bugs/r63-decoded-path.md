# R63. Behind a proxy that decodes paths, `a%2F..%2Fb` reached the key `b`

- **Found by** an independent test of the clients, by a model: see [R40](r40-hash-in-url.md).
- **How it showed.** Behind nginx with `proxy_pass http://NODE/`, `PUT /v1/keys/a%2F..%2Fb` committed and wrote `b`. A look-up in Java or C# takes the same way.
- **Cause.** The proxy decodes the path and resolves it.
- **Fix.** A caller repeats the path in the header `lockstep-path`, which proxies leave alone. Both doors refuse a call whose path differs from it. Behind the same nginx, that write is then `invalid`.
- **A caller that sends only the path cannot be protected.** The node gets the very bytes of `PUT /v1/keys/b`, which it must serve. Refusing the spelling at the node changes nothing, since it never arrives. The only design without the fault has no key in a path, and `/v1/read` and `/v1/update` are that design.
- **Test.** `a_path_that_was_changed_on_its_way_is_refused`.
