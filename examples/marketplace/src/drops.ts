// A drop sells numbered copies from a stock. All that claims contend for is in one key,
// `LEFT SOLD PRICE TAKINGS`, so a drop is one hot key and not several.

import { Args, Bytes, check, checkedAdd, db, decimal, text } from "lockstep";
import { amount, debit, expect, giveItem, name } from "./ledger";

function dropKey(drop: Bytes): Bytes {
  return text("{drop:%}", drop);
}

/** DROP STOCK PRICE */
export function open_drop(args: Args): void {
  expect(args, 3);
  const key = dropKey(name(args[0])), stock = amount(args[1]), price = amount(args[2]);
  check(!db.has(key), "drop exists");
  db.put(key, text("% 0 % 0", decimal(stock), decimal(price)));
}

/** BUYER DROP ITEM */
export function claim(args: Args): Bytes {
  expect(args, 3);
  const buyer = name(args[0]), drop = name(args[1]), item = name(args[2]);
  const key = dropKey(drop);
  const record = db.need(key, "unknown drop");
  const leftEnd = record.indexOf(" ");
  const left = record.slice(0, leftEnd).toNumber();
  check(left > 0, "sold out");

  const soldEnd = record.indexOf(" ", leftEnd + 1), priceEnd = record.indexOf(" ", soldEnd + 1);
  const copy = decimal(record.slice(leftEnd + 1, soldEnd).toNumber() + 1);
  const priceText = record.slice(soldEnd + 1, priceEnd), price = priceText.toNumber();
  debit(buyer, price);
  giveItem(buyer, item, text("%#%", drop, copy));
  const takings = checkedAdd(record.slice(priceEnd + 1).toNumber(), price);
  db.put(key, text("% % % %", decimal(left - 1), copy, priceText, decimal(takings)));
  return copy;
}
