/** Keeping most of a flood inside the client. clients/PROTOCOL.md has the rule, under Slowing down. */

import { isOutcome, refused } from "./answer.js";
import type * as pb from "./lockstep/v1/lockstep_pb.js";

const LASTS_MS = 100;
const CREDITS_PER_OUTCOME = 2;
const FIRST_CREDITS = 64;
export const THROTTLED =
  "the cluster is refusing such calls, so the client did not send this one: send less";

interface Throttle {
  credits: number;
  untilMs: number;
  retryAfterMs: number | undefined;
}

/** A call's class is its procedure and its home partition. */
export class Throttles {
  readonly #byClass = new Map<string, Throttle>();

  /** Gives the refusal of a call that is not to be sent. */
  takeCredit(callClass: string, nowMs: number): pb.Answer | undefined {
    const throttle = this.#byClass.get(callClass);
    if (!throttle || nowMs >= throttle.untilMs) {
      this.#byClass.delete(callClass);
    } else if (throttle.credits > 0) {
      throttle.credits -= 1;
    } else {
      const { retryAfterMs } = throttle;
      return refused("overloaded", THROTTLED, { retryable: true, retryAfterMs });
    }
    return undefined;
  }

  learn(callClass: string, answer: pb.Answer, nowMs: number): void {
    const throttle = this.#byClass.get(callClass);
    if (answer.slowDown) {
      this.#byClass.set(callClass, {
        credits: throttle?.credits ?? FIRST_CREDITS,
        untilMs: nowMs + LASTS_MS,
        retryAfterMs: answer.reason?.retryAfterMs,
      });
    } else if (throttle && isOutcome(answer)) {
      throttle.credits += CREDITS_PER_OUTCOME;
    }
  }
}
