# R41. The AssemblyScript kit made a credit of an unsigned debit

- **Found by** an independent test of the kit, by a model.
- **How it showed.** With `p: u32 = 30`, `db.add(key, -p)` added 4294967266. `indexOf("::")` found the first `:`.
  The fix of [R35](r35-kit-slice-and-decimal.md) missed `slice(0, (-1))` and a `decimal` that another file exports. It had also made `decimal(-p)` print 18446744073709551586 for a `u64`, where 0.2.0 printed -30.
- **Cause.** The language negates within the operand's type, and widens afterwards. The host searches for one byte.
- **First fix.** In an amount for `db.add`, `db.deposit`, `decimal`, `checkedAdd` or `checkedMul`, the build refuses the negative of a short unsigned number, and a quotient of a negated `u64`. `decimal` prints a `u64` with a sign if its arithmetic has a minus.
  The build refuses `indexOf` with a literal that is not one ASCII character. All these checks follow exports and parentheses.
- **Tried, and undone.** The build first widened such a number before negating it. An independent test, by a model, showed that this broke `-(cost - refund)`, where the operand has wrapped and the negation wraps it back.
  It had also taken a program's own `checkedAdd` and `decimal` for the kit's. `kit_widens_wrapped_amount` has those cases. The three that negate twice gave the right amount in 0.2.0, and are now refused, which the script accepts.
- **Test.** Five more cases in `assemblyscript_kit_pitfalls`, each of which was wrong before. The case `unsigned` printed `n - 1` for 0, which now counts as a negative difference, as in 0.2.0. It subtracts beforehand, and must now build.
- **What it left open** (`kit_widens_wrapped_amount:unseen`). The build cannot tell the type of `-min(cost, 40)`. A difference of two `u32`s wraps at 0, and so does a negation that is first stored in a variable. A hash may rely on that. The guide says so.
- **Cost.** A program that negates a `u32` twice must convert it first. The marketplace builds to the same bytes.

## Checked arithmetic

Both tries guessed types from the source. The code generator knows them, so `sdk/assemblyscript/arithmetic.mjs` wraps it, and a program's integer arithmetic aborts with `overflow`, much as in the Rust kit.
That replaces the refusal of unsigned negatives, and the sign that `decimal` guessed from a minus. The host is unchanged, so modules that are already built run as before.

- **Cost.** A trade with a fee takes 4,157 fuel for 4,109, and a transfer 1,914 for 1,890. A program that relied on wrapping aborts once it is rebuilt, until it says `unchecked`. The marketplace's filler is one. The hook uses the compiler's inner methods, so it rests on the pinned version.
- **Wrong on the way.** A result of constants must stay a constant, or enums do not build. The prototype missed `**`. It also passed a misspelt flag to the compiler's evaluator, which a check of types found.
- **Tests.** `test_kits.py` tries eight forms in eight types at their edges: each result is exact, or `overflow` exactly where it does not fit. The two older scripts now accept `overflow` for an amount that wraps.
- **What it missed.** An independent test of 211 expressions, by a model, found three faults. `usize` has instructions of its own, so `usize(30) - 60` still wrapped. Beside a `u64` the compiler reads `-2` as a large number with no conversion, so `amount / -2` was 0.
  And `x & -2` and `x ^ 0x80000000` aborted, though the guide exempts operations on bits. `test_kits.py` has all three now.

## Three more faults of the kit

- **A place that turned out negative** gave a wrong part ([R35](r35-kit-slice-and-decimal.md)). `slice` and `indexOf` now trap. For constant places the check costs nothing.
- **`Math.random()`** can be foretold from one of its numbers. The build refuses a module in which it is compiled, under whatever name.
- **`record` cost a new instance for each call**: 10,198 fuel, against 709 for the same bytes by hand. For a call that leaves out parameters, the compiler writes their number to a global, unless the function is `@inline`.
  It was the kit's only such function. A test now calls the whole kit, in both targets, and demands less fuel than an instance costs.
