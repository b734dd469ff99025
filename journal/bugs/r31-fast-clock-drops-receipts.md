# R31. One fast clock drops receipts early

**Open.** Found by a check of the guides' [contradictions and unsafe defaults](../contradictions.md), by a model.

**How it showed.** With `receipt_retention_s = 120`, and one sequencer's monotonic clock running ten times too fast, an order was paid again after 16 s.

**Cause.** Log time advances by the epoch leader's clock alone. By reading, the retention of backups and change logs shrinks alike.

**A fix,** which has not been tried, would advance it by what most members' clocks have gained. It must not run slow either, since deadlines count on it.

**Test.** `fast_clock_drops_receipts.py` shows it.
