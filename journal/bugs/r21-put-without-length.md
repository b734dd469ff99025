# R21. A `PUT` over HTTP/1.0 without `Content-Length` stored an empty value

**Found by** an independent test of 0.2.0, by a model.

**Cause.** The sender meant the body to end with the connection. The HTTP library takes a request without a length to have no body.

**Fix.** Such a `PUT` is `invalid`, as HTTP/1.0 demands.

**Elsewhere.** An independent test of the fix, by a model, sent `rollback` the body `{"to":1}` in this way. The body went unseen, where it is otherwise refused, and another roll-back committed. So a `POST` or `PATCH` needs a length too.
A `GET` or `DELETE` without one has no body in any version. In HTTP/1.1, a request without a length has no body by definition.

**Cost.** A `POST` with no body and no length is refused over HTTP/1.0, since the two cannot be told apart. `curl -X POST` behind a proxy that speaks it needs `-d ''`.

**Test.** `strictness_tests::a_value_of_unknown_length_is_not_taken_for_empty`.
