// The module of rare_operations.py. Build it as the index.ts of a `lockstep new` project.

import { Args, Bytes, check, db, decimal, keys, now, record, send, text } from "lockstep";

/** FROM TO COINS HOPS TICKET DELAY_MS: pays through a chain of sent calls. */
export function pay(args: Args): void {
  check(db.add(text("{%}/coins", args[0]), -args[2].toNumber()) >= 0, "not enough coins");
  db.add(text("{%}/sent/%", args[0], args[4]), 1);
  const delay = args[5].toNumber();
  send("hop", record(args[1], args[2], args[3], args[4]), keys(), delay > 0 ? now() + delay : 0);
}

/** Counts its own runs. Every other hop declares its keys. */
export function hop(args: Args): void {
  const to = args[0].field(0), coins = args[0].field(1), ticket = args[0].field(3);
  const left = args[0].field(2).toNumber();
  db.add(text("{%}/ran/%/%", to, ticket, decimal(left)), 1);
  if (left == 0) {
    db.deposit(text("{%}/coins", to), coins.toNumber());
    return;
  }
  let needs = keys();
  if (left % 2 == 0) needs = needs.write(text("{%}/ran/%/%", to, ticket, decimal(left - 1))).send();
  send("hop", record(to, coins, decimal(left - 1), ticket), needs);
}
