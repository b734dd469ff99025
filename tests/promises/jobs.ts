// The module of inserts.py: an interpreter. Build it as the index.ts of a `lockstep new` project.
// A script is a record of steps, and a step is a record of its name and three operands.

import { Args, Buffer, Bytes, Keys, Rows, check, db, decimal, keys, now, position, record, send, text, timers } from "lockstep";

/** SCRIPT: returns the call's position, and all that the script has read. */
export function run(args: Args): Bytes {
  const seen = new Buffer();
  seen.append(position());
  for (let rest = args[0]; rest.length > 0; rest = tail(rest)) {
    const step = rest.field(0), name = step.field(0), a = step.field(1), b = step.field(2), c = step.field(3);
    const own = text("%%", a, position());
    if (name == text("insert")) db.put(text("%%", own, c), b);
    else if (name == text("grow")) note(seen, decimal(db.add(own, b.toNumber())));
    else if (name == text("tip")) db.deposit(own, b.toNumber());
    else if (name == text("undo")) db.remove(own);
    else if (name == text("has")) note(seen, decimal(i64(db.has(own))));
    else if (name == text("count")) db.add(a, 1);
    else if (name == text("fee")) db.deposit(a, 1);
    else if (name == text("open")) check(db.getNumber(a) % 2 == 0, "closed");
    else if (name == text("scan")) noteRows(seen, db.scan(a));
    else if (name == text("read")) noteRows(seen, db.range(a, <i32>b.toNumber(), null, c.length > 0));
    else if (name == text("lock")) noteRows(seen, db.rangeToWrite(a, <i32>b.toNumber(), null, c.length > 0));
    else if (name == text("take")) {
      const rows = db.rangeToWrite(a, <i32>b.toNumber(), null, c.length > 0);
      noteRows(seen, rows);
      for (let at = 0; at < rows.length; at++) db.remove(rows.key(at));
    }
    else if (name == text("set")) timers.set("ring", a, now() + b.toNumber());
    else if (name == text("arm")) timers.setWithKeys("ring", a, now() + b.toNumber(), needs(c));
    else if (name == text("cancel")) timers.cancel("ring", a);
    else if (name == text("send")) send("ring", text("%%", a, record(record(text("from"), position(), b, b))), needs(c));
    else check(name == text("from"), "no such step");
  }
  return seen.take();
}

export function ring(args: Args): Bytes {
  return run(args);
}

function tail(list: Bytes): Bytes {
  return list.slice(record(list.field(0)).length);
}

function note(seen: Buffer, value: Bytes): void {
  seen.append(text(" %", value));
}

function noteRows(seen: Buffer, rows: Rows): void {
  for (let at = 0; at < rows.length; at++) note(seen, text("%=%", rows.key(at), rows.value(at)));
  note(seen, text(";"));
}

function needs(list: Bytes): Keys {
  let all = keys();
  for (let rest = list; rest.length > 0; rest = tail(rest)) {
    const need = rest.field(0), name = need.field(0), key = need.field(1);
    if (name == text("reads")) all = all.read(key);
    else if (name == text("writes")) all = all.write(key);
    else if (name == text("deposits")) all = all.deposit(key);
    else if (name == text("read")) all = all.range(key, <i32>need.field(2).toNumber(), need.field(3).length > 0);
    else all = all.rangeToWrite(key, <i32>need.field(2).toNumber(), need.field(3).length > 0);
  }
  return all;
}
