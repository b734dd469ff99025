# H32. Calls were refused for a dead partition that they did not need

**Found by** an independent test of procedures, by a model.

**How it showed.** With one partition of three down, all calls with `discover` that only guessed a key there were refused, and so were a third of the calls with no id and no declared key.

**Cause.** Guesses were dropped only if they made a call too large. And the hidden record of a call without keys lay on a random partition.

**Fix.** Before the gateway holds a call up for a partition that is down or full, it drops the guesses, and searches with none on that partition. The call is refused only once a key there is certain.
A record that only chance has placed is drawn again.

**A wrong first try** moved the record of any submission without an id. The simulator gives one hidden id to several gateways, which the frontend never does, and its oracle caught the call running twice.
Only a submission that its maker marks `without_twin` is moved.

**Elsewhere.** Timers always discover, and gain the same. A guess on a hot key is not dropped, because that would add runs to every drop.
A client's own id for a call that declares no key lies on a random partition too, which the gateway cannot change. So a refusal names its partition, and all four clients and the command draw another id if theirs lies there.
The new id avoids that partition: with a blind draw, 3 of 60 calls ran out of their 2 s.
They do that only once every copy has been refused, and never for an id that their caller has seen. Listing the dead partitions in each status was not taken, since a command has no status yet when it draws its id.

**Tests.** `a_dead_partition_gets_a_call_refused_only_if_the_call_touches_it`, `guess_on_dead_partition.py` and `record_on_dead_partition.py` in its three cases.

**Cost.** A discovering call that does need the dead partition takes a run or two before it is refused.
A client's call takes one refusal, of about half a second, for each dead partition that its ids fall on: eight at most.

## A guess beside a key that the call needs

**Found by** an independent test of the core, by a model.

**How it showed.** A call was still refused for a guess if it needed anything else on that partition: another key beside a stuck one, a read beside full disks, or a deposit on a dead partition.

**Cause.** The search guessed on a partition again as soon as one access there was certain.

**Fix.** Guesses also end before one that would itself hold the call up at that moment: a stuck key, a write to full disks, or any key of a partition that is down.
Never guessing there again was rejected, since a moment's outage would then cost a wide call a run for each key.

**Tests.** `a_stuck_guess_gets_no_call_refused…`, which fails without the fix, and `guess_beside_needed_key.py`.

**Cost.** While disks are full, a searching call takes a run for each key that it deletes there.

**Not changed.** A guess on a key that is only backlogged begins no search.
