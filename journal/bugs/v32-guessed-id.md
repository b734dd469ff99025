# V32. A token can use up another's id if it guesses it

**Found by** an independent test of 0.2.0, by a model. It is open.

**How it shows.** One token sends a request under an id such as `order-17`. The token that meant to use it is refused as `id_reused`. Ids that the clients make cannot be guessed.

**Cause.** All tokens share the ids, so that a retry is safe after its token has been replaced.

**Designs dropped on paper.** With ids for each token, a retry under a new token would pay twice. A second record for another token's *different* request avoids that, unless the retry differs at all, which 0.2.0 promises to refuse. It also leaves a look-up with two answers.

**Why no design can fix it and keep the promises.** 0.2.0 promises that an id takes effect at most once, through whichever token, and that a different request under a recorded id gets `id_reused`. Take two stories:

1. A stranger with token A sends request P under the id X. The id's owner, with token B, then sends Q under X.
2. A program sends P under X with token A. Its token is replaced by B as the documents say: create the new, move the users over, revoke the old. Before the last step it retries, and one argument has changed, so it sends Q under X.

The cluster gets the same messages in both, since nothing tells it that B replaces A. So it gives the same answer. The promises demand `id_reused` in the second story, and a fix demands a commit in the first.
The tests show the conflict: `a_payment_under_a_taken_id_is_refused_and_not_saved` demands the refusal of the payment that the test below wants committed.

**Left to try.** The operator could name each token's space of ids, and give a replacement the same. That is a new feature, and 0.2.0's tokens would still share one.

**Test.** `known_issue_v32_no_token_can_use_up_anothers_id` shows the refusal.
