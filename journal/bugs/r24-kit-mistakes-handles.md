# R24. The AssemblyScript kit built procedures that answered wrongly

Found by an independent test of the clients, by a model. One that returned `true` answered with its first argument, and a `Set<Bytes>` missed an item that was listed twice.
Templates were not checked after `import * as`, and `random.between` trapped on a span of 2^63 or more.

## Cause

`Bytes` is a number that names what the host holds. The host cannot tell it from another number, and the standard hash tables go by that number. The check of templates knew only named imports, and the span's count wrapped.

## Fix

The build fails, with advice, for a procedure of other types, and for a `Set` or `Map` with `Bytes` as keys. To hash by content would take a change of the compiler's library. A wide span is drawn by rejection, and every other gives the numbers that it gave.

## Elsewhere

A parameter other than `Args` was taken for a handle too. Templates are also checked behind a renaming export. The Rust kit has no `between`.

## Tests

`test_assemblyscript` and `assemblyscript_kit_pitfalls.py`.

## Cost

Such sources fail to build. Deployed modules are unchanged.
