# V41. The C# client's options printed the token

**Found by** an independent test of the clients, by a model. A program that logged its `LockstepOptions` logged the token.

**Cause.** A record's generated `ToString` prints every public property, even if its getter is internal.

**Fix.** The record prints its other members by hand. No other record of the C# or Java client holds a token.

**Tests.** `csharp_options_print_token.py`.

**Cost.** None.
