# R52. Through a proxy behind a balancer, a revocation got `200 OK` and did nothing

- **Found by** an independent test of the clients, by a model.
- **How it showed.** Tokens stayed in force after a 200, the feed gave empty 200s, and `/readyz` was always ready.
- **Cause.** The proxy named a sequencer, and nodes forwarded only gRPC. The Rust client turned the wrong node's refusal into a gRPC error, which is HTTP 200 with no body.
- **Fix.** Nodes forward any call. At both [doors](../one-door.md), a gRPC error for a caller that does not speak gRPC becomes an HTTP error. The proxy takes a response in whole before it passes it on, so one that breaks off is no success either.
- **The same kind.** A node answered 200 to a refused `/v1` call with `content-type: application/grpc`, and to a plain call of a gRPC path. A token change that ended with 504 `no_answer` had `"status": "refused"` in its body, and now has `unknown`.
- **Dropped.** Naming no node for HTTP calls needs no forwarding, but the witnesses have vouched only for the named sequencer. Refusing gRPC paths without gRPC's content type, with 415, would have refused callers that work today.
- **Cost.** A hop behind a balancer. Against nodes of 0.3.0, such calls get 503 or 504 whenever the balancer chooses another node.
- **Tests.** `proxy_behind_balancer_says_200.py`, and `no_error_reaches_an_http_caller_as_a_success`. The script's balancer leads to replicas: with sequencers, the quickest probe was the lucky one, and 0.3.0 passed 4 of 4.
