/** The client's methods. */

import { create, type MessageInitShape } from "@bufbuild/protobuf";
import { createCRC32, createXXHash3 } from "hash-wasm";
import {
  Aborted,
  committed,
  failure,
  LockstepError,
  moduleOf,
  position,
  refused,
  Unknown,
  unknown,
} from "./answer.js";
import type { Committed, Module, Position } from "./answer.js";
import { Courier } from "./deliver.js";
import { type FeedOptions, type FeedPage, pages, requestFor } from "./feed.js";
import { Ids, now } from "./ids.js";
import type { FeedRequest } from "./lockstep/v1/feed_pb.js";
import * as pb from "./lockstep/v1/lockstep_pb.js";
import { type ConnectOptions, describe, readAccess } from "./node.js";
import { firstWay } from "./one-address.js";
import { build, count, encode, known, Read, refuseMore, text, Update } from "./operation.js";
import type { Data, Operation, ReadKeys } from "./operation.js";
import { chooseZone } from "./replicas.js";
import { Routes } from "./routes.js";
import { Watches, type WatchOptions, type WatchUpdate } from "./watch.js";

const TIMEOUT_MS = 10_000;
const DELETED_AT_ONCE = 1000;

export interface TimeoutOptions {
  /** How long a request is tried: ten seconds by default, and at most five minutes. */
  timeoutMs?: number | undefined;
}

export interface RequestOptions extends TimeoutOptions {
  /**
   * The request takes effect at most once under its id. Start that with the {tag} of one of its
   * keys, and no other partition is involved. An id of your own choosing leaves a receipt on disk
   * for ever, and one from `newId` does not. A write gets a fresh id otherwise.
   */
  id?: Data | undefined;
}

export type GetOptions = RequestOptions & Pick<ReadKeys, "maxAgeMs">;

/** Finds the cluster from HOST:PORT of any of its nodes, or several joined by commas. */
export async function connect(
  endpoints: string,
  options: ConnectOptions = {},
  ...more: never[]
): Promise<Client> {
  refuseMore(more);
  const [access, xxh3, crc32] = await Promise.all([
    readAccess(options),
    createXXHash3(),
    createCRC32(),
  ]);
  const [zone, asked] = [chooseZone(options.zone), now()];
  const [cluster, endpoint] = await describe(text(endpoints), access);
  const way = await firstWay(access, endpoint, cluster);
  const ids = new Ids(cluster.requestTtlS, crc32);
  ids.hear(cluster.logTimeMs, asked);
  const routes = new Routes(cluster, way, ids, xxh3, zone);
  void routes.seek(endpoints.split(","));
  return new Client(routes);
}

/** Talks to every sequencer of one cluster. It can have many requests in flight at once. */
export class Client {
  readonly #routes: Routes;
  readonly #courier: Courier;
  readonly #watches: Watches;

  constructor(routes: Routes) {
    this.#routes = routes;
    this.#courier = new Courier(routes);
    this.#watches = new Watches(routes);
  }

  /** Closes the connections. Requests that are still in flight end as unknown. */
  close(): void {
    this.#routes.close();
  }

  /** Runs one transaction, and throws a `LockstepError` unless it committed. */
  async execute(
    operation: Operation,
    given: RequestOptions = {},
    ...more: never[]
  ): Promise<Committed> {
    refuseMore(more);
    const { id, timeoutMs } = known(given, ["id", "timeoutMs"]);
    return committed(await this.#send(build(operation, id), { timeoutMs }));
  }

  /**
   * Returns as soon as the request is durable and ordered, at or before this position. It may yet
   * abort. With an id of yours, which another request may have, this waits for the outcome.
   */
  async save(
    operation: Operation,
    given: RequestOptions = {},
    ...more: never[]
  ): Promise<Position> {
    refuseMore(more);
    const { id, timeoutMs } = known(given, ["id", "timeoutMs"]);
    const request = { ...build(operation, id), savedOnly: true };
    return position((await this.#send(request, { timeoutMs })).position);
  }

  /**
   * A fresh id in the partition of `key`, to store with an order before it is sent.
   *
   * It is dated, so send it soon: after `request_ttl_s` it can no longer run, and is refused as
   * `expired` if it never did. A client that has no recent time gives an undated id instead.
   */
  newId(key: Data, ...more: never[]): Buffer {
    refuseMore(more);
    return this.#routes.ids.fresh(encode(key));
  }

  /** Reads one key. */
  async get(key: Data, given: GetOptions = {}, ...more: never[]): Promise<Buffer | undefined> {
    refuseMore(more);
    const { maxAgeMs, ...options } = known(given, ["maxAgeMs", "id", "timeoutMs"]);
    return (await this.execute(new Read({ keys: [key], maxAgeMs }), options)).rows[0]?.value;
  }

  /**
   * Deletes every row under a prefix, and returns how many there were.
   *
   * It takes one transaction for each page, and the timeout is for each of those. If it fails
   * after some rows are gone, it throws `Unknown` with `partly_deleted`: call it again.
   */
  async deletePrefix(
    prefix: Data,
    options: TimeoutOptions = {},
    ...more: never[]
  ): Promise<number> {
    refuseMore(more);
    for (let total = 0, rows = DELETED_AT_ONCE; ;) {
      try {
        const answer = await this.#send(build(new Update().deleteFirst(prefix, rows)), options);
        const deleted = Number(committed(answer).result.toString());
        total += deleted;
        if (deleted < rows) return total;
        rows = Math.min(rows + Math.floor(rows / 8) + 1, DELETED_AT_ONCE);
      } catch (error) {
        if (!(error instanceof Aborted && error.code === "too_large" && rows > 1)) {
          if (total === 0 || !(error instanceof LockstepError)) throw error;
          const message = `${total} rows were deleted, and the next page was ${error.message}`;
          throw failure(unknown("partly_deleted", message));
        }
        rows = Math.floor(rows / 2);
      }
    }
  }

  /**
   * The commit or the `Aborted` on record for an id, or undefined if it has not run so far.
   * A dated id that never ran, and no longer can, is refused as `expired`.
   */
  async lookUp(
    id: Data,
    options?: TimeoutOptions,
    ...more: never[]
  ): Promise<Committed | LockstepError | undefined> {
    refuseMore(more);
    const request = { id: encode(id), operation: { case: "lookUp", value: {} } } as const;
    const { found } = await this.#send(request, options);
    if (!found) return undefined;
    return found.status === pb.Status.COMMITTED ? committed(found) : failure(found, request.id);
  }

  /**
   * The rows under a prefix with a whole {tag}, and then their changes, as updates.
   *
   * It waits out failures, after which it gives all the rows again. So it does if it is not read
   * for long. It throws `Refused` if it cannot go on. Leave the loop, or abort the signal, to end it.
   */
  watch(
    prefix: Data,
    options: WatchOptions = {},
    ...more: never[]
  ): AsyncGenerator<WatchUpdate, void> {
    refuseMore(more);
    return this.#watches.follow(encode(prefix), known(options, ["signal"]).signal);
  }

  /**
   * Each committed transaction, once and in order.
   *
   * Without a cursor, the first page has only a cursor. A page is also empty if nothing has happened
   * for a second. The feed waits out failures, and throws `Refused` with `changes_gone` or
   * `history_changed` if it cannot go on.
   */
  feed(options: FeedOptions = {}, ...more: never[]): AsyncGenerator<FeedPage, never> {
    refuseMore(more);
    // The options are read now, and a mistake in them fails the first page.
    const request = new Promise<FeedRequest>((resolve) => resolve(requestFor(options)));
    request.catch(() => {});
    return pages(this.#routes, request);
  }

  /** The current version of each module, by name. */
  async modules(options?: TimeoutOptions, ...more: never[]): Promise<Map<string, Module>> {
    refuseMore(more);
    const answer = await this.#send({ operation: { case: "listModules", value: {} } }, options);
    return new Map(answer.modules.map((info) => [info.name, moduleOf(info)]));
  }

  /** Makes `code` the current version of a module, unless it is that already. */
  async deploy(
    name: string,
    code: Uint8Array,
    options?: TimeoutOptions,
    ...more: never[]
  ): Promise<Module> {
    refuseMore(more);
    const wanted = { name: text(name), code: encode(code) };
    const deployAs = (version: number) =>
      this.#change({ operation: { case: "deploy", value: { ...wanted, version } } }, options);
    const current = await this.#current(name, options);
    // The current version is tried first, since that commits only if it has this very code.
    try {
      return await (current ? deployAs(current.version).catch(throwNotSent) : deployAs(1));
    } catch (error) {
      if (!(error instanceof Aborted)) throw error;
      return deployAs((current?.version ?? 1) + 1);
    }
  }

  /**
   * Restores the code of version `to`, or else the code that the current code replaced.
   * A second call without `to` goes further back, so after `Unknown` look at `modules` first.
   */
  async rollBack(
    name: string,
    given: TimeoutOptions & { to?: number } = {},
    ...more: never[]
  ): Promise<Module> {
    refuseMore(more);
    const { to: wanted, ...options } = known(given, ["to", "timeoutMs"]);
    const to = wanted === undefined ? undefined : count(wanted, 1);
    const version = ((await this.#current(name, options))?.version ?? 0) + 1;
    return this.#change({ operation: { case: "rollBack", value: { name, to, version } } }, options);
  }

  /** Makes calls of MODULE.PROCEDURE abort with `procedure_disabled`. */
  disable(procedure: string, options?: TimeoutOptions, ...more: never[]): Promise<Module> {
    refuseMore(more);
    return this.#switch("disable", procedure, options);
  }

  /** Lets a disabled procedure run again. */
  enable(procedure: string, options?: TimeoutOptions, ...more: never[]): Promise<Module> {
    refuseMore(more);
    return this.#switch("enable", procedure, options);
  }

  async #switch(
    verb: "disable" | "enable",
    procedure: string,
    options?: TimeoutOptions,
  ): Promise<Module> {
    const [name = "", shortName = ""] = text(procedure).split(/\.(.*)/s);
    const current = await this.#current(name, options);
    const isSoAlready = current?.disabled.includes(shortName) === (verb === "disable");
    const version = (current?.version ?? 0) + (isSoAlready ? 0 : 1);
    return this.#change({ operation: { case: verb, value: { procedure, version } } }, options);
  }

  /** A change names the version that it creates, so that a late copy undoes no newer one. */
  async #current(name: string, options?: TimeoutOptions): Promise<Module | undefined> {
    return (await this.modules(options).catch(throwNotSent)).get(text(name));
  }

  async #change(request: RequestFields, options?: TimeoutOptions): Promise<Module> {
    const [created] = (await this.#send(request, options)).modules;
    if (!created)
      throw new Error("the cluster committed a change to a module, and named no version");
    return moduleOf(created);
  }

  async #send(fields: RequestFields, options: TimeoutOptions = {}): Promise<pb.Answer> {
    const { timeoutMs = TIMEOUT_MS } = known(options, ["timeoutMs"]);
    if (typeof timeoutMs !== "number" || !(timeoutMs >= 0))
      throw new TypeError("give timeoutMs as a number that is 0 or more");
    const request = create(pb.RequestSchema, fields);
    const answer = await this.#courier.deliver(request, timeoutMs);
    const isSaved = request.savedOnly && answer.status === pb.Status.SAVED;
    if (answer.status !== pb.Status.COMMITTED && !isSaved) throw failure(answer, request.id);
    return answer;
  }
}

type RequestFields = MessageInitShape<typeof pb.RequestSchema>;

/** For a step before a change to a module. If it has no outcome, the change is never sent. */
function throwNotSent(error: unknown): never {
  if (!(error instanceof Unknown)) throw error;
  const message = "the module's current version could not be read in time: try again";
  throw failure(refused("catalog_unavailable", message, { retryable: true }));
}
