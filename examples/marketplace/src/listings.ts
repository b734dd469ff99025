// A listing holds an item in escrow, as `SELLER ITEM PRICE DATA`. Its buyer learns whose wallet
// to pay only by reading it, which is what reconnaissance is for.

import { Args, Bytes, check, db, decimal, text } from "lockstep";
import { amount, debit, expect, giveItem, name, takeItem, walletKey } from "./ledger";

const SELLER = 0, ITEM = 1, PRICE = 2, DATA = 3;

function listingKey(listing: Bytes): Bytes {
  return text("{listing:%}", listing);
}

/** The last field may itself hold spaces. */
function field(record: Bytes, index: i32): Bytes {
  let start = 0;
  for (let skipped = 0; skipped < index; skipped++) start = record.indexOf(" ", start) + 1;
  return index == DATA ? record.slice(start) : record.slice(start, record.indexOf(" ", start));
}

/** Closes a listing and returns its record. */
function close(listing: Bytes): Bytes {
  const key = listingKey(listing);
  const record = db.need(key, "listing is not open");
  db.remove(key);
  return record;
}

/** SELLER LISTING ITEM PRICE */
export function list(args: Args): void {
  expect(args, 4);
  const seller = name(args[0]), key = listingKey(name(args[1])), item = name(args[2]);
  const price = amount(args[3]);
  check(!db.has(key), "listing is open");
  db.put(key, text("% % % %", seller, item, decimal(price), takeItem(seller, item)));
}

/** SELLER LISTING */
export function cancel(args: Args): Bytes {
  expect(args, 2);
  const seller = name(args[0]), record = close(name(args[1]));
  check(seller == field(record, SELLER), "not the seller");
  const item = field(record, ITEM);
  giveItem(seller, item, field(record, DATA));
  return item;
}

/** BUYER LISTING MAX_PRICE */
export function buy(args: Args): Bytes {
  expect(args, 3);
  const buyer = name(args[0]), listing = name(args[1]), maxPrice = amount(args[2]);
  const record = close(listing);
  const seller = field(record, SELLER), price = field(record, PRICE).toNumber();
  check(seller != buyer, "same player");
  check(price <= maxPrice, "too dear");
  debit(buyer, price);

  // Nothing below aborts on a key being absent, so one scouting run finds both remaining keys.
  // The seller had the item, and so has a wallet.
  const item = field(record, ITEM);
  db.add(walletKey(seller), price);
  giveItem(buyer, item, field(record, DATA));
  return text("% % %", seller, item, decimal(price));
}
