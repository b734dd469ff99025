# Reading the tree before 0.2.0, and its golden files

## The problem

Since `a27f4ec4`, the store, the ids, the refusals and the procedure engine were replaced, and moves, backups and timers were added. The crates grew from
68,700 lines to 112,000, without tests. The worry was that old mechanisms still stood beside their replacements.

## How it was read

A trade, a move and a restore were followed through their modules' essays and their main files: the gateway, the replica's turn, `perform.rs`, the store,
a move's reading, and the building of stores. That is a small part of the code. Throwaway scripts searched the rest:

| Search | Found |
|---|---|
| public items, variants, counters and tuning fields that no product code names | `Request::identified`, and three helpers for other crates' tests |
| dependencies that no source names | none |
| Cargo features, constant switches, and environment variables that choose a path | none |
| scripts that nothing names | none |
| names and paths in comments and documents that no longer exist | one path. Two comments still described RocksDB's cache and checksums |
| runs of six equal lines in the crates, without tests | signatures, lists of fields, and the one-line router of each gRPC service |

The searches go by name, so they miss a dead item that shares its name with a live one, and code that is reachable but never needed.

**The guess was wrong.** The replaced mechanisms had been deleted with their replacements. The growth is features and quick paths, so the tree gets smaller
only by giving some of those up, or by a redesign.

## Removed or moved

- `Request::identified` made an undated id, so each use left a receipt for ever. It stood beside `Client::identify` only for old programs.
- `model/message.rs` had 1,206 lines, with the logic of gates, health and watermarks far from their types. It is now a folder.
- A replica's turn no longer shares its file with jobs, late row sets and reconnaissance. The gateway's expiry and reconnaissance have files too.

## Kept

| What | Why |
|---|---|
| a checksum in each stored row, beside the block's witness | the witness begins when the store is given a row. The checksum comes from the cache, so it covers the way there |
| two finders of floods, in the gateway and in the frontend's queue | when the core's thread is the limit, no gate is full. Both feed one mechanism of refusal |
| `sent_after_ms`, `time_only` and `--first-sent-ms` | changes to modules and tokens have no id, and need the deadline. The other two are documented interfaces |
| records without a slot | format 13 stored none, and a migration must keep those ids |
| RocksDB, and the reader of the preview's format 14 | stored data would be stranded. RocksDB is two thirds of the first build |
| archives, copy-forward, stand-ins and the gossip of tokens | buffers that overflow to disk, and tokens in the configuration, could replace them. Neither is built |
| `listen_anywhere`, `stored_watermark` and the change log's `lose` | other crates' tests and the simulator call them, so `cfg(test)` cannot hide them |
| `storage/examples/disks.rs` and `procedure/examples/cost.rs` | they measure the present log, store and sandbox |

Still to do: the frontend has over 50 files in one folder.

## Golden files

The pinned digests of types say that a format has changed, but a new pin silences them, and they do not see layouts that are written by hand. So
`tools/record-golden` keeps real bytes.

- **The folders** are those of a cluster that was killed. The recorder checks that no manifest changed after the last writes began, so only a replay can bring those back.
  The earlier formats' golden folders have no logs, because a migration has the old program run them.
- **The timer** is set for the year 2286. One that came due would depend on the clock of the machine that runs the test.
- **The frames** come from the simulator, since a healthy cluster sends few kinds of message. For each name of a type or variant, the shortest frame that has it is kept.
  Each is stored with its meaning, because two fields of one type could be swapped and still encode to the same bytes. The price is that a rename must be made in the recording too.
