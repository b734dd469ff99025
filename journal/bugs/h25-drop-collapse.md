# H25. A drop with bots collapsed, and stayed so with every node back

**Found by** an independent test under stress, by a model. The same signs had been seen on [471 machines](../full-fleet.md#471-machines).

**How it showed.** Twelve partitions, links of 7 ms, and 15,000 claims a second, 30% of them from 100 wallets. After one clean restart in each pipeline, about 60% of the claims were refused until the run ended.

## The cause

The suspect was a host that forgets returned loans by the clock, and so drops renewals. A build that logged every renewal that was dropped or not made ruled that out. In a collapsed run the hosts dropped one.
The three restarted homes failed to make 2,705, each because of a cold row, and nearly every loan that the host waited for was among those.

A claim names the buyer's wallet and the key of the new item. A bot's tag soon outgrows a pack. Unless the cache knows all of such a tag, a new key is cold: only the store can say that it is absent.
A home tried to renew once, before it had begun to load anything, and gave up on a cold row. So it renewed no loan of a bot, and each took a round trip while the host held the drop's lock.
A bot comes back sooner than a trip takes, so the backlog only grew.

A restart set it off because it empties the cache. It needs no fault if inventories are larger than the cache, as the fleet's were: 0.2.0 then refuses 88% of the claims (`drop_with_large_inventories.py`).
The simulator had missed it because its claims named no new key.

The new simulated runs found a second way in. When the whole host restarts or is cut off, the renewals that were sent are lost. The homes have not made those loans, so probes got nothing.
Each loan of a bot then took a trip and a probe's backoff, one after another. In 3 of 18 drawn runs, claims were still refused 3 s after the fault, and one waited 19 s.

## The fix

| Change | What it gains alone |
|---|---|
| A renewal is tried after the task's prefetch, and waits for any load that it still needs (`schedule/renewing.rs`) | the simulated restarts refuse nothing, against 9,162 claims |
| A home keeps its renewals until their epoch is finished, and answers a probe for a loan that it has yet to make with the renewal (`exchange/renewals.rs`) | 24 of 24 drawn faults of a whole group recover in time. The run that waited 19 s waits 1.5 s, which is its outage |

No message changed: a host of 0.2.0 already takes a renewal in a reply.

The host still forgets returned loans by the clock. A renewal that is dropped for that reason inherits from a loan that has gone home, so its own loan comes with the next probe, and the renewals behind it wait for that one.

On real processes, with 12 partitions, links of 7 ms and 15,000 claims a second, a restart of all 45 nodes in turn refused nothing. Refusals ended within a second of the return of a paused host,
a paused buyers' partition or a killed host. With 48 partitions and 8,000 claims a second they ended within two. Those are single runs.

**Elsewhere.** Crowds and skewed markets use the same renewals. A loan is still not renewed if it names a prefix or serves a deposit, if it is over 64 KiB, or if the replica has no room to prefetch.
Gateways pace the first two kinds. A renewal of over 4 KiB is not sent again.

**Tests.** `crates/sim/tests/drops.rs`, `drop_never_recovers.py` and `drop_with_large_inventories.py`.

**Cost.** A home copies each renewal once more, and keeps up to 2 MiB of them. The effect on peak throughput was not measured.

## On an idle machine

These runs had 32 cores, and a build with the [previews of H11](h11-skew-and-drop.md#the-drop).

- The 18 scripts of H25, H26, H27, H34, H36, H37, P13 and H10 were clear in three runs of three. They ran side by side, each on its own cores.
- `drop_through_every_restart.py` has links of 7 ms and 15,000 claims a second, 30% of them from bots. It ran once with 12 partitions, of which each was paused in turn, and once with 32, of which four were.
  No claim was refused later than 0.7 s after a pause, and none while all 45 or 105 nodes restarted in turn. More than 32 partitions were not tried there.
