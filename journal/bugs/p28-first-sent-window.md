# P28. `--first-sent-ms` was wrong at both ends of its window

Found by an independent test of the clients, by a model. With a window of 20 s, a repeat ran after 25 s. Through a replica, one was `too_old` after 12 s.

## Cause

The deadline left out the 10 s for which a copy lives. A replica tells no time, and the command then took the first attempt's for the present.

## Fix

The deadline is 10 s earlier, and the command waits for a sequencer's time. If none tells it, the command exits 6.

## Elsewhere

Through a replica, the default id was undated, and left a receipt. The command waits up to 250 ms for the time.

## Tests

`first_sent_window.py`.

## Cost

That wait, while no sequencer serves.
