/**
 * Watches. All of a client's share one call to a sequencer, which follows the replicas.
 * The call has a connection of its own, on which any byte is a sign of life.
 *
 * If that call fails, or a watch is not read, the watch is added again and so gets a fresh copy.
 */

import { create, toBinary } from "@bufbuild/protobuf";
import { setTimeout as sleep } from "node:timers/promises";
import { buffer, failure, refused, type Row } from "./answer.js";
import { Code, type Ending } from "./connection.js";
import { type Answer, PositionSchema } from "./lockstep/v1/lockstep_pb.js";
import * as pb from "./lockstep/v1/watch_pb.js";
import type { Route, Routes } from "./routes.js";

// A sequencer is left after so many silent beats. They do not pass while the event loop is stalled.
const BEAT_MS = 250;
const MAX_SILENT_BEATS = 8;
const RETRY_PAUSE_MS = 100;
const MAX_UNREAD_BYTES = 256 << 10;
const UPDATE_BYTES = 64;
const MAX_PREFIX_BYTES = 1024;
const MESSAGE_REQUESTS = 1024;
const REFUSALS = new Map<number | undefined, string>([
  [Code.PERMISSION_DENIED, "forbidden"],
  [Code.UNAUTHENTICATED, "unauthenticated"],
  [Code.FAILED_PRECONDITION, "history_changed"],
]);

export interface WatchOptions {
  /** Ends the watch, also while it waits. */
  signal?: AbortSignal | undefined;
}

/** Brings the rows under a watched prefix to the end of an epoch. */
export interface WatchUpdate {
  epoch: number;
  /** Whether `rows` are all the rows, so that those from before must be forgotten. */
  fresh: boolean;
  /** Whether contact has been lost. Such an update is empty, and the next is fresh. */
  stale: boolean;
  rows: Row[];
  deleted: Buffer[];
}

class Inbox {
  /** 0 unless the sequencer has the watch, or is about to. */
  id = 0n;
  unread: WatchUpdate[] = [];
  unreadBytes = 0;
  end: Answer | undefined;
  wake = () => {};
  #isLive = false;

  constructor(readonly prefix: Uint8Array) {}

  put(update: WatchUpdate): void {
    if (update.stale && !this.#isLive) return;
    this.#isLive = !update.stale;
    // One fresh copy is not counted, or the change behind a large one would cost another.
    const isCounted = !update.fresh || this.unread.some((it) => it.fresh);
    this.unread.push(update);
    this.wake();
    if (!isCounted) return;
    this.unreadBytes += UPDATE_BYTES;
    for (const { key, value } of update.rows) this.unreadBytes += key.length + value.length;
    for (const key of update.deleted) this.unreadBytes += key.length;
  }
}

export class Watches {
  readonly #routes: Routes;
  readonly #inboxes = new Map<bigint, Inbox>();
  /** The ids to add, or to cancel if they are no longer among the inboxes. */
  #unsent = new Set<bigint>();
  #write: ((message: Uint8Array) => void) | undefined;
  #lastId = 0n;
  #isRunning = false;

  constructor(routes: Routes) {
    this.#routes = routes;
  }

  async *follow(prefix: Uint8Array, signal?: AbortSignal): AsyncGenerator<WatchUpdate, void> {
    const inbox = new Inbox(prefix);
    if (prefix.length > MAX_PREFIX_BYTES) {
      inbox.end = final("invalid", `a prefix can have at most ${MAX_PREFIX_BYTES} bytes`);
    }
    const abort = () => this.#end(inbox, undefined);
    signal?.addEventListener("abort", abort);
    try {
      while (!signal?.aborted) {
        const updates = inbox.unread.splice(0);
        inbox.unreadBytes = 0;
        for (const update of updates) if (!signal?.aborted) yield update;
        if (updates.length > 0) continue;
        if (inbox.end) throw failure(inbox.end);
        await new Promise<void>((resolve) => {
          inbox.wake = resolve;
          if (!inbox.id) this.#add(inbox);
        });
      }
    } finally {
      signal?.removeEventListener("abort", abort);
      this.#cancel(inbox);
    }
  }

  #add(inbox: Inbox): void {
    this.#inboxes.set((inbox.id = ++this.#lastId), inbox);
    this.#sendSoon(inbox.id);
    if (!this.#isRunning) void this.#run();
  }

  #cancel(inbox: Inbox): void {
    if (this.#inboxes.delete(inbox.id) && !this.#unsent.delete(inbox.id)) this.#sendSoon(inbox.id);
    inbox.id = 0n;
  }

  #end(inbox: Inbox, why: Answer | undefined): void {
    this.#cancel(inbox);
    inbox.end = why;
    inbox.wake();
  }

  #sendSoon(id: bigint): void {
    if (this.#unsent.add(id).size === 1) setImmediate(() => this.#send());
  }

  #send(): void {
    const ids = [...this.#unsent];
    for (let at = 0; this.#write && at < ids.length; at += MESSAGE_REQUESTS) {
      const requests = ids.slice(at, at + MESSAGE_REQUESTS).map((id) => {
        const value = this.#inboxes.get(id)?.prefix;
        const cancel = { case: "cancel", value: true } as const;
        return { id, action: value ? ({ case: "prefix", value } as const) : cancel };
      });
      this.#write(toBinary(pb.WatchRequestsSchema, create(pb.WatchRequestsSchema, { requests })));
    }
    this.#unsent.clear();
  }

  async #run(): Promise<void> {
    const routes = this.#routes;
    this.#isRunning = true;
    for (let failed: Route | undefined; this.#inboxes.size > 0; await sleep(RETRY_PAUSE_MS)) {
      const route = routes.pickForWatches(failed);
      let end = routes.historyChanged;
      if (route && !end) {
        const { code, details } = await this.#call((failed = route));
        // In a cluster that has watches, one node may still run the last release.
        const isTooOld = code === Code.UNIMPLEMENTED && !routes.replicas.takesBounds;
        const refusal = isTooOld ? "invalid" : REFUSALS.get(code);
        if (refusal) end = final(refusal, details);
      }
      if (!routes.isOpen) end = final("closed", "the client has been closed");
      for (const inbox of this.#inboxes.values()) {
        if (end) this.#end(inbox, end);
        else inbox.put({ epoch: 0, fresh: false, stale: true, rows: [], deleted: [] });
      }
    }
    this.#isRunning = false;
  }

  /** Ends when the call fails, or has no watches left. Its timer keeps the process alive. */
  #call({ info }: Route): Promise<Ending> {
    const routes = this.#routes;
    const [node, checked] = [routes.dial(info), routes.mark];
    return new Promise((resolve) => {
      let [silentBeats, heardMs] = [0, 0];
      const beats = setInterval(() => {
        [silentBeats, heardMs] = [node.heardMs > heardMs ? 1 : silentBeats + 1, node.heardMs];
        if (silentBeats > MAX_SILENT_BEATS || this.#inboxes.size === 0 || !routes.isOpen) cancel();
      }, BEAT_MS);
      const opened = (write: (message: Uint8Array) => void) => {
        [this.#write, this.#unsent] = [write, new Set(this.#inboxes.keys())];
        this.#send();
      };
      const replied = ({ updates, history }: pb.WatchUpdates) => {
        if (node.isClosed || !routes.trusts(history, checked)) return cancel();
        routes.hearMark(history, checked, undefined);
        for (const update of updates) this.#hear(update);
      };
      const headers = { "lockstep-history": checked };
      const cancel = node.send(pb.Watches.method.watch, opened, headers, replied, (ending) => {
        clearInterval(beats);
        node.close();
        this.#write = undefined;
        resolve(ending);
      });
    });
  }

  #hear({ ids, epoch, fresh, stale, ended, rows, deleted }: pb.WatchUpdate): void {
    this.#routes.replicas.see(create(PositionSchema, { epoch }));
    for (const inbox of ids.flatMap((id) => this.#inboxes.get(id) ?? [])) {
      if (ended) {
        this.#end(inbox, refused(ended.code, ended.message, { retryable: ended.retryable }));
      } else if (inbox.unreadBytes >= MAX_UNREAD_BYTES) {
        this.#cancel(inbox);
      } else {
        // Copies, so that an unread update does not keep its whole message alive.
        const written = rows.map(({ key, value }) => ({ key: copy(key), value: copy(value) }));
        inbox.put({
          epoch: Number(epoch),
          fresh,
          stale,
          rows: written,
          deleted: deleted.map(copy),
        });
      }
    }
  }
}

function copy(bytes: Uint8Array): Buffer {
  return Buffer.from(buffer(bytes));
}

function final(code: string, message: string): Answer {
  return refused(code, message, { retryable: false });
}
