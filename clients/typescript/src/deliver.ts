/**
 * Seeing one request through: retries, failover and hedging.
 *
 * A request may have several copies out, each on a different sequencer and all under one id. The
 * first outcome wins. Only the client knows of all the copies, so only it may conclude "refused",
 * and it does so only when every copy was refused. Once any copy is known to be saved, the answer
 * is never less than that. Only the refusal `expired` speaks for all copies of an id.
 */

import { create, toBinary } from "@bufbuild/protobuf";
import { setTimeout as sleep } from "node:timers/promises";
import { isExpired, isOutcome, refused, unknown } from "./answer.js";
import * as pb from "./lockstep/v1/lockstep_pb.js";
import { type Cancel, MAX_MESSAGE_BYTES } from "./connection.js";
import { Room } from "./room.js";
import { QUIET_MIN_MS, type Route, type Routes } from "./routes.js";
import { Throttles } from "./throttle.js";

const MAX_COPIES = 3;
// A copy may take this long to cross a slow link, where another would only hold it up.
const TRANSIT_MS_PER_BYTE = 0.008;
const TIMEOUT_MAX_MS = 300_000;
const BACK_OFF_MIN_MS = 5;
const BACK_OFF_MAX_MS = 500;
// Sequencers answer at the deadline, and what they say then is better than a guess.
const GRACE_MS = 100;
// With these a retry would only add to the load: the cluster is protecting itself, or an admin must act first.
const UNRETRIED_CODES = [
  "overloaded",
  "over_quota",
  "disk_full",
  "hot_key",
  "partition_unavailable",
  "unknown_procedure",
  "procedure_disabled",
  "invalid_module",
  "clocks_disagree",
];

interface Delivery {
  request: pb.Request;
  /** A `Request` with only the operation, as it was when the caller sent it. */
  operation: Uint8Array;
  partition: number | undefined;
  deadlineMs: number;
}

export class Courier {
  readonly #routes: Routes;
  readonly #room = new Room();
  readonly #throttles = new Throttles();

  constructor(routes: Routes) {
    this.#routes = routes;
  }

  /** Also gives the request an id, if the client is to make that. */
  async deliver(request: pb.Request, timeoutMs: number): Promise<pb.Answer> {
    const { replicas, quietAfterMs } = this.#routes;
    const given = request.operation.case === "read" ? request.operation.value : undefined;
    const read = given?.maxAgeMs === undefined ? undefined : replicas.bound(given);
    if (read) request.operation = { case: "read", value: read };
    const operation = encoded({ operation: request.operation });
    if (operation.length > MAX_MESSAGE_BYTES / 2) {
      return refused("invalid", "the request is too large: split it up", { retryable: false });
    }
    if (this.#routes.historyChanged) return this.#routes.historyChanged;
    const partition = this.#routes.homePartition(request);
    const procedure = request.operation.case === "call" ? request.operation.value.procedure : "";
    const callClass = `${partition} ${procedure}`;
    const refusal = this.#throttles.takeCredit(callClass, performance.now());
    if (refusal) return refusal;
    timeoutMs = Math.min(timeoutMs, TIMEOUT_MAX_MS);
    const delivery = { request, operation, partition, deadlineMs: performance.now() + timeoutMs };
    if (!(await this.#room.enter(timeoutMs))) {
      return refused("client_full", "too many requests are in flight", { retryable: true });
    }
    try {
      if (read?.maxAgeMs !== undefined && request.id.length === 0) {
        const found = await replicas.read(read, delivery.deadlineMs, quietAfterMs);
        if (found) return found;
      }
      const avoided: number[] = [];
      let answer = await pursue(this.#routes, delivery, avoided);
      // No caller has seen an id that the client made, so a new one can take its place.
      while (request.idIsRandom && performance.now() < delivery.deadlineMs) {
        if (!isExpired(answer) && !this.#routes.avoid(request, answer, avoided)) break;
        await sleep(BACK_OFF_MIN_MS);
        answer = await pursue(this.#routes, delivery, avoided);
      }
      this.#throttles.learn(callClass, answer, performance.now());
      return answer;
    } finally {
      this.#room.leave();
    }
  }
}

/** Sends copies under one id. */
async function pursue(routes: Routes, delivery: Delivery, avoided: number[]): Promise<pb.Answer> {
  const { request, partition, deadlineMs } = delivery;
  const out = new Map<Route, Cancel>();
  const known = new Knowledge(request.savedOnly);
  const leftMs = () => deadlineMs - performance.now();
  const mayRetry = () => !known.isFinal && routes.isOpen && leftMs() > 0;
  let last: Route | undefined;
  let stalled = false;
  let arrivedByMs = 0;
  let backOffMs = BACK_OFF_MIN_MS;
  let wake = () => {};
  let timer: NodeJS.Timeout | undefined;

  function sendCopy(): void {
    if (out.size > 0 && performance.now() < arrivedByMs) return;
    // Until a copy has been sent, the id can take a newer date.
    if (!last && request.idIsRandom) routes.drawId(request, avoided);
    const route = routes.pick(partition, [...out.keys()], last);
    if (!route) return;
    last = route;
    const transitMs = delivery.operation.length * TRANSIT_MS_PER_BYTE;
    arrivedByMs = performance.now() + Math.min(transitMs, leftMs() / 2);
    const cancel = routes.send(route, copyOf(delivery, leftMs()), (answer) => {
      out.delete(route);
      known.learn(answer);
      wake();
    });
    out.set(route, cancel);
  }

  try {
    while (mayRetry() || (out.size > 0 && leftMs() + GRACE_MS > 0)) {
      if (routes.historyChanged) known.learn(routes.historyChanged);
      if (mayRetry() && out.size < MAX_COPIES && !(out.size > 0 && stalled)) sendCopy();
      if (out.size > 0) {
        const waitMs = Math.max(1, Math.ceil(Math.min(routes.quietAfterMs, leftMs() + GRACE_MS)));
        const dueMs = performance.now() + waitMs;
        await new Promise<void>((resolve) => {
          wake = resolve;
          // Node's timers can fire up to a millisecond early, when the route is not yet quiet.
          timer = setTimeout(resolve, waitMs + 1);
        });
        clearTimeout(timer);
        if (known.settled) return known.settled;
        // After a stall of this process, answers may be waiting unread: the silence is ours.
        stalled = performance.now() - dueMs > QUIET_MIN_MS / 2;
      }
      if (mayRetry() && out.size === 0) {
        await sleep(Math.max(1, Math.min((backOffMs * (1 + Math.random())) / 2, leftMs())));
        backOffMs = Math.min(2 * backOffMs, BACK_OFF_MAX_MS);
      }
    }
    return known.conclude(out.size);
  } finally {
    for (const cancel of out.values()) cancel();
  }
}

/** Two encoded messages, one after the other, are one message with the fields of both. */
function copyOf({ request, operation }: Delivery, leftMs: number): Uint8Array {
  const { id, idIsRandom, savedOnly } = request;
  const timeoutMs = Math.max(1, Math.floor(leftMs));
  return Buffer.concat([encoded({ id, idIsRandom, savedOnly, timeoutMs }), operation]);
}

function encoded(fields: Partial<pb.Request>): Uint8Array {
  return toBinary(pb.RequestSchema, Object.assign(create(pb.RequestSchema), fields));
}

/** What the copies that have ended have said. */
class Knowledge {
  /** An answer that no other copy can improve on. */
  settled: pb.Answer | undefined;
  /** Whether an answer has ruled out further copies. */
  isFinal = false;
  readonly #savedOnly: boolean;
  #saved: pb.Answer | undefined;
  #unknown: pb.Answer | undefined;
  #refused: pb.Answer | undefined;

  constructor(savedOnly: boolean) {
    this.#savedOnly = savedOnly;
  }

  learn(answer: pb.Answer): void {
    const { status, reason } = answer;
    if (isOutcome(answer) || isExpired(answer) || (this.#savedOnly && status === pb.Status.SAVED)) {
      this.settled ??= answer;
    } else if (status === pb.Status.SAVED) {
      this.#saved = answer;
    } else if (status === pb.Status.REFUSED) {
      this.#refused = answer;
      this.isFinal ||= !reason?.retryable || UNRETRIED_CODES.includes(reason.code);
    } else {
      this.#unknown = answer;
      this.isFinal ||= reason?.code === "forgotten";
    }
  }

  /** The most that can be said without an outcome. */
  conclude(unanswered: number): pb.Answer {
    const doubt = unanswered > 0 ? unknown("timeout", "no answer came in time") : undefined;
    const heard = this.#saved ?? this.#unknown ?? doubt ?? this.#refused;
    const message = "no sequencer that serves could be reached";
    return heard ?? refused("unreachable", message, { retryable: true });
  }
}
