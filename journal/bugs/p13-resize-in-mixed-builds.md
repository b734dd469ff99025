# P13. Neither program could resize a cluster of mixed builds

**Found by** an independent test of upgrades, by a model.

**How it showed.** During a rolling upgrade, `resize` and `join` ended at any step with "the cluster runs another release".

**Cause.** The configuration was labelled with the build's newest format, and not with the one in force. Each poll may reach another sequencer.

**Fix.** It is labelled with the format in force, and any format that the build speaks is accepted. That came with format 18.

**Where else.** `recover` accepts any spoken format already. [L14](l14-stray-join.md) changed how nodes join, so joins were tried with both builds on both sides.

**Tests.** `resize_in_mixed_builds.py` and `growth_in_mixed_builds.py`. Both were also run with the real 0.2.0 as the old build.

**Cost.** None.
