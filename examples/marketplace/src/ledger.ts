// The rules that every procedure shares: what an argument may be, and how coins and items move.
//
// Every part of a key passes through `name`, which allows no brace, slash, colon or space. So no
// argument can reach another player's keys, or split a stored record.

import { Args, Bytes, check, db, text } from "lockstep";

export function expect(args: Args, count: i32): void {
  check(args.length == count, "wrong number of arguments");
}

export function name(argument: Bytes): Bytes {
  check(argument.isName(), "bad name");
  return argument;
}

export function amount(argument: Bytes, least: i64 = 1): i64 {
  const value = argument.toNumber();
  check(value >= least, "bad amount");
  return value;
}

export function walletKey(player: Bytes): Bytes {
  return text("{%}/coins", player);
}

export function itemKey(player: Bytes, item: Bytes): Bytes {
  return text("{%}/i/%", player, item);
}

export function debit(player: Bytes, coins: i64): void {
  const wallet = walletKey(player);
  const balance = db.getNumber(wallet, i64.MIN_VALUE);
  check(balance != i64.MIN_VALUE, "unknown player");
  check(balance >= coins, "not enough coins");
  db.add(wallet, -coins);
}

export function credit(player: Bytes, coins: i64): void {
  const wallet = walletKey(player);
  check(db.has(wallet), "unknown player");
  db.add(wallet, coins);
}

/** Removes an item from a player and returns its data. */
export function takeItem(player: Bytes, item: Bytes): Bytes {
  const key = itemKey(player, item);
  const data = db.need(key, "no such item");
  db.remove(key);
  return data;
}

export function giveItem(player: Bytes, item: Bytes, data: Bytes): void {
  const key = itemKey(player, item);
  check(!db.has(key), "item exists");
  db.put(key, data);
}
