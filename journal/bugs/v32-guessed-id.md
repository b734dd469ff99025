# V32. A token can use up another's id if it guesses it

**Found by** an independent test of 0.2.0, by a model. No safe design closes it, and the guarantees state it as an assumption.

**How it shows.** One token sends a request under an id such as `order-17`. The token that meant to use it is refused as `id_reused`. Ids that the clients make cannot be guessed.

**Cause.** All tokens share the ids, so that a retry is safe after its token has been replaced.

**Designs dropped on paper.** With ids for each token, a retry under a new token would pay twice. A second record for another token's *different* request avoids that, unless the retry differs at all, which 0.2.0 promises to refuse. It also leaves a look-up with two answers.

**Why no default can fix it and keep the promises.** The proof takes none of the design as given, and assumes only this:

| Assumption | Where it holds |
|---|---|
| A different request under a recorded id gets `id_reused`, whichever token sends it | docs/api.md has no exception for tokens, and docs/security.md says that ids are shared. So did 0.2.0's |
| A token is replaced by creating the new one, moving its users, and only then revoking the old | docs/security.md. So both are in force at once, and the new one may have any rights |
| Nothing tells the cluster that one token replaces another | `Create` takes a name, a role, procedures, `read` and a weight. Names mean nothing, and two strangers can have equal rights |
| Nothing tells it whose an id is before it is used | A chosen id is any bytes. Its tag only places it, and no token owns a tag |
| Operators and programs do only what 0.2.0's documents ask | Such programs must keep working |
| The first record is still kept | Otherwise the id is free again, and there is no bug |
| A fix means that the owner's request runs under that very id | Another id would make its own retries unsafe |

Take two stories, with the same tokens, addresses and times:

1. A stranger with token A sends request P under the id X. The id's owner, with token B, then sends Q under X.
2. A program sends P under X with token A. Its token is replaced by B as the documents say: create the new, move the users over, revoke the old. Before the last step it retries, and one argument has changed, so it sends Q under X.

The cluster gets the same messages in both, since nothing tells it that B replaces A. So it gives the same answer. The promises demand `id_reused` in the second story, and a fix demands a commit in the first.
The tests show the conflict: `a_payment_under_a_taken_id_is_refused_and_not_saved` demands the refusal of the payment that the test below wants committed.

**What it does not prove.** It covers one pair of requests, and so does not rule out a limit on how many ids a token may take. It needs a token that can leave a record, which `read-only`, `backup`, `feed` and `explain` tokens cannot.
The victim gets a refusal, and never the other's answer, unless it sends the very same request. With a further step by the operator, the third and fifth assumptions fall, and a fix is possible.

**Test.** `known_issue_v32_no_token_can_use_up_anothers_id` shows the refusal.

## No design closes it and keeps promise 6

Format 19 may change any outcome, and may add flags, so the proof above had to be made again without 0.2.0's documents. It needs only this: an operator may give a program a new token without saying whose place it takes.
Every script that rotates tokens does so today, and so does whoever repeats a payment by hand with the root token.

1. A stranger with token A commits P under X. The owner, with token B, sends Q under X.
2. A program with token A commits P under X, and misses the answer. Its successor, with token B, sends the payment again under X, as Q. Some argument differs, such as a fee or a time.

The cluster sees the same bytes in both. To close V32, Q must run in the first. It then runs in the second, and X has paid twice. If Q is P, the first answer serves in both stories, and that is today's behaviour.

So each design must choose which mistake it makes when nobody has told it anything. All were judged on paper:

| Design | A guessed id | A repeat through another token |
|---|---|---|
| One space of ids (kept) | is refused, loudly | never runs |
| Ids belong to a token's family, which `token create --replaces` inherits | runs | **pays again, silently,** if the flag was forgotten, or an admin or a second service sends it. Format 18's shared receipts would hide that in every test on old ids |
| The same, and a token that has been revoked leaves its ids to all | runs | pays again while both tokens are in force, which is how they are rotated |
| Families, and `token create` demands `--replaces` or `--new` | runs | pays again through an admin or a second service. Every script that creates a token breaks |
| A second record for another token's *different* request | runs | pays again if any argument differs. A look-up has two answers |
| Ids belong to a procedure, so only a token that may pay can take a payment's id | runs, unless the stranger may pay | pays again once a release renames the procedure |
| An operator reserves a prefix of ids for some tokens, and others are `forbidden` | is refused, unless its prefix was reserved | never runs |

Only the last is safe, and it closes nothing by default. A secret in the id does the same with no new mechanism, and needs no care when a token is replaced. So it was not built.
A refusal loses nothing and shows at once, and a second payment does neither.

`a_payment_under_a_taken_id_is_refused_and_not_saved` and `a_repeat_through_another_token_gets_the_first_answer` hold the side that was chosen.
