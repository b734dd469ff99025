// Bytes that do not compress, to give a test cluster the size of a real one. They depend only on
// the player's name. This is the only code in the marketplace that uses the module's own memory.

import { Bytes, db, decimal, text } from "lockstep";

const VALUE_BYTES = 256 << 10;
const STEP: u64 = 0xd1342543de82ef95;

/** Allocated at first use. No call sees what another left here. */
let words: Uint8Array | null = null;

export function writeFiller(player: Bytes, bytes: i64): void {
  if (!words) words = new Uint8Array(VALUE_BYTES);
  const start = words!.dataStart;
  const name = player.toArray();
  let state: u64 = 1;
  for (let at = 0; at < name.length; at++) state = unchecked((state ^ name[at]) * STEP);

  for (let part: i64 = 0; bytes > 0; part++, bytes -= VALUE_BYTES) {
    const size = <i32>min(bytes, VALUE_BYTES);
    for (let at = start, end = unchecked(start + size); at < end; unchecked(at += 8)) {
      state = unchecked(state * STEP + 1);
      store<u64>(at, state ^ (state >> 32));
    }
    db.put(text("{%}/pad/%", player, decimal(part)), Bytes.fromArray(words!.subarray(0, size)));
  }
}
