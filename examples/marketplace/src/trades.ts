// Moving coins and items between players. An abort undoes everything, so the order of the steps
// decides only which message the caller gets.

import { Args, check, db, text } from "lockstep";
import { amount, credit, debit, expect, giveItem, name, takeItem, walletKey } from "./ledger";

/** SELLER BUYER ITEM PRICE [FEE_WALLET FEE] */
export function trade(args: Args): void {
  const hasFee = args.length > 4;
  expect(args, hasFee ? 6 : 4);
  const seller = name(args[0]), buyer = name(args[1]), item = name(args[2]);
  const price = amount(args[3]);
  const fee = hasFee ? amount(args[5]) : 0;
  check(fee <= price, "bad amount");
  check(seller != buyer, "same player");

  giveItem(buyer, item, takeItem(seller, item));
  debit(buyer, price);
  credit(seller, price - fee);
  // Every trade may pay this wallet, so none looks at it, not even to see that it exists.
  if (hasFee) db.deposit(walletKey(name(args[4])), fee);
}

/** PAYER PAYEE AMOUNT */
export function transfer(args: Args): void {
  expect(args, 3);
  const payer = name(args[0]), payee = name(args[1]), coins = amount(args[2]);
  check(payer != payee, "same player");
  debit(payer, coins);
  credit(payee, coins);
}

/** Any number of legs: coins FROM TO AMOUNT, or item FROM TO ITEM */
export function swap(args: Args): void {
  check(args.length > 0 && args.length % 4 == 0, "wrong number of arguments");
  const coinsLeg = text("coins"), itemLeg = text("item");
  for (let at = 0; at < args.length; at += 4) {
    const from = name(args[at + 1]), to = name(args[at + 2]);
    check(from != to, "same player");
    if (args[at] == coinsLeg) {
      const coins = amount(args[at + 3]);
      debit(from, coins);
      credit(to, coins);
    } else {
      check(args[at] == itemLeg, "bad leg");
      const item = name(args[at + 3]);
      check(db.has(walletKey(to)), "unknown player");
      giveItem(to, item, takeItem(from, item));
    }
  }
}
