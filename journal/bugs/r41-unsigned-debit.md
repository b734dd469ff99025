# R41. The AssemblyScript kit made a credit of an unsigned debit

- **Found by** an independent test of the kit, by a model.
- **How it showed.** With `p: u32 = 30`, `db.add(key, -p)` added 4294967266. `indexOf("::")` found the first `:`.
  The fix of [R35](r35-kit-slice-and-decimal.md) missed `slice(0, (-1))` and a `decimal` that another file exports. It had also made `decimal(-p)` print 18446744073709551586 for a `u64`, where 0.2.0 printed -30.
- **Cause.** The language negates within the operand's type, and widens afterwards. The host searches for one byte.
- **Fix.** In an amount for `db.add`, `db.deposit`, `decimal`, `checkedAdd` or `checkedMul`, the build refuses the negative of a short unsigned number, and a quotient of a negated `u64`. `decimal` prints a `u64` with a sign if its arithmetic has a minus.
  The build refuses `indexOf` with a literal that is not one ASCII character. All these checks follow exports and parentheses.
- **Tried, and undone.** The build first widened such a number before negating it. An independent test, by a model, showed that this broke `-(cost - refund)`, where the operand has wrapped and the negation wraps it back.
  It had also taken a program's own `checkedAdd` and `decimal` for the kit's. `kit_widens_wrapped_amount` has those cases. The three that negate twice gave the right amount in 0.2.0, and are now refused, which the script accepts.
- **Test.** Five more cases in `assemblyscript_kit_pitfalls`, each of which was wrong before. The case `unsigned` printed `n - 1` for 0, which now counts as a negative difference, as in 0.2.0. It subtracts beforehand, and must now build.
- **Still open** (`kit_widens_wrapped_amount:unseen`). The build cannot tell the type of `-min(cost, 40)`. A difference of two `u32`s wraps at 0, and so does a negation that is first stored in a variable. A hash may rely on that. The guide says so.
- **Cost.** A program that negates a `u32` twice must convert it first. The marketplace builds to the same bytes.
