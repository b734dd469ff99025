# H50. A power cut on one host hung a migration on all others

**Found by** an independent test of the operator's commands, by a model.

**How it showed.** The other hosts still waited after four times their `--timeout`, and refused the host that had come back.

**Cause.** A host counted as gone only once its connection closed, and a machine without power closes none.

**Fix.** Hosts send heartbeats, from threads that no disk blocks. One that is silent for 20 s, or half of `--timeout` if that is less, has left. A host that returns sooner waits until its former connection has lapsed.
The chair closes last, so that an unread heartbeat cannot reset the connection under the last message. TCP keepalives would not do: a proxy answers them, and so does the kernel of a stopped process.

**Tests.** `tests/bugs/cases/migration_waits_for_dead_host.py`.

**Cost.** A host that stands still for 20 s makes all begin again. The meeting has a new kind of frame. Hosts already refused a program of another format.
