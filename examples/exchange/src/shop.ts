// A shop of listings by price. Each is a lot, which is sold whole.

import { Args, Bytes, db, text } from "lockstep";
import { DEPTH, Shelf, endOf, fill, insert, lapse, prefixOf, priceOf, report } from "./offers";
import { FEE_DIVISOR, amount, coinsOf, debit, goodsOf, name, payLater } from "./wallets";

/** PLAYER KIND PRICE COUNT [LIFE_MS]: lists a lot, at a price for each unit. */
export function list(args: Args): Bytes {
  const player = name(args[0]), kind = name(args[1]), count = amount(args[3]);
  debit(goodsOf(player, kind), count);
  return report(0, insert(Shelf.Lots, kind, player, amount(args[2]), count, endOf(args, 4)), text(""));
}

/** PLAYER KIND PRICE: buys the cheapest lot, if it costs no more than that for each unit. */
export function buy_cheapest(args: Args): Bytes {
  const player = name(args[0]), kind = name(args[1]), limit = amount(args[2]);
  const prefix = prefixOf(Shelf.Lots, kind), lots = db.rangeToWrite(prefix, DEPTH);
  let at = 0;
  for (const found = lots.length; at < found; at++) {
    const key = lots.key(at), lot = lots.value(at), price = priceOf(Shelf.Lots, prefix, key);
    if (price > limit) break;
    if (lapse(Shelf.Lots, kind, key, lot, price)) continue;
    const seller = lot.field(0), count = lot.field(1).toNumber(), fee = (count * price) / FEE_DIVISOR;
    db.remove(key);
    debit(coinsOf(player), count * price);
    db.add(goodsOf(player, kind), count);
    db.add(text("{shop:%}/fees", kind), fee);
    payLater(coinsOf(seller), count * price - fee);
    return report(at, null, fill(seller, count, price));
  }
  return report(at, null, text(""));
}
