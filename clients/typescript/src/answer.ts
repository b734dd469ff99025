/** What a request came to. The cases ask different things of the caller, so they are types. */

import { create } from "@bufbuild/protobuf";
import * as pb from "./lockstep/v1/lockstep_pb.js";

/** A place in the one total order: by epoch, then by index. */
export interface Position {
  epoch: number;
  index: number;
}

export interface Row {
  key: Buffer;
  value: Buffer;
}

/** All of the transaction's writes took effect. */
export interface Committed {
  position: Position;
  /** What a call returned. */
  result: Buffer;
  /** What a read found, in key order. */
  rows: Row[];
  /** At most how old those were when a read with a `maxAgeMs` was sent. */
  ageMs: number;
}

/** One version of some deployed procedures. */
export interface Module {
  name: string;
  version: number;
  digest: string;
  deployed: Position;
  sizeBytes: number;
  /** The version whose deploy supplied the code. */
  origin: number;
  /** The names of its disabled procedures. */
  disabled: string[];
  /** The other code that a roll-back can restore. */
  restorable: { version: number; digest: string; sizeBytes: number }[];
}

/** Any answer but a commit. */
export abstract class LockstepError extends Error {
  /** For programs. docs/api.md lists the codes. */
  readonly code: string;
  /** Whether the same request may succeed later. */
  readonly retryable: boolean;
  /** The request's id. Pass it as `id` to send the request again. */
  readonly id: Buffer | undefined;
  /** Set if it was aborted or saved. */
  readonly position: Position | undefined;
  /** How long to wait before sending a refused request again, if there is advice. */
  readonly retryAfterMs: number | undefined;

  constructor({ reason, position: at }: pb.Answer, id?: Uint8Array) {
    super(reason?.message ?? "no outcome came in time");
    this.code = reason?.code ?? "timeout";
    this.retryable = reason?.retryable ?? true;
    this.id = id?.length ? buffer(id) : undefined;
    this.position = at && position(at);
    this.retryAfterMs = reason?.retryAfterMs || undefined;
  }
}

/** It ran and changed nothing. */
export class Aborted extends LockstepError {
  override readonly name = "Aborted";
}

/** No copy that this call sent has any effect. An earlier call with the same id may have. */
export class Refused extends LockstepError {
  override readonly name = "Refused";
}

/** It may have taken effect, or may yet. Send it again with the same id. */
export class Unknown extends LockstepError {
  override readonly name: "Unknown" | "Saved" = "Unknown";
}

/** It is durable and will run, but its outcome did not come in time. */
export class Saved extends Unknown {
  override readonly name = "Saved";
}

export function buffer(bytes: Uint8Array): Buffer {
  return Buffer.isBuffer(bytes) ? bytes : Buffer.from(bytes.buffer, bytes.byteOffset, bytes.length);
}

export function position(at: pb.Position | undefined): Position {
  return { epoch: Number(at?.epoch ?? 0), index: at?.index ?? 0 };
}

export function committed(answer: pb.Answer): Committed {
  const rows = answer.rows.map((row) => ({ key: buffer(row.key), value: buffer(row.value) }));
  const ageMs = answer.ageMs ?? 0;
  return { position: position(answer.position), result: buffer(answer.result), rows, ageMs };
}

export function moduleOf(info: pb.Module): Module {
  const { name, version, digest, sizeBytes, origin, disabled } = info;
  const restorable = info.restorable.map(({ version, digest, sizeBytes }) => ({
    version,
    digest,
    sizeBytes,
  }));
  const deployed = position(info.deployed);
  return { name, version, digest, deployed, sizeBytes, origin, disabled, restorable };
}

export function failure(answer: pb.Answer, id?: Uint8Array): LockstepError {
  switch (answer.status) {
    case pb.Status.ABORTED:
      return new Aborted(answer, id);
    case pb.Status.REFUSED:
      return new Refused(answer, id);
    case pb.Status.SAVED:
      return new Saved(answer, id);
    default:
      return new Unknown(answer, id);
  }
}

/** A refusal that the client gives itself. */
export function refused(
  code: string,
  message: string,
  advice: { retryable: boolean; retryAfterMs?: number },
): pb.Answer {
  return create(pb.AnswerSchema, {
    status: pb.Status.REFUSED,
    reason: { code, message, ...advice },
  });
}

export function unknown(code: string, message: string): pb.Answer {
  const reason = { code, message, retryable: true };
  return create(pb.AnswerSchema, { status: pb.Status.UNKNOWN, reason });
}

export function isOutcome(answer: pb.Answer): boolean {
  return answer.status === pb.Status.COMMITTED || answer.status === pb.Status.ABORTED;
}

export function isExpired(answer: pb.Answer): boolean {
  return answer.status === pb.Status.REFUSED && answer.reason?.code === "expired";
}
