# R35: the AssemblyScript kit sliced at negative places and printed a large `u64` wrongly

- **Found by** reading, by a model.
- **How it showed.** `bytes.slice(0, -1)` gave all the bytes, and `decimal(u64.MAX_VALUE)` gave -1.
- **Cause.** The host takes places as unsigned. The compiler takes a `u64` for an `i64` without a word.
- **Fix.** The build refuses a place that is written with a minus sign, and says what to write. It sends a `u64` to `decimal.unsigned`. The marketplace builds to the same bytes as before.
- **Tried.** `isSigned(number)` evaluates the number a second time. A second parameter of `decimal` changes the code of modules that have no `u64`.
- **Test.** `assemblyscript_kit_pitfalls`.
- **Later.** A place that turned out negative as the procedure ran was still past the end. It now [traps](r41-unsigned-debit.md#three-more-faults-of-the-kit). Counting from the end would silently change `slice(start, indexOf(" "))` where nothing is found.
