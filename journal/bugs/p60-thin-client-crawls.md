# P60. Beside a dead partition, a Java or C# client's other requests were slow

**Found by** an independent test of the reworked doors, by a model, before any release had the fault. Payments in a sound partition waited behind the refusals for the dead one.

**Cause.** The first fix of [H106](h106-thin-client-stays-at-cut-sequencer.md) ended the link at each `partition_unavailable`. All requests then waited for the next probe, of which there are ten a second.

**Fix.** Such a refusal ends a link at most once in 2 s, and never a link to the only proxy.

**Tests.** `test_a_dead_partition_does_not_cost_a_link_for_each_refusal` in `tests/end-to-end/test_thin_clients.py`. It counts probes, since the script that found the fault judged latency.

**Cost.** See H106.

**Not shown.** The latency script was run twice after the fix, on a starved core, and passed neither time. One run timed out. The other gave means of 300 to 1,500 ms, also through a proxy, where no link ends any more. It needs a run on an idle core.
