/**
 * Taking reads of bounded age straight to the replicas.
 *
 * A read goes to its partition's replica in the client's zone, and if that one is behind or silent,
 * to the next. Such a replica rests for a while, so that only a few reads wait for it. Whatever no
 * replica answers goes to a sequencer, as do reads of several partitions and those whose replica is
 * still being dialled.
 */

import { create, toBinary } from "@bufbuild/protobuf";
import type { IHasher } from "hash-wasm";
import { randomInt } from "node:crypto";
import { addresseeOf } from "./identity.js";
import * as pb from "./lockstep/v1/lockstep_pb.js";
import { type Access, Node } from "./node.js";
import { type Listener, Outbox } from "./outbox.js";
import { onlyPartition } from "./placement.js";

const ZONES = 3;
const REST_MS = 2000;
const DIAL_TIMEOUT_MS = 1000;
// A replica may keep a read this long while it answers others.
const REPLICA_TIMEOUT_MS = 100;
// With these the replica itself is at fault.
const AILMENTS = ["replica_behind", "not_serving", "disconnected", "unreachable"];

interface Replica {
  readonly address: string;
  readonly node: Node;
  readonly outbox: Outbox;
  /** When it was first found to have no connection. */
  dialledMs: number | undefined;
  heardMs: number;
  restsUntilMs: number;
}

/** Draws one if none is given, so that clients spread over the replicas. */
export function chooseZone(given: number | undefined): number {
  const text = given === undefined ? (process.env.LOCKSTEP_ZONE ?? "").trim() : String(given);
  if (!/^[0-2]?$/.test(text)) throw new TypeError(`\`${text}\` is no zone: give 0, 1 or 2`);
  return text ? Number(text) : randomInt(ZONES);
}

export class Replicas {
  /** The greatest epoch among the positions that the caller has been given. */
  #seen = 0n;
  #cluster = create(pb.ClusterSchema);
  /** By name. */
  readonly #dialled = new Map<string, Replica>();

  constructor(
    private access: Access,
    private readonly xxh3: IHasher,
    readonly zone: number,
    private readonly listener: Listener,
  ) {}

  /** Call it before the caller can learn of the position. */
  see(position: pb.Position | undefined): void {
    if (position && position.epoch > this.#seen) this.#seen = position.epoch;
  }

  /** Keeps the connections to the replicas that are still where they were. */
  follow(cluster: pb.Cluster): void {
    for (const [name, { address, node }] of this.#dialled) {
      const isListed = cluster.nodes.some((it) => it.name === name && it.address === address);
      if (isListed && cluster.identity === this.#cluster.identity) continue;
      node.close();
      this.#dialled.delete(name);
    }
    this.#cluster = cluster;
  }

  /** Has each replica dialled by this way when it is next needed. */
  take(way: Access): void {
    this.access = way;
    for (const { node } of this.#dialled.values()) node.close();
    this.#dialled.clear();
  }

  close(): void {
    this.follow(create(pb.ClusterSchema));
  }

  /** Whether the cluster is past the last release, and so has watches too. */
  get takesBounds(): boolean {
    return this.#cluster.boundedReads;
  }

  /** A copy of the read, with the bounds that it is to be sent with. */
  bound(read: pb.Read): pb.Read {
    // A cluster of the last release gives a strict answer, which keeps every bound.
    return this.takesBounds ? { ...read, minEpoch: this.#seen } : { ...read, maxAgeMs: undefined };
  }

  /** Gives undefined if a sequencer is to answer. */
  async read(read: pb.Read, deadlineMs: number, quietMs: number): Promise<pb.Answer | undefined> {
    const partition = onlyPartition(read, this.#cluster, this.xxh3);
    for (let step = 0; step < ZONES && partition !== undefined; step++) {
      const nowMs = performance.now();
      const replica = this.#find(`rep-${partition}-${(this.zone + step) % ZONES}`);
      if (!replica || nowMs < replica.restsUntilMs || nowMs >= deadlineMs) continue;
      replica.dialledMs = replica.node.checkReady() ? undefined : (replica.dialledMs ?? nowMs);
      if (replica.dialledMs !== undefined) {
        if (nowMs - replica.dialledMs < DIAL_TIMEOUT_MS) break;
        continue;
      }
      const timeoutMs = Math.ceil(Math.min(deadlineMs - nowMs, REPLICA_TIMEOUT_MS));
      const copy = create(pb.RequestSchema, {
        timeoutMs,
        operation: { case: "read", value: read },
      });
      const answer = await ask(replica, copy, Math.min(quietMs, deadlineMs - nowMs));
      if (answer?.status === pb.Status.COMMITTED) return answer;
      const code = answer?.reason?.code ?? "disconnected";
      if (AILMENTS.includes(code)) replica.restsUntilMs = performance.now() + REST_MS;
      // Its siblings would say the same.
      else if (code !== "overloaded") break;
    }
    return undefined;
  }

  #find(name: string): Replica | undefined {
    const known = this.#dialled.get(name);
    const info = known ? undefined : this.#cluster.nodes.find((it) => it.name === name);
    if (!info) return known;
    const node = new Node(info.address, this.access, addresseeOf(name, this.#cluster));
    const outbox = new Outbox(node, {
      history: () => this.listener.history(),
      hear: (answer, sent, checked) => {
        [replica.heardMs, outbox.mayBatch] = [performance.now(), true];
        this.listener.hear(answer, sent, checked);
      },
    });
    const times = { dialledMs: undefined, heardMs: 0, restsUntilMs: 0 };
    const replica: Replica = { address: info.address, node, outbox, ...times };
    this.#dialled.set(name, replica);
    return replica;
  }
}

/** Gives undefined once the replica has gone quiet. */
function ask(replica: Replica, copy: pb.Request, quietMs: number): Promise<pb.Answer | undefined> {
  return new Promise((resolve) => {
    let dueMs = performance.now() + quietMs;
    let timer = setTimeout(review, quietMs);
    const cancel = replica.outbox.send(toBinary(pb.RequestSchema, copy), (answer) => {
      clearTimeout(timer);
      resolve(answer);
    });
    function review(): void {
      const nowMs = performance.now();
      // After a stall of this process, answers may be waiting unread: the silence is ours.
      dueMs = (nowMs - dueMs > quietMs / 2 ? nowMs : replica.heardMs) + quietMs;
      if (nowMs < dueMs) {
        timer = setTimeout(review, dueMs - nowMs);
      } else {
        cancel();
        resolve(undefined);
      }
    }
  });
}
