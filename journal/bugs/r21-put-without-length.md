# R21. A `PUT` over HTTP/1.0 without `Content-Length` stored an empty value

**Found by** an independent test of 0.2.0, by a model.

**Cause.** The sender meant the body to end with the connection. The HTTP library takes a request without a length to have no body.

**Fix.** Such a `PUT` is `invalid`, as HTTP/1.0 demands.

**Elsewhere.** An empty body is no JSON and no module, so other routes fail on it. In HTTP/1.1, a request without a length has no body by definition.

**Cost.** None.

**Test.** `strictness_tests::a_value_of_unknown_length_is_not_taken_for_empty`.
