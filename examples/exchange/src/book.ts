// An order book, matched by price and then by time, with partial fills.

import { Args, Buffer, Bytes, db, decimal, record, text } from "lockstep";
import { DEPTH, Shelf, endOf, fill, insert, lapse, prefixOf, priceOf, report, sideOf } from "./offers";
import { FEE_DIVISOR, amount, coinsOf, debit, goodsOf, name, payLater } from "./wallets";

/** PLAYER KIND buy|sell PRICE COUNT [LIFE_MS]: fills at the makers' prices, and leaves the rest in the book. */
export function place(args: Args): Bytes {
  const player = name(args[0]), kind = name(args[1]), side = sideOf(args[2]);
  const limit = amount(args[3]), wanted = amount(args[4]), endMs = endOf(args, 5);
  const buys = side == Shelf.Bids, other = buys ? Shelf.Asks : Shelf.Bids;

  const prefix = prefixOf(other, kind), offers = db.rangeToWrite(prefix, DEPTH), fills = new Buffer();
  let left = wanted, worth: i64 = 0, fees: i64 = 0, lapsed = 0, at = 0;
  for (const found = offers.length; at < found && left > 0; at++) {
    const key = offers.key(at), offer = offers.value(at), price = priceOf(other, prefix, key);
    if (buys ? price > limit : price < limit) break;
    if (lapse(other, kind, key, offer, price)) {
      lapsed++;
      continue;
    }
    const maker = offer.field(0), has = offer.field(1).toNumber();
    const count = min(left, has), fee = (count * price) / FEE_DIVISOR;
    if (count == has) db.remove(key);
    else db.put(key, record(maker, decimal(has - count), offer.field(2)));
    if (buys) payLater(coinsOf(maker), count * price - fee);
    else payLater(goodsOf(maker, kind), count);
    fills.append(fill(maker, count, price));
    left -= count;
    worth += count * price;
    fees += fee;
  }

  // After a whole page, the next offer may cross too. The rest of the order is then dropped.
  const filled = wanted - left, rests = at < DEPTH ? left : 0;
  if (buys) debit(coinsOf(player), worth + rests * limit);
  else debit(goodsOf(player, kind), filled + rests);
  if (filled > 0) {
    db.add(buys ? goodsOf(player, kind) : coinsOf(player), buys ? filled : worth - fees);
    db.add(text("{book:%}/fees", kind), fees);
  }
  return report(lapsed, rests > 0 ? insert(side, kind, player, limit, rests, endMs) : null, fills.take());
}
