# P26. The tutorial's board, and the trade history at its start

Found by an independent test of the clients, by a model. A player called `board` led the podium with their gems. The trade history exited if Lockstep was down when it started.

## Cause

The board's tag was a valid name. Only the feed waited out failures, and `connect` did not.

## Fix

The tag is `{board:all}`, and no name has a colon. The example connects again for as long as the refusal is retryable.

## Elsewhere

The tutorial's lots and markets have a colon already.

## Tests

`tutorial_player_called_board.py` and `trade_history_exits_at_start.py`.

## Cost

None.
