// An offer is a row that holds coins or goods in escrow: an order in a book, or a lot in a shop.
//
// Its key has its price and then the position of the call that made it. So the first row of a shelf is the
// best offer, and among equals the oldest.

import { Args, Bytes, check, db, decimal, keys, now, padded, position, record, send, text } from "lockstep";
import { amount, coinsOf, goodsOf, name, payLater } from "./wallets";

export const enum Shelf {
  Bids,
  Asks,
  Lots,
}

/** The most offers that one call looks at. */
export const DEPTH = 8;
const PRICE_DIGITS = 9;

export function prefixOf(shelf: Shelf, kind: Bytes): Bytes {
  if (shelf == Shelf.Lots) return text("{shop:%}/l/", kind);
  return text(shelf == Shelf.Bids ? "{book:%}/b/" : "{book:%}/a/", kind);
}

/** The highest bid must sort first. It is its own inverse. */
function rank(shelf: Shelf, price: i64): i64 {
  return shelf == Shelf.Bids ? 1_000_000_000 - price : price;
}

function keyOf(shelf: Shelf, kind: Bytes, price: i64, id: Bytes): Bytes {
  return text("%%/%", prefixOf(shelf, kind), padded(rank(shelf, price), PRICE_DIGITS), id);
}

export function priceOf(shelf: Shelf, prefix: Bytes, key: Bytes): i64 {
  return rank(shelf, key.slice(prefix.length, prefix.length + PRICE_DIGITS).toNumber());
}

/** Where an offer's escrow has come from. */
function sourceOf(shelf: Shelf, kind: Bytes, owner: Bytes): Bytes {
  return shelf == Shelf.Bids ? coinsOf(owner) : goodsOf(owner, kind);
}

/** What a bid holds for each unit, or an offer of goods. */
function escrowPerUnit(shelf: Shelf, price: i64): i64 {
  return shelf == Shelf.Bids ? price : 1;
}

/** The time at which an offer ends, from an optional argument, or 0. */
export function endOf(args: Args, index: i32): i64 {
  return args.length > index ? now() + amount(args[index]) : 0;
}

/** Inserts an offer, and returns its id. The caller has taken its escrow. */
export function insert(shelf: Shelf, kind: Bytes, owner: Bytes, price: i64, count: i64, endMs: i64): Bytes {
  const id = position(), key = keyOf(shelf, kind, price, id);
  db.put(key, record(owner, decimal(count), decimal(endMs)));
  if (endMs > 0) {
    const source = sourceOf(shelf, kind, owner), perUnit = decimal(escrowPerUnit(shelf, price));
    send("expire", record(key, source, perUnit), keys().write(key).deposit(source), endMs);
  }
  return id;
}

/** `expire` may run late, so whoever meets an offer past its end takes it down. Says whether it has. */
export function lapse(shelf: Shelf, kind: Bytes, key: Bytes, offer: Bytes, price: i64): bool {
  const endMs = offer.field(2).toNumber();
  if (endMs == 0 || endMs > now()) return false;
  db.remove(key);
  payLater(sourceOf(shelf, kind, offer.field(0)), offer.field(1).toNumber() * escrowPerUnit(shelf, price));
  return true;
}

/** Only the cluster should call this. It returns what is left of an offer, if anything is. */
export function expire(args: Args): void {
  const key = args[0].field(0), offer = db.get(key);
  if (!offer) return;
  db.remove(key);
  db.deposit(args[0].field(1), offer.field(1).toNumber() * args[0].field(2).toNumber());
}

/** PLAYER KIND buy|sell|lot PRICE ID: takes an offer down, and returns how many units were left. */
export function cancel(args: Args): Bytes {
  const player = name(args[0]), kind = name(args[1]), price = amount(args[3]);
  const shelf = args[2] == text("lot") ? Shelf.Lots : sideOf(args[2]);
  const key = keyOf(shelf, kind, price, name(args[4])), offer = db.need(key, "no such offer");
  check(offer.field(0) == player, "no such offer");
  db.remove(key);
  db.add(sourceOf(shelf, kind, player), offer.field(1).toNumber() * escrowPerUnit(shelf, price));
  return offer.field(1);
}

export function sideOf(word: Bytes): Shelf {
  if (word == text("buy")) return Shelf.Bids;
  check(word == text("sell"), "give buy or sell");
  return Shelf.Asks;
}

/** What `place`, `list` and `buy_cheapest` return: `TIME LAPSED ID`, and then ` MAKER:COUNT:PRICE` for each fill. */
export function report(lapsed: i32, id: Bytes | null, fills: Bytes): Bytes {
  return text("% % %%", decimal(now()), decimal(lapsed), id ? id : text("-"), fills);
}

export function fill(maker: Bytes, count: i64, price: i64): Bytes {
  return text(" %:%:%", maker, decimal(count), decimal(price));
}
