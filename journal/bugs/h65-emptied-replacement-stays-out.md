# H65. A replacement that loses its disk does not catch up by itself

**Open.** Found by a check of the guides' [contradictions and unsafe defaults](../contradictions.md), by a model.

**How it showed.** A replica that had come in by `replace` was started on an empty folder. It exited, saying that the machine at its own address had replaced it. Running `replace` again is the way out.

**Cause.** A node's claim to its name is only in its folder, so an empty one counts as the name's first machine.

**A fix,** which has not been tried, would let an empty folder make a new claim if the newest names its own addresses. That changes the fencing of old machines and copies.

**Test.** `emptied_replacement_stays_out.py` shows it.
