/**
 * Carrying copies to one sequencer.
 *
 * A gRPC call costs far more than the request in it. So when many small copies gather in one turn of
 * the event loop, they share a call: a pipeline that carries one message. No copy waits for company.
 */

import { BinaryWriter, WireType } from "@bufbuild/protobuf/wire";
import { refused, unknown } from "./answer.js";
import { type Cancel, Code, type Ending } from "./connection.js";
import { type Moment, now } from "./ids.js";
import * as pb from "./lockstep/v1/lockstep_pb.js";
import { answerFor, type Node } from "./node.js";

// A pipeline reserves as much of the sequencer's memory as 40 calls do, so a few copies go singly.
const MIN_BATCH_COPIES = 8;
// Together these keep a message under 128 KiB, above which it might have to wait for room.
const MAX_BATCH_COPIES = 120;
const MAX_BATCHED_COPY_BYTES = 1024;

const { execute, pipeline } = pb.Lockstep.method;

/** What the client's outboxes have in common. */
export interface Listener {
  /** The mark that each call presents. */
  history(): string;
  /** Gets each answer that the sequencer itself gave, and the mark that its call presented. */
  hear(answer: pb.Answer, sent: Moment, checked: string): void;
}

interface Copy {
  request: Uint8Array;
  attempt: Buffer | undefined;
  /** Unset once the copy has been answered or given up. */
  answered: ((answer: pb.Answer) => void) | undefined;
  /** Ends its call, unless other copies are waiting on that. */
  leave?: Cancel;
}

export class Outbox {
  /** How many copies are waiting for their answers. */
  owed = 0;
  /** A failed batch leaves more doubt than a failed call, so the next waits for a good status. */
  mayBatch = false;
  readonly #node: Node;
  readonly #listener: Listener;
  #unsent: Copy[] = [];
  #ticket = 0n;
  #attempts = 0n;

  constructor(node: Node, listener: Listener) {
    this.#node = node;
    this.#listener = listener;
  }

  /** Copies are numbered under the newest ticket, so that the sequencer takes each once. */
  takeTicket(ticket: bigint): void {
    [this.#ticket, this.#attempts] = [ticket, 0n];
  }

  #stamped(request: Uint8Array): Pick<Copy, "request" | "attempt"> {
    if (!this.#ticket) return { request, attempt: undefined };
    const attempt = Buffer.allocUnsafe(16);
    attempt.writeBigUInt64BE(++this.#attempts, attempt.writeBigUInt64BE(this.#ticket));
    const writer = new BinaryWriter().raw(request);
    writer.tag(pb.RequestSchema.field.attempt.number, WireType.LengthDelimited).bytes(attempt);
    return { request: writer.finish(), attempt };
  }

  /** Sends an encoded `Request`. Unless that is given up, `answered` is called once, and later. */
  send(request: Uint8Array, answered: (answer: pb.Answer) => void): Cancel {
    const copy: Copy = { ...this.#stamped(request), answered };
    this.owed += 1;
    if (this.#unsent.push(copy) === 1) setImmediate(() => this.#flush());
    return () => {
      if (this.#settle(copy)) copy.leave?.();
    };
  }

  #settle(copy: Copy, answer?: pb.Answer): boolean {
    const { answered } = copy;
    if (!answered) return false;
    copy.answered = undefined;
    this.owed -= 1;
    if (answer) answered(answer);
    return true;
  }

  #flush(): void {
    const small: Copy[] = [];
    for (const copy of this.#unsent.splice(0)) {
      if (this.#node.isClosed) {
        this.#settle(
          copy,
          refused("unreachable", "the connection was closed", { retryable: true }),
        );
      } else if (copy.answered) {
        if (this.mayBatch && copy.request.length <= MAX_BATCHED_COPY_BYTES) small.push(copy);
        else this.#sendOne(copy);
      }
    }
    while (small.length >= MIN_BATCH_COPIES) this.#sendBatch(small.splice(0, MAX_BATCH_COPIES));
    for (const copy of small) this.#sendOne(copy);
  }

  #sendOne(copy: Copy): void {
    const sent = now();
    const checked = this.#listener.history();
    const answered = (answer: pb.Answer) => {
      this.#listener.hear(answer, sent, checked);
      this.#settle(copy, answer);
    };
    const ended = (ending: Ending) => copy.answered && this.#settle(copy, answerFor(ending));
    const headers = {
      "lockstep-history": checked,
      "lockstep-attempt": copy.attempt?.toString("hex"),
    };
    copy.leave = this.#node.send(execute, copy.request, headers, answered, ended);
  }

  #sendBatch(copies: Copy[]): void {
    const sent = now();
    const checked = this.#listener.history();
    const answered = ({ answers, history }: pb.Answers) => {
      for (const answer of answers) {
        answer.history = history;
        this.#listener.hear(answer, sent, checked);
        const copy = copies[Number(answer.sequence)];
        if (copy) this.#settle(copy, answer);
      }
    };
    const isAwaited = () => copies.some((copy) => copy.answered);
    const ended = (ending: Ending) => {
      if (!isAwaited()) return;
      const { code, details } = ending;
      this.mayBatch = false;
      if (answerFor(ending).reason?.code === "overloaded" && copies[0]?.attempt) {
        // There may be room for single calls, and no attempt is taken twice.
        for (const copy of copies) if (copy.answered) this.#sendOne(copy);
        return;
      }
      // A mark is checked before any request is read. A token can also be revoked after that.
      let answer = unknown("disconnected", details);
      if (code === Code.FAILED_PRECONDITION) {
        answer = refused("history_changed", details, { retryable: false });
        this.#listener.hear(answer, sent, checked);
      }
      for (const copy of copies) this.#settle(copy, answer);
    };
    const headers = { "lockstep-history": checked };
    const cancel = this.#node.send(pipeline, numbered(copies), headers, answered, ended);
    const leave = () => isAwaited() || cancel();
    for (const copy of copies) copy.leave = leave;
  }
}

/** Encodes `Requests`, in which each has its index as its `sequence`. */
function numbered(copies: Copy[]): Uint8Array {
  const writer = new BinaryWriter();
  copies.forEach(({ request }, index) => {
    writer.tag(pb.RequestsSchema.field.requests.number, WireType.LengthDelimited).fork();
    writer.tag(pb.RequestSchema.field.sequence.number, WireType.Varint).uint32(index);
    writer.raw(request).join();
  });
  return writer.finish();
}
