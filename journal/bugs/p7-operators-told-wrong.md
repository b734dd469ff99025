# P7. Operators were told the wrong thing, or nothing

**How it showed.** `lockstep status` called a healthy secure cluster of 630 nodes unavailable. And all certificates expired in one second, with no warning, after which `/readyz` still said 200.

**Cause.** The client began all TLS handshakes at once on one thread, and each node's timeout ran from that moment. The handshakes took turns, so all ended together, and too late.
No code looked at a certificate's end after the start.

**Fix.** The first time that a client asks every node, it asks 32 at a time, and each timeout starts with its question. A node that is silent for 400 ms makes way for the next. `status`,
`token revoke`, `init`, `replace` and `recover` all ask in that way. `verify` asks again by itself. For a certificate's last 60 days, the node's notes, the status headline, a metric and an alert say so. Once it has ended, `/readyz` says 503.

**Tests.** `few_nodes_are_first_asked_at_a_time_and_silent_ones_hold_up_no_other` and `a_certificate_gives_notice_of_its_end` check the parts.
`a_large_cluster_is_first_asked_a_few_nodes_at_a_time` and `crates/cli/tests/program/certificates.rs` check that the client and real nodes use them. The scripts are `secure_status` and
`certificates_expire_unannounced`.

**Cost.** A command takes 400 ms longer for every 32 nodes that neither answer nor refuse the connection: 2.6 s if a zone of 210 is cut off.
