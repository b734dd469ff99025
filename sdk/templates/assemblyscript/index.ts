// Every exported function is a procedure. It takes `Args`, and returns `Bytes` or nothing.
// lockstep/index.ts is the whole kit.

import { Args, Bytes, check, db, decimal, text } from "lockstep";

/** PLAYER GEMS: takes gems from a player, and returns how many are left. */
export function spend(args: Args): Bytes {
  const player = args[0], gems = args[1].toNumber();
  check(player.isName() && gems > 0, "give a player and a number of gems");
  const left = db.add(text("{%}/gems", player), -gems);
  check(left >= 0, "not enough gems");
  return decimal(left);
}
