# H79: the TypeScript client could not reach a cluster on IPv6

- **Found by** an independent test of the clients, by a model. 0.2.0 has it too.
- **How it showed.** `NGHTTP2_PROTOCOL_ERROR` at every connection to `[::1]`.
- **Cause.** Node makes `:authority` without the brackets.
- **Fix.** The client sets it.
- **Test.** `typescript_fails_on_ipv6`, which tries all four clients.
