# Protocol that lived in the driver

## The problem

An outside reading found four mechanisms that decide answers and that the simulator never ran: the fencing of replaced
machines, the gossip of tokens, the ageing of unread requests, and load shedding. It was not an idle worry.
[An id has run twice](bugs.md) more than once because a request lay unread. The simulator could not find that, because it told the core that
no request had ever waited.

## What was done

| Mechanism | The rules are now in | The driver keeps | The simulator |
|---|---|---|---|
| Fencing | `membership/fencing.rs` | the file, the connections, and asking around for addresses | leaves a replaced process running; also plays the rules alone, against each message's causal past |
| Gossip | `membership/gossip.rs` | the keyring and its file | plays the rules alone |
| Ageing | `gateway/arrival.rs`, `model/clock.rs` | looking at sockets | leaves connections unread |
| Shedding | `gateway/shedding.rs` | asking before it decodes | sends every client through it |

## Choices

**Fencing and gossip are beside the cores, not in them.** Inside, the cores would have to know addresses and connections, and both
cores would need the same code. Beside them, a core still sees a replacement as a restart.

**Fencing is simulated twice.** The world's network reorders messages and has no connections, so there each message carries all its
sender's news. That checks the promises with two real processes under one name, but not that news is sent in the right order. The small
simulation checks the order, on first-in first-out streams.

**There are two measures of time, not one.** The aim was one clock for three ways of noticing a pause. Two of those did notice pauses,
and now share `RunningClock`. The third, in the frontend's backlog, never did: it bounds an age, which must include pauses. Disbelieving
any look that follows a long gap was considered and dropped. A busy HTTP/1 connection has long gaps between its looks with no pause, and
would have been refused for ever. So that rule is unchanged, as `LastEmpty`.

One behaviour changed with this. A pause now costs a caller who has shown no token 200 ms of its 10 s, where it cost nothing.

**The driver reports an age, not a time.** The core's `now` is read at the start of a turn, and a pause may come after it. An age that is
measured when the request is handed over includes that pause. The arithmetic of the deadline is as it was.

## What it showed

No bug in the rules. One guess was wrong: a peer that loses its disk forgets a replacement, and seemed able to recover from the old
machine's stale answers. It cannot, because recovery needs two rounds of answers, and another peer's first answer brings the news.
`replacing.rs` in the simulator's tests keeps the story.

The world alone is a weak test of fencing. With the rules for ignoring and stopping both taken out, 1,500 seeds passed there,
probably because peers that have the news still send only to the new machine. The small simulation catches the first of those at
seed 0, and a story catches the pair. The world does fail, within 100 seeds, if news is not passed on.

The planted bug in which a pause does not age a request survived 600 seeds, since pauses seldom outlasted an id's record. With
longer pauses it is caught within about 200.

An unread time is measured on the sequencer's clock and taken off a lifetime in the log's time. The two clocks may run at different
rates, in the simulator by up to half, so the gateway takes off one and a half times the wait. The audit makes no allowance for the difference,
though [it did at first](#a-fix-that-the-review-led-to).

## Not done

- The transport is still not simulated, so its own part (store and announce after every read) rests on its tests.
- Simulated requests are not checked against the gossiped table, and nothing checks that a confirmed table is recent.
- The simulator checks that a shed request never runs and that an idle stream sheds nothing, not that shedding saves any time.

## A fix that the review led to

The simulator's audit at first excused the time by which the log's clock outran a sequencer's while a request lay unread. A second reader pointed out that promise 6
makes no such exception for a slow gateway. The wait now counts one and a half times, which covers the most by which simulated clocks differ, and the excuse is gone.
A backlogged connection is therefore refused after 9 to 13 s, and not after 16 to 20.
