# R39. Readers of the feed believed a copy of the cluster

- **Found by** an independent test of the clients, by a model.
- **How it showed.** A sequencer was down, and its address led to a drill's copy with an unchanged cluster file. Of 12 new Go readers, 8 were given the drill's transactions. With a newer cursor, 11 of 12 were told `history_changed`. So was a running Python reader.
- **Cause.** Requests go only to a sequencer that has said who it is over the present connection, and that its witnesses have not outvoted. The Go feed never asked that. The Python and TypeScript feeds asked only when they chose a sequencer, and then kept it.
- **Fix.** Each client has one test of a usable route, and its feed applies that before every page.
- **Elsewhere.** Rust asks the witnesses after a first page, and before it believes `history_changed`.
- **Test.** `feed_reads_unchanged_copy`. It has no running TypeScript reader.
- **Cost.** A new Go reader waits for the client's first polls, as a write does.
