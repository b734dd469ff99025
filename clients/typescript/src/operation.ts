/** The operations, and how JavaScript's values become their bytes. */

import { create } from "@bufbuild/protobuf";
import { inspect } from "node:util";
import * as pb from "./lockstep/v1/lockstep_pb.js";

/** Bytes. Text stands for its UTF-8, and a whole number for its decimal text. */
export type Data = Uint8Array | string | number | bigint;

/** One page of the rows under a prefix. It costs the same however many rows the prefix has. */
export interface Range {
  /** It must contain a whole {tag}. */
  prefix: Data;
  /** A page has fewer rows only if it is the last. */
  limit: number;
  /** The page begins just past this key. Give the last key of one page to get the next. */
  after?: Data | undefined;
  /** Goes from the greatest key down. */
  reverse?: boolean;
  /** Lets a procedure change and delete the page's rows. */
  write?: boolean;
}

export interface ReadKeys {
  keys?: readonly Data[];
  /** Each must contain a whole {tag}. */
  prefixes?: readonly Data[];
  ranges?: readonly Range[];
  /**
   * Lets the rows be this old, so that one replica can answer at once. They are never older than
   * what this client has seen or written.
   */
  maxAgeMs?: number | undefined;
}

/** What a procedure may touch. */
export interface CallKeys {
  /** These may also be read. The first places the request's id, so do not start with a hot key. */
  writes?: readonly Data[];
  writePrefixes?: readonly Data[];
  reads?: readonly Data[];
  readPrefixes?: readonly Data[];
  /** Keys that it only deposits into, and never reads. Such a key does not become hot. */
  deposits?: readonly Data[];
  ranges?: readonly Range[];
  /** Lets reconnaissance add to the declared keys. */
  discover?: boolean;
}

/** The key of an operation's message, which only this file can reach. */
const MESSAGE = Symbol("message");

/** Returns the rows that exist, all from one point in the order. */
export class Read {
  readonly [MESSAGE]: pb.Read;

  constructor(wanted: ReadKeys, ...more: never[]) {
    refuseMore(more);
    known(wanted, ["keys", "prefixes", "ranges", "maxAgeMs"]);
    const { keys, prefixes, ranges, maxAgeMs } = wanted;
    this[MESSAGE] = create(pb.ReadSchema, {
      maxAgeMs: maxAgeMs === undefined ? undefined : count(maxAgeMs),
      keys: each(keys, encode),
      prefixes: each(prefixes, encode),
      ranges: each(ranges, range),
    });
  }
}

/** Runs the deployed `MODULE.PROCEDURE`. If it declares no keys, reconnaissance finds them. */
export class Call {
  readonly [MESSAGE]: pb.Call;

  constructor(
    procedure: string,
    args: readonly Data[] = [],
    keys: CallKeys = {},
    ...more: never[]
  ) {
    refuseMore(more);
    known(keys, [
      "writes",
      "writePrefixes",
      "reads",
      "readPrefixes",
      "deposits",
      "ranges",
      "discover",
    ]);
    const { writes, writePrefixes, reads, readPrefixes, deposits, ranges, discover } = keys;
    this[MESSAGE] = create(pb.CallSchema, {
      procedure: text(procedure),
      args: each(args, encode),
      writes: each(writes, encode),
      writePrefixes: each(writePrefixes, encode),
      reads: each(reads, encode),
      readPrefixes: each(readPrefixes, encode),
      deposits: each(deposits, encode),
      ranges: each(ranges, range),
      discover: flag(discover),
    });
  }
}

/**
 * Applies its mutations in order if all its checks hold, and otherwise aborts.
 *
 * Each method adds to this update and returns it. As a number, a missing key counts as 0.
 */
export class Update {
  readonly [MESSAGE] = create(pb.UpdateSchema);

  constructor(...more: never[]) {
    refuseMore(more);
  }

  exists(key: Data, ...more: never[]): this {
    refuseMore(more);
    return this.#check(key, { case: "exists", value: true });
  }

  absent(key: Data, ...more: never[]): this {
    refuseMore(more);
    return this.#check(key, { case: "exists", value: false });
  }

  equals(key: Data, value: Data, ...more: never[]): this {
    refuseMore(more);
    return this.#check(key, { case: "equals", value: encode(value) });
  }

  atLeast(key: Data, number: number | bigint, ...more: never[]): this {
    refuseMore(more);
    return this.#check(key, { case: "atLeast", value: whole(number) });
  }

  atMost(key: Data, number: number | bigint, ...more: never[]): this {
    refuseMore(more);
    return this.#check(key, { case: "atMost", value: whole(number) });
  }

  put(key: Data, value: Data, ...more: never[]): this {
    refuseMore(more);
    return this.#mutate(key, { case: "put", value: encode(value) });
  }

  delete(key: Data, ...more: never[]): this {
    refuseMore(more);
    return this.#mutate(key, { case: "delete", value: true });
  }

  /** Deletes the first rows of a prefix, up to `rows`. The result is the number deleted. */
  deleteFirst(prefix: Data, rows: number, ...more: never[]): this {
    refuseMore(more);
    return this.#mutate(prefix, { case: "deleteFirst", value: count(rows) });
  }

  add(key: Data, number: number | bigint, ...more: never[]): this {
    refuseMore(more);
    return this.#mutate(key, { case: "add", value: whole(number) });
  }

  /** Adds without reading the key, so it never aborts, and waits for no other deposit. */
  deposit(key: Data, number: number | bigint, ...more: never[]): this {
    refuseMore(more);
    return this.#mutate(key, { case: "deposit", value: whole(number) });
  }

  #check(key: Data, condition: pb.Check["condition"]): this {
    this[MESSAGE].checks.push(create(pb.CheckSchema, { key: encode(key), condition }));
    return this;
  }

  #mutate(key: Data, change: pb.Mutation["change"]): this {
    this[MESSAGE].mutations.push(create(pb.MutationSchema, { key: encode(key), change }));
    return this;
  }
}

export type Operation = Read | Update | Call;

/** Leaves the id empty, and sets `idIsRandom`, if the client is to make the id. */
export function build(operation: Operation, id?: Data): pb.Request {
  const request = create(pb.RequestSchema);
  if (id !== undefined) request.id = encode(id);
  let writes = false;
  if (operation instanceof Read) {
    request.operation = { case: "read", value: operation[MESSAGE] };
  } else if (operation instanceof Update) {
    request.operation = { case: "update", value: operation[MESSAGE] };
    writes = operation[MESSAGE].mutations.length > 0;
  } else if (operation instanceof Call) {
    request.operation = { case: "call", value: operation[MESSAGE] };
    writes = mayWrite(operation[MESSAGE]);
  } else {
    throw mistake("a Read, an Update or a Call", operation);
  }
  request.idIsRandom = writes && request.id.length === 0;
  if (request.idIsRandom && id !== undefined) throw mistake("an id with at least one byte", id);
  return request;
}

function mayWrite(call: pb.Call): boolean {
  const reads = call.reads.length + call.readPrefixes.length + call.ranges.length;
  const changes = call.writes.length + call.writePrefixes.length + call.deposits.length;
  return changes > 0 || call.ranges.some((page) => page.write) || call.discover || reads === 0;
}

/** Gives a copy, so that the caller may reuse its buffer. */
export function encode(data: Data): Buffer {
  if (typeof data === "string") return Buffer.from(text(data));
  if (data instanceof Uint8Array) return Buffer.from(data);
  if (typeof data === "number" || typeof data === "bigint") return Buffer.from(`${whole(data)}`);
  throw mistake("bytes, text or a whole number", data);
}

/** UTF-8 has no lone surrogates, so two different keys would become the same bytes. */
export function text(value: string): string {
  if (typeof value === "string" && !/\p{Surrogate}/u.test(value)) return value;
  throw mistake("well-formed text", value);
}

function flag(value: boolean = false): boolean {
  if (typeof value === "boolean") return value;
  throw mistake("true or false", value);
}

/** For a field of 32 bits. */
export function count(number: number, least = 0): number {
  if (whole(number) >= least && number < 2 ** 32) return Number(number);
  throw mistake(`a uint32 that is ${least} or more`, number);
}

function whole(number: number | bigint): bigint {
  if (typeof number === "bigint" || Number.isSafeInteger(number)) return BigInt(number);
  throw mistake("a whole number (a bigint, beyond 2 ** 53)", number);
}

export function each<Item, Encoded>(
  items: readonly Item[] = [],
  convert: (item: Item) => Encoded,
): Encoded[] {
  if (!Array.isArray(items)) throw mistake("an array", items);
  return Array.from<Item, Encoded>(items, convert);
}

function range(page: Range): pb.Range {
  known(page, ["prefix", "limit", "after", "reverse", "write"]);
  const { prefix, limit, after = "", reverse, write } = page;
  const bounds = { prefix: encode(prefix), limit: count(limit), after: encode(after) };
  return create(pb.RangeSchema, { ...bounds, reverse: flag(reverse), write: flag(write) });
}

/** Without a type checker, a misspelt or misplaced `id` would otherwise let a repeat pay twice. */
export function known<Options extends object>(options: Options, names: (keyof Options)[]): Options {
  if (Object.prototype.toString.call(options) !== "[object Object]" || MESSAGE in options) {
    throw mistake(`the options as { ${names.join(", ")} }`, options);
  }
  for (const name in options) {
    if (!names.includes(name)) throw new TypeError(`there is no option named "${name}"`);
  }
  return options;
}

/** JavaScript drops the arguments that a function does not name. */
export function refuseMore(more: unknown[]): void {
  if (more.length > 0) throw mistake("no further argument", more[0]);
}

function mistake(wanted: string, given: unknown): TypeError {
  return new TypeError(`give ${wanted}, not ${inspect(given, { depth: 0, maxStringLength: 40 })}`);
}
