# R48. A history mark could trail its answer

**Found by** a review of the documents' caveats, by a model. It measured 25 of 400 writes through one sequencer, and none through the other two.

**Cause.** An answer carried the mark of the sequencer's newest epoch. A replica's result can come by another way than the news of its epoch, and overtake it. If the history then lost that epoch, the client's mark still fitted.

**Fix.** The sequencer holds such an answer until it has the epoch, in the one place that all answers pass (`frontend/relay/mailbox.rs`). If the request's timeout comes first, the answer is *unknown*.

**Dropped on paper.** Moving the mark to the answer's epoch costs no wait. But a branch may have begun in between, and the cluster would then refuse a mark of its own as `history_changed`.
Sending the branch with each result would be right and costs no wait, but changes a message.

**Cost.** One comparison for each answer. Only an answer whose mark would have been wrong waits. That should be rare at a lane's leader, which counts the members' syncs itself and gets most of checkout.

**Tests.** `late_sequencer.py` with `CASE=marks` delays the epoch leader's link to one sequencer: on `fcd08019`, 20 of 20 marks trail. Delaying all its links alike showed none, since results were then as late as epochs.
`an_answer_waits_for_its_epochs_mark_until_its_timeout` covers the timeout.

**What is left.** A call during which a branch begins gets no mark, [as before](r29-calls-pass-a-roll-back.md).
