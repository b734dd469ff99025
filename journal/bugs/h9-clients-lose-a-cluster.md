# H9. Clients lost a cluster for good

**How it showed.** A Rust client that met frozen sequencers never found them again once they were back. And after `lockstep replace --host ::1`, no command could reach the cluster,
not even `replace` to undo it.

**Cause.** The client's limit on connecting covered TCP and not the TLS handshake. `replace` made its address without the check that a cluster file's addresses get, and the
client refused a whole cluster for one address that it could not read.

**Fix.** Every TLS handshake of the client ends after five seconds, for pipelines and for questions to nodes alike. `plan` and `replace` make addresses in one place, which adds
an IPv6 address's brackets and refuses what is no host. The client counts a node with an unreadable address as one dead node.

**Tests.** `a_tls_handshake_that_gets_no_answer_is_given_up`, `a_node_whose_address_cannot_be_read_is_only_one_dead_node` and `a_node_gets_only_an_address_that_clients_can_read`.
The scripts are `tls_handshake_hangs` and `ipv6_replace`.

**Cost.** A client cannot reach a node whose handshake takes more than five seconds.
