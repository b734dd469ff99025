// As relay.ts, with only the calls that format 18 has.

import { Args, check, db, decimal, now, record, text, timers } from "lockstep";

export function pay(args: Args): void {
  check(db.add(text("{%}/coins", args[0]), -args[2].toNumber()) >= 0, "not enough coins");
  db.add(text("{%}/sent/%", args[0], args[4]), 1);
  timers.set("hop", record(args[1], args[2], args[3], args[4]), now() + args[5].toNumber());
}

export function hop(args: Args): void {
  const to = args[0].field(0), coins = args[0].field(1), ticket = args[0].field(3);
  const left = args[0].field(2).toNumber();
  db.add(text("{%}/ran/%/%", to, ticket, decimal(left)), 1);
  if (left == 0) db.deposit(text("{%}/coins", to), coins.toNumber());
  else timers.set("hop", record(to, coins, decimal(left - 1), ticket), 0);
}
