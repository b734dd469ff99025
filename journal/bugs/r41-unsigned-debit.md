# R41. The AssemblyScript kit made a credit of an unsigned debit

- **Found by** an independent test of the kit, by a model.
- **How it showed.** With `p: u32 = 30`, `db.add(key, -p)` added 4294967266. `indexOf("::")` found the first `:`.
  The fix of [R35](r35-kit-slice-and-decimal.md) missed `slice(0, (-1))` and a `decimal` that another file exports. It had also made `decimal(-p)` print 18446744073709551586 for a `u64`, where 0.2.0 printed -30.
- **Cause.** The language negates within the operand's type, and widens afterwards. The host searches for one byte.
- **Fix.** In an amount for `db.add`, `db.deposit`, `decimal`, `checkedAdd` or `checkedMul`, the build widens a short unsigned number before it is negated. `decimal` prints a `u64` with a sign if its arithmetic has a minus.
  The build refuses `indexOf` with a literal that is not one ASCII character. All these checks follow exports and parentheses.
- **Test.** Five more cases in `assemblyscript_kit_pitfalls`, each of which was wrong before. The case `unsigned` printed `n - 1` for 0, which now counts as a negative difference, as in 0.2.0. It subtracts beforehand, and must now build.
- **What the language keeps.** A difference of two `u32`s wraps at 0, and so does a negation that is first stored in a variable. A hash may rely on that. The guide says so.
- **Cost.** None: the marketplace builds to the same bytes.
