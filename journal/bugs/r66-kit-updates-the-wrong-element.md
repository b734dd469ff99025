# R66. The AssemblyScript kit stored one element's sum in another

**Found by** an independent test of the kit, by a model, which noted it without a script. An independent test of clients found it again, and turned 1,000 coins into 88.

**How it showed.** With `[10, 20, 30]`, `list[next()] -= 1` gave `[19, 20, 30]`. So did `list[i++]`, `--list[next()]` and `purse().coins += 1`. With `random.below` as the index, a procedure makes or loses coins.

**Cause.** The compiler evaluates the target of an update twice: once to read, and once to write.

**Fix.** `sdk/assemblyscript/targets.mjs` puts each part of a target that has a call or an assignment in a local variable first. To refuse such a target was simpler, but would have broken `list[args[0].toNumber()] += 1`, which was right.

**Beside it,** `indexOf(SEPARATOR)` with a constant `"::"` found `":"`, since the build checked only strings in quotes. Any other argument is now checked as the call runs, and traps.

An independent test of this fix, by a model, found two more forms: a getter in the target, and an index that changes what names the list. Both are stored first too.

**What remains.** A module must be built again, and the same holds for modules from before the kit checked its arithmetic: the host cannot tell an addition that is meant to wrap.
A typed array cuts a value that is too large, as it does in JavaScript, and the guide now says so.

**Cost.** None for other targets, which compile as before.

**Test.** `test_assemblyscript_evaluates_the_target_of_an_update_once`. Eleven of its first twelve forms were wrong.
