# V32. A token can use up another's id if it guesses it

**Found by** an independent test of 0.2.0, by a model. It is open.

**How it shows.** One token sends a request under an id such as `order-17`. The token that meant to use it is refused as `id_reused`. Ids that the clients make cannot be guessed.

**Cause.** All tokens share the ids, so that a retry is safe after its token has been replaced.

**Designs dropped on paper.** With ids for each token, a retry under a new token would pay twice. A second record for another token's *different* request avoids that, unless the retry differs at all, which 0.2.0 promises to refuse. It also leaves a look-up with two answers.
The cluster sees the same in both stories: a second token, the same id, another request.

So no design can run both requests and keep the promises that an id takes effect once "through whichever token", and that another request under it is refused, unless it is told which tokens belong together.

**Left to try.** The operator could name each token's space of ids, and give a replacement the same. That is a new feature, and 0.2.0's tokens would still share one.

**Test.** `known_issue_v32_no_token_can_use_up_anothers_id` shows the refusal.
