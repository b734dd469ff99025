/**
 * Keeps a client away from a copy of its cluster that answers at a sequencer's address.
 *
 * Such a copy can have the cluster's identity, but is on another branch of the history. So if the
 * marks in the sequencers' statuses differ in their branch, each sequencer is shown the others', and
 * says whether they outvote it.
 */

import { POLL } from "./identity.js";
import * as pb from "./lockstep/v1/lockstep_pb.js";
import type { Node } from "./node.js";

const EPOCH_DIGITS = 16;
const MAX_WITNESSES = 8;
/** How long a new client waits for the first statuses, if over a third of the sequencers are silent. */
const PATIENCE_MS = 1000;

export function branchOf(mark: string): string {
  return mark.slice(EPOCH_DIGITS);
}

export class Witnesses {
  readonly #sequencers: () => string[];
  /** The last mark of each sequencer that has been tried, or an empty one. */
  readonly #marks = new Map<string, string>();
  #endWait = () => {};
  readonly #enough = new Promise<void>((resolve) => (this.#endWait = resolve));

  constructor(sequencers: () => string[]) {
    this.#sequencers = sequencers;
  }

  note(name: string, mark: string): void {
    if (mark || !this.#marks.has(name)) this.#marks.set(name, mark);
    const marks = this.#sequencers().map((it) => this.#marks.get(it));
    const heard = marks.filter(Boolean).length;
    if (!marks.includes(undefined) || 3 * heard >= 2 * marks.length) this.#endWait();
  }

  /** Throws as a call does, unless the sequencer that has given this mark may be used. */
  async check(node: Node, name: string, mark: string): Promise<void> {
    this.note(name, mark);
    if (!mark) return;
    const patience = setTimeout(this.#endWait, PATIENCE_MS).unref();
    await this.#enough;
    clearTimeout(patience);
    const names = this.#sequencers().filter((it) => it !== name);
    const marks = names.sort().map((it) => this.#marks.get(it) ?? "");
    const others = marks.filter(Boolean).slice(0, MAX_WITNESSES);
    if (others.every((it) => branchOf(it) === branchOf(mark))) return;
    const headers = { "lockstep-witnesses": others.join(",") };
    await node.ask(pb.Lockstep.method.getStatus, { timeOnly: true }, { ...POLL, headers });
  }
}
