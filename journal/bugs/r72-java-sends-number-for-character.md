# R72. Java's `Call.arg('x')` sent `120`

**Found by** an independent test of the clients, by a model, from reading. `Data.of('x')` did the same.

**Cause.** Java widens a `char` to the `long` of the overload for numbers.

**Fix.** Both have an overload for `char`, as C# has. Every other `long` parameter is a number and nothing else.

**Tests.** `java_sends_number_for_character.py`.

**Cost.** None.
