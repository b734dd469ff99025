/** Runs the shared cases through the TypeScript client. clients/README.md describes its lines. */

import { readFile } from "node:fs/promises";
import { createInterface } from "node:readline";
import { Call, connect, LockstepError, Read, Update } from "../src/index.js";
import type {
  CallKeys,
  Client,
  Committed,
  FeedTransaction,
  Operation,
  ReadKeys,
  WatchUpdate,
} from "../src/index.js";

type Step = [verb: string, key: string, value: string];

interface Line extends ReadKeys, CallKeys {
  op: string;
  timeout_ms: number;
  id?: string;
  saved_only?: boolean;
  max_age_ms?: number;
  key: string;
  name: string;
  file: string;
  prefix: string;
  until: string[][];
  cursor: string;
  count: number;
  procedure: string;
  args?: string[];
  write_prefixes?: string[];
  read_prefixes?: string[];
  checks?: Step[];
  mutations?: Step[];
}

async function run(client: Client, line: Line): Promise<object> {
  const [id, timeoutMs] = [line.id || undefined, line.timeout_ms];
  const status = "committed";
  try {
    switch (line.op) {
      case "deploy": {
        const code = await readFile(line.file);
        return { status, version: (await client.deploy(line.name, code, { timeoutMs })).version };
      }
      case "delete_prefix":
        return { status, deleted: await client.deletePrefix(line.key, { timeoutMs }) };
      case "new_id":
        return { status, id: client.newId(line.key).toString() };
      case "feed":
        return { status, ...(await feed(client, line)) };
      case "follow":
        return { status, before: await follow(client, line) };
      case "look_up": {
        const found = await client.lookUp(id ?? "", { timeoutMs });
        return { status, found: found ? describe(found) : null };
      }
    }
    if (!line.saved_only) return describe(await client.execute(operation(line), { id, timeoutMs }));
    await client.save(operation(line), { id, timeoutMs });
    return { status: "saved" };
  } catch (error) {
    if (error instanceof LockstepError) return describe(error);
    throw error;
  }
}

const watches = new Map<string, [AsyncIterator<WatchUpdate>, Map<string, string>]>();

async function follow(client: Client, { prefix, until }: Line): Promise<unknown[]> {
  const [updates, rows] = watches.get(prefix) ?? [client.watch(prefix), new Map<string, string>()];
  watches.set(prefix, [updates, rows]);
  for (const before: unknown[] = []; ;) {
    const update = (await updates.next()).value as WatchUpdate;
    if (update.fresh) rows.clear();
    for (const { key, value } of update.rows) rows.set(key.toString(), value.toString());
    for (const key of update.deleted) rows.delete(key.toString());
    const view = [...rows].sort(([a], [b]) => (a < b ? -1 : 1));
    if (!update.stale && JSON.stringify(view) === JSON.stringify(until)) return before;
    before.push(update.stale ? "stale" : view);
  }
}

async function feed(client: Client, { cursor, prefixes, count }: Line): Promise<object> {
  let fed = 0;
  let last: FeedTransaction | undefined;
  for await (const { transactions } of client.feed({ cursor, prefixes })) {
    fed += transactions.length;
    last = transactions.at(-1);
    if (fed >= count) break;
  }
  const writes = last?.writes.map(({ key, before, after, deposit }) =>
    [key, before, after, deposit].map((it) => it?.toString()),
  );
  return { fed, last: { id: last?.id?.toString(), procedure: last?.procedure, writes } };
}

function operation(line: Line): Operation {
  const { keys, prefixes, ranges, writes, reads, deposits, discover } = line;
  if (line.op === "read") return new Read({ keys, prefixes, ranges, maxAgeMs: line.max_age_ms });
  if (line.op === "call") {
    const { write_prefixes: writePrefixes, read_prefixes: readPrefixes } = line;
    const declared = { writes, writePrefixes, reads, readPrefixes, deposits, ranges, discover };
    return new Call(line.procedure, line.args, declared);
  }
  return [...(line.checks ?? []), ...(line.mutations ?? [])].reduce(withStep, new Update());
}

function withStep(update: Update, [verb, key, value]: Step): Update {
  switch (verb) {
    case "exists":
    case "absent":
    case "delete":
      return update[verb](key);
    case "equals":
    case "put":
      return update[verb](key, value);
    case "add":
    case "deposit":
      return update[verb](key, BigInt(value));
    case "at_least":
      return update.atLeast(key, BigInt(value));
    case "at_most":
      return update.atMost(key, BigInt(value));
    case "delete_first":
      return update.deleteFirst(key, Number(value));
  }
  throw new Error(`there is no step ${verb}`);
}

function describe(answer: Committed | LockstepError): object {
  const position = answer.position ? [answer.position.epoch, answer.position.index] : null;
  if (answer instanceof LockstepError) {
    const { name, code, message, retryable, id = "" } = answer;
    return { status: name.toLowerCase(), position, code, message, retryable, id: id.toString() };
  }
  const rows = answer.rows.map(({ key, value }) => [key.toString(), value.toString()]);
  const result = answer.result.toString();
  return { status: "committed", position, result, rows, age_ms: answer.ageMs };
}

/** JSON.parse would round an amount beyond 2 ** 53, so those are quoted first. */
function parse(text: string): Line[] {
  return JSON.parse(text.replace(/, ?(-?\d{16,})\]/g, ', "$1"]')) as Line[];
}

const client = await connect(process.argv[2] ?? "").catch((error: unknown) => {
  console.log(JSON.stringify({ error: String(error) }));
});
if (client) {
  console.log("{}");
  for await (const text of createInterface(process.stdin)) {
    console.log(JSON.stringify(await Promise.all(parse(text).map((line) => run(client, line)))));
  }
  client.close();
}
