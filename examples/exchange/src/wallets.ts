// Coins and goods, and how they reach a player whom the caller could not declare.

import { Args, Bytes, check, db, decimal, keys, record, send, text } from "lockstep";

/** The seller pays a twentieth of each sale, rounded down. */
export const FEE_DIVISOR: i64 = 20;

export function name(argument: Bytes): Bytes {
  check(argument.isName(), "bad name");
  return argument;
}

/** Prices and counts have nine digits at most, so their product fits. */
export function amount(argument: Bytes): i64 {
  const value = argument.toNumber();
  check(value > 0 && value < 1_000_000_000, "bad amount");
  return value;
}

export function coinsOf(player: Bytes): Bytes {
  return text("{%}/coins", player);
}

export function goodsOf(player: Bytes, kind: Bytes): Bytes {
  return text("{%}/goods/%", player, kind);
}

export function debit(key: Bytes, count: i64): void {
  check(db.add(key, -count) >= 0, "not enough coins or goods");
}

/** Until `pay` has run, the amount is in the sent call and nowhere else. */
export function payLater(key: Bytes, count: i64): void {
  send("pay", record(key, decimal(count)), keys().deposit(key));
}

/** Only the cluster should call this. A deposit cannot fail, so it never aborts. */
export function pay(args: Args): void {
  db.deposit(args[0].field(0), args[0].field(1).toNumber());
}

/** PLAYER COINS KIND COUNT: makes coins and goods. */
export function give(args: Args): void {
  db.add(coinsOf(name(args[0])), amount(args[1]));
  db.add(goodsOf(args[0], name(args[2])), amount(args[3]));
}
