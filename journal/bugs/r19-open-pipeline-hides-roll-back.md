# R19. A pipeline that stayed open hid a roll-back

Found by an independent test of the clients, by a model. A sequencer was paused while the others confirmed a payment and then went back to copies. A Rust client that had read the payment went on through that sequencer, and never got `history_changed`.

## Cause

A mark was checked only when its pipeline opened. The pipeline later gave marks of the new history, which the client kept in place of the lost one.

## Fix

A pipeline ends with `UNAVAILABLE` once its sequencer has seen a new branch, before it takes another request or gives another answer. The client opens another, and presents its mark.
Answering the open requests first was not taken: a read among them may have been sent after the client saw the lost write.

## Elsewhere

A single call that waited across the loss gave a new mark too, over gRPC and HTTP. It gives none if it presented one and a branch has begun since.

## Tests

`open_pipeline_hides_rollback.py`, and `a_pipeline_takes_no_request_once_a_new_branch_has_begun`.

## Cost

All pipelines reconnect once at each new branch, which comes with an election after a sequencer's reboot. Their open requests are sent again.
