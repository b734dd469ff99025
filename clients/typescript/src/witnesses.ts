/**
 * Keeps a client away from a copy of its cluster that answers at a sequencer's address.
 *
 * Such a copy can have the cluster's identity, but is on another branch of the history. So a client
 * sends nothing until most of the epoch log's members have given marks of one branch. From then on, if
 * the marks in the sequencers' statuses differ in their branch, each sequencer is shown the others',
 * and says whether they outvote it.
 */

import { POLL } from "./identity.js";
import * as pb from "./lockstep/v1/lockstep_pb.js";
import { CallError, type Node } from "./node.js";

const EPOCH_DIGITS = 16;
const MAX_WITNESSES = 8;
/** The epoch log has three members if there is one lane, and otherwise five. */
const MAX_MEMBERS = 5;
/** How long a status waits for those of the other sequencers, before it is asked for again. */
const MAJORITY_WAIT_MS = 500;

export function branchOf(mark: string): string {
  return mark.slice(EPOCH_DIGITS);
}

export class Witnesses {
  readonly #sequencers: () => string[];
  /** Each sequencer's last mark, and whether it then was a member. Those of 0.2.0 are empty. */
  readonly #heard = new Map<string, { mark: string; epochVoter: boolean }>();
  #isAgreed = false;
  readonly #waiting = new Set<() => void>();

  constructor(sequencers: () => string[]) {
    this.#sequencers = sequencers;
  }

  #note(name: string, { mark, epochVoter }: pb.NodeStatus): void {
    this.#heard.set(name, { mark, epochVoter });
    const heard = this.#sequencers().map((it) => this.#heard.get(it));
    const votes = heard.flatMap((it) => (it?.epochVoter ? [branchOf(it.mark)] : []));
    // A member of 0.2.0 agrees with every branch.
    const count = (branch: string) => votes.filter((it) => !it || it === branch).length;
    const members = Math.min(heard.length, MAX_MEMBERS);
    this.#isAgreed ||= votes.some((it) => 2 * count(it) > members);
    if (this.#isAgreed) for (const endWait of this.#waiting) endWait();
  }

  #awaitAgreement(): Promise<void> {
    return new Promise((resolve) => {
      const endWait = () => {
        this.#waiting.delete(endWait);
        resolve();
      };
      this.#waiting.add(endWait);
      setTimeout(endWait, MAJORITY_WAIT_MS).unref();
    });
  }

  /** Throws as a call does, unless the sequencer that has given this status may be used. */
  async check(node: Node, name: string, status: pb.NodeStatus): Promise<void> {
    const { mark } = status;
    // Release 0.2.0 gives neither tickets nor marks.
    const isOld = !status.ticket;
    if (mark || isOld) this.#note(name, status);
    if (isOld) return;
    if (mark && !this.#isAgreed) await this.#awaitAgreement();
    if (!this.#isAgreed) {
      throw new CallError({ details: "most members of the epoch log have not been heard" });
    }
    const names = this.#sequencers().filter((it) => it !== name);
    const marks = names.sort().map((it) => this.#heard.get(it)?.mark ?? "");
    const others = marks.filter(Boolean).slice(0, MAX_WITNESSES);
    if (!mark || others.every((it) => branchOf(it) === branchOf(mark))) return;
    const headers = { "lockstep-witnesses": others.join(",") };
    await node.ask(pb.Lockstep.method.getStatus, { timeOnly: true }, { ...POLL, headers });
  }
}
