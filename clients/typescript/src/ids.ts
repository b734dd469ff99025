/**
 * Making request ids, and keeping the log time with which they are dated.
 *
 * The time comes from answers and from the statuses that the client polls anyway, so no write waits
 * for it. A time is as old as the question that brought it, since an answer can lie unread. Without
 * a recent time the client makes an undated id, which is just as safe but leaves a receipt.
 */

import type { IHasher } from "hash-wasm";
import { randomBytes } from "node:crypto";
import { buffer } from "./answer.js";
import { tagOf } from "./placement.js";

const MAX_ID_BYTES = 256;
const DATED_SUFFIX_BYTES = 46;
const RANDOM_BYTES = 12;
// A new id has at least three quarters of its window left, and has lost a minute at most.
const MAX_AGE_MS = 60_000;
const WINDOW_DIVISOR = 4;

/** A reading of both clocks. The monotonic one stands still while a machine is suspended. */
export interface Moment {
  monotonicMs: number;
  wallMs: number;
}

export function now(): Moment {
  return { monotonicMs: performance.now(), wallMs: Date.now() };
}

export class Ids {
  readonly #maxAgeMs: number;
  readonly #crc32: IHasher;
  #logTimeMs = 0n;
  #asked: Moment = { monotonicMs: 0, wallMs: 0 };

  constructor(requestTtlS: number, crc32: IHasher) {
    this.#maxAgeMs = Math.min(MAX_AGE_MS, (1000 * requestTtlS) / WINDOW_DIVISOR);
    this.#crc32 = crc32;
  }

  /**
   * Believes the answer to the latest question even if its time is earlier, since the cluster may
   * have been rebuilt. 0 is no time.
   */
  hear(logTimeMs: bigint, asked: Moment): void {
    if (logTimeMs && asked.monotonicMs >= this.#asked.monotonicMs) {
      this.#logTimeMs = logTimeMs;
      this.#asked = asked;
    } else if (logTimeMs > this.#logTimeMs) {
      this.#logTimeMs = logTimeMs;
    }
  }

  /** An id in the partition of `key`. It is undated if the time is too old by either clock. */
  fresh(key: Uint8Array): Buffer {
    const tag = buffer(tagOf(key));
    const fits = tag.length > 0 && tag.length <= MAX_ID_BYTES - DATED_SUFFIX_BYTES - 2;
    // Latin-1 has one character for each byte, so the tag's bytes come back as they were.
    const prefix = fits ? `{${tag.toString("latin1")}}` : "";
    const random = randomBytes(RANDOM_BYTES);
    if (!this.#isRecent()) return Buffer.from(prefix + random.toString("base64url"), "latin1");
    const date = this.#logTimeMs.toString(16).padStart(12, "0");
    const text = `${prefix}@t${date}${random.toString("hex")}`;
    const checksum = this.#crc32.init().update(Buffer.from(text, "latin1")).digest();
    return Buffer.from(text + checksum, "latin1");
  }

  #isRecent(): boolean {
    const { monotonicMs, wallMs } = now();
    const ageMs = Math.max(monotonicMs - this.#asked.monotonicMs, wallMs - this.#asked.wallMs);
    return this.#logTimeMs > 0n && ageMs < this.#maxAgeMs;
  }
}
