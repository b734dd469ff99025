/** Reading the change feed. */

import { create } from "@bufbuild/protobuf";
import { setTimeout as sleep } from "node:timers/promises";
import { buffer, failure, type Position, position, refused } from "./answer.js";
import { Code } from "./connection.js";
import * as pb from "./lockstep/v1/feed_pb.js";
import type { CallError } from "./node.js";
import { count, type Data, each, encode, known, text } from "./operation.js";
import { isUsable, type Route, type Routes } from "./routes.js";

// A sequencer itself waits for a second if there is nothing new, and longer for a silent partition.
const PAGE_TIMEOUT_MS = 8000;
const MAX_PAGE_TIMEOUT_MS = 600_000;
const RETRY_PAUSE_MS = 50;
const REFUSALS = new Map<number | undefined, string>([
  [Code.OUT_OF_RANGE, "changes_gone"],
  [Code.FAILED_PRECONDITION, "history_changed"],
  [Code.INVALID_ARGUMENT, "invalid"],
  [Code.PERMISSION_DENIED, "forbidden"],
  [Code.UNAUTHENTICATED, "unauthenticated"],
]);

/** A transaction must pass each filter that is set. docs/feed.md explains them. */
export interface FeedOptions {
  /** A page's cursor, or a position as EPOCH.INDEX. Without one, the feed begins now. */
  cursor?: string | undefined;
  prefixes?: readonly Data[];
  procedures?: readonly string[];
  share?: number;
  shares?: number;
}

/** A value is undefined where the key does not exist. A deposit has only its amount. */
export interface FeedWrite {
  key: Buffer;
  before: Buffer | undefined;
  after: Buffer | undefined;
  deposit: bigint | undefined;
}

/** A committed transaction. */
export interface FeedTransaction {
  position: Position;
  id: Buffer | undefined;
  timeMs: number;
  /** MODULE.PROCEDURE. This and the next three are empty for an update. */
  procedure: string;
  moduleVersion: number;
  args: Buffer[];
  result: Buffer;
  writes: FeedWrite[];
  /** Whether a timer made the call. */
  timer: boolean;
}

export interface FeedPage {
  transactions: FeedTransaction[];
  /** Where the next page begins. Store it with what you made of this one. */
  cursor: string;
}

export async function* pages(
  routes: Routes,
  first: Promise<pb.FeedRequest>,
): AsyncGenerator<FeedPage, never> {
  const request = await first;
  let route: Route | undefined;
  let failed: Route | undefined;
  let timeoutMs = PAGE_TIMEOUT_MS;
  while (routes.isOpen) {
    if (!route || !isUsable(route)) route = routes.pick(undefined, [], failed);
    if (!route && routes.historyChanged) throw failure(routes.historyChanged);
    const askedMs = performance.now();
    const checked = routes.mark;
    const headers = { "lockstep-history": checked };
    const reading = route?.node.ask(pb.Feed.method.readFeed, request, { timeoutMs, headers });
    const page = await reading?.catch(throwIfFinal);
    // A slow link must also carry the rest of a page that was given up.
    const neededMs = Math.min(4 * (performance.now() - askedMs), MAX_PAGE_TIMEOUT_MS);
    timeoutMs = Math.max(neededMs, page ? PAGE_TIMEOUT_MS : timeoutMs);
    if (page) {
      routes.hearMark(page.history, checked, page.transactions.at(-1)?.position);
      request.cursor = page.cursor;
      yield { transactions: page.transactions.map(transaction), cursor: page.cursor };
    } else {
      [route, failed] = [undefined, route];
      await sleep(RETRY_PAUSE_MS);
    }
  }
  throw failure(refused("closed", "the client has been closed", { retryable: false }));
}

export function requestFor(options: FeedOptions): pb.FeedRequest {
  known(options, ["cursor", "prefixes", "procedures", "share", "shares"]);
  const { cursor = "", prefixes, procedures, share = 0, shares = 1 } = options;
  const lists = { prefixes: each(prefixes, encode), procedures: each(procedures, text) };
  const filter = { ...lists, share: count(share), shares: count(shares) };
  return create(pb.FeedRequestSchema, { cursor: text(cursor), filter });
}

function throwIfFinal({ ending: { code, details } }: CallError): undefined {
  const refusal = REFUSALS.get(code);
  if (refusal) throw failure(refused(refusal, details, { retryable: false }));
}

function transaction(it: pb.FeedTransaction): FeedTransaction {
  return {
    position: position(it.position),
    id: it.id.length ? buffer(it.id) : undefined,
    timeMs: Number(it.timeMs),
    procedure: it.procedure,
    moduleVersion: it.moduleVersion,
    args: it.args.map(buffer),
    result: buffer(it.result),
    writes: it.writes.map(write),
    timer: it.timer,
  };
}

function write({ key, before, after, deposit }: pb.FeedWrite): FeedWrite {
  return {
    key: buffer(key),
    before: before && buffer(before),
    after: after && buffer(after),
    deposit: deposit === undefined ? undefined : BigInt(deposit),
  };
}
