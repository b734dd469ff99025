# Fuzzing

`tests/fuzz/README.md` lists the targets, what each checks, and what is trusted. They ran under libFuzzer with
overflow checks and debug assertions, on a core each of a busy shared machine, from a few hand-made seeds.

| Target | Seconds | Runs | Edges covered | Bugs in Lockstep |
|---|---|---|---|---|
| `grpc` | 360 | 4,778,377 | 9,654 | none |
| `http` | 360 | 2,946,982 | 9,475 | none |
| `peer` | 360 | 7,936,094 | 2,992 | none |
| `log` | 360 | 155,844 | 1,193 | none |
| `files` | 360 | 2,309,632 | 3,326 | none |
| `module` | 510 | 1,381,899 | 11,343 | none |
| `generated_module` | 150 | 43,506 | 19,867 | none |

That is little time. Most targets were still finding new edges, and no input was over 7 KB, so the limits
on size are left to the ordinary tests. No bug was planted to show that the targets can find one.

## Two alarms that were the harness's

**A stack overflow** after 45,000 generated modules, in an endless loop. `wasmi` goes from one instruction
to the next by tail calls, which the instrumented build did not make. In the program that ships, the same
fault would kill every replica of a partition, again at each replay, so we disassembled it. Of its 1,115
handlers, four call through a register or a table, and those calls copy values or grow a memory or table.
The fuzz build now uses `wasmi`'s portable dispatch, and so does not test the dispatch that ships. Repeat
the check when the compiler or `wasmi` changes:

```sh
objdump -dC target/release/lockstep | awk '/>:$/ { f = $0 } f ~ /handler::exec::/ && /call +\*/ && !/%rip/ { print f }'
```

**A timeout** of 30 s, on a module whose two procedures loop for ever and are each run three times. Deployed
to a real cluster, each aborted with `out_of_fuel` in 0.14 s, the client's start included. Under fuzzing a
call now has a hundredth of the fuel. The price is that the timeout says little about instructions that are
slow for their fuel.

## Choices

Only the migration links RocksDB. Its target includes the readers' sources, with a map in the place of that library, so nothing
compiles it again. Its seeds are cut from the golden folders. With no sanitizer, the stable compiler is enough.

## Before 0.2.0

Two targets no longer compiled, and five are new. Each ran for 300 s on `6f0b74a6`, and `grpc` and `peer` for 240 s after their fixes. The new ones had
already run for 900 s or so on `c5984422`, at about a quarter of a core each.

| Target | Runs | Edges covered | Found |
|---|---|---|---|
| `import` | 387,446 | 2,068 | |
| `backup` | 35,657 | 5,826 | |
| `entries` | 30,857,006 | 2,644 | the harness gave the catalog two changes at one position, which no replica writes |
| `migration` | 3,195,000 | 4,629 | |
| `tables` | 204,368 | 3,210 | |
| `grpc` | 3,306,170 | 12,532 | the harness evaluated a roll-back, which a replica gives to the catalog |
| `peer` | 2,358,105 | 7,339 | a slot map with a period of 0 did not decode to itself. No node writes one. Fixed |
| `http` | 3,678,077 | 11,946 | |
| `log` | 384,940 | 1,600 | |
| `files` | 1,663,396 | 4,054 | |
| `module` | 976,441 | 11,953 | |
| `generated_module` | 65,487 | 20,921 | |

`backup` is slow, since each run restores all 16,384 slots. No target reads the change log's files, or the small files of an old folder.
