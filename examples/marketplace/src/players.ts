// Creating players, and looking at what they have.

import { Args, Buffer, Bytes, check, db, decimal, text } from "lockstep";
import { writeFiller } from "./filler";
import { amount, expect, giveItem, name, walletKey } from "./ledger";

/** PLAYER COINS [ITEM DATA]... */
export function create_player(args: Args): void {
  check(args.length % 2 == 0, "wrong number of arguments");
  const player = name(args[0]), coins = amount(args[1], 0), wallet = walletKey(player);
  check(!db.has(wallet), "player exists");
  db.put(wallet, decimal(coins));
  for (let at = 2; at < args.length; at += 2) giveItem(player, name(args[at]), args[at + 1]);
}

/** COINS ITEMS FILLER_BYTES PLAYER... */
export function seed(args: Args): Bytes {
  const coins = decimal(amount(args[0], 0)), items = amount(args[1], 0);
  const fillerBytes = amount(args[2], 0), data = text("sword");
  let created = 0;
  // The most rows that a call may write take nearly all of its fuel, and these counters cannot overflow.
  for (let at = 3; at < args.length; unchecked(at++)) {
    const player = name(args[at]), wallet = walletKey(player);
    if (db.has(wallet)) continue;
    db.put(wallet, coins);
    for (let item: i64 = 0; item < items; unchecked(item++)) {
      giveItem(player, name(text("%-%", player, decimal(item))), data);
    }
    if (fillerBytes > 0) writeFiller(player, fillerBytes);
    unchecked(created++);
  }
  return decimal(created);
}

/** PLAYER... */
export function view(args: Args): Bytes {
  const balances = new Buffer(), space = text(" "), unknown = text("-");
  for (let at = 0; at < args.length; at++) {
    const balance = db.get(walletKey(name(args[at])));
    if (at > 0) balances.append(space);
    balances.append(balance ? balance : unknown);
  }
  return balances.take();
}

/** PLAYER */
export function inventory(args: Args): Bytes {
  expect(args, 1);
  const prefix = text("{%}/i/", name(args[0])), prefixBytes = prefix.length;
  const rows = db.scan(prefix), ids = new Buffer(), space = text(" ");
  for (let row = 0, count = rows.length; row < count; row++) {
    if (row > 0) ids.append(space);
    ids.append(rows.key(row).slice(prefixBytes));
  }
  return ids.take();
}
