# H12. Healthy connections used up a sequencer for good

**How it showed.** 159 game servers each sent one burst of unary calls, and stayed connected. The idle sequencer then refused everything (`tests/bugs/connections_ratchet.py`).

**Cause.** The HTTP/2 library keeps its tables at the size of the connection's busiest moment, and the connection kept a reservation to match. The reservation was
right: merely releasing it would have hidden real memory.

**Fix.** Only a new connection has small tables, so a connection whose tables are mostly unused is sent `GOAWAY` (`frontend/net/tables.rs`). That happens after 30 s, or at
once if tables take over a quarter of the token's quota. A pipeline would keep the old connection alive for ever. So if the token needs the room and only streams
remain, the connection is closed. A pipeline also kept the list of its last burst of answers, and now frees it.

**Test.** In `frontend/tests/abuse.rs`: `a_connection_gives_back_the_tables_of_a_burst_and_a_modest_one_is_left_alone`,
`clients_that_each_had_one_burst_do_not_use_up_their_token` and `a_pipeline_keeps_wasted_tables_alive_only_while_its_token_can_afford_them`.

**Cost.** A client that has over 32 calls at once and then goes quiet pays for one more handshake. A pipeline that shares a connection with such bursts may be cut,
and its client must send the unanswered requests again.

**The first fix failed honest calls.** With a `GOAWAY` at nearly every burst, 4,002 of 128,347 plain gRPC calls from Python failed. That library answers a ping ahead of the
calls that it has queued. The node's HTTP/2 library stops taking calls at that answer, and then took their frames for a protocol error, which ended all open calls. Now the node
sends a `GOAWAY` of its own a second earlier (`frontend/net/socket.rs`). Test: `calls_that_a_client_had_queued_when_it_was_asked_to_go_are_served`. A client that is paused for just
that second can still meet the error, and must send its calls again, as our clients do.
