# V11. Two builds of one format version could word an abort differently

**How it showed.** By reading. An abort's message is part of its idempotency record, and so of the state hash. We reworded one message, and no test of formats failed.
Two such builds accept each other, give different answers to one request, and then dispute their hashes.

**Cause.** The pins on formats covered the shapes of types, and not what a transaction comes to. A trap was also worded by `wasmi_core`, which `Cargo.toml` does not pin.

**Fix.** Traps are now worded here, by a `match` that does not compile if the interpreter gains one. And outcomes are pinned like any other format:
`procedure/tests/sandbox/outcomes.txt` holds the format version, the versions of the interpreter's crates, and some fifty outcomes with their messages and fuel.
The test writes that file again only under a new version.

Leaving the message out of the hash would not do. The answers would still differ, and a new interpreter can change the fuel, and with it the outcome itself.

**Test.** `a_change_to_any_outcome_or_to_the_interpreter_comes_with_a_new_version` fails with the interpreter's wording of traps. Whoever adds an abort must add its case.

**Cost.** Two traps have new words. A better message now needs a new format version.
