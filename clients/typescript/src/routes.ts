/**
 * Which sequencer gets a request.
 *
 * A new request goes to the leader of its home lane, where its result will turn up. Any other
 * sequencer gives the same answer a little later, so if that leader is not fit, the request goes to
 * the lane leader that owes the fewest answers. Leaders are known from statuses, and sooner from the
 * answers of a sequencer that has handed over.
 *
 * A sequencer that owes answers and has sent nothing at all for a while is quiet, and is a last
 * resort until it speaks again.
 */

import type { IHasher } from "hash-wasm";
import { randomInt } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { isExpired, isOutcome, refused } from "./answer.js";
import { type Cancel, Code } from "./connection.js";
import {
  addresseeOf,
  areSuccessors,
  isRestored,
  type Met,
  ownStatus,
  POLL,
  SUCCEEDED,
} from "./identity.js";
import { type Ids, type Moment, now } from "./ids.js";
import * as pb from "./lockstep/v1/lockstep_pb.js";
import { type Access, CallError, describe, Node } from "./node.js";
import { beats, isListed } from "./one-address.js";
import { Outbox } from "./outbox.js";
import { firstKey, homePartition } from "./placement.js";
import { Replicas } from "./replicas.js";
import { branchOf, Witnesses } from "./witnesses.js";

// A sequencer is quiet after twice the usual wait, within these bounds.
export const QUIET_MIN_MS = 20;
const QUIET_MAX_MS = 1000;
const STATUS_INTERVAL_MS = 500;
// An idle client asks less often. crates/client/src/pace.rs has the reasons.
const TROUBLED_INTERVAL_MS = 2000;
const IDLE_INTERVAL_MS = 4000;
const IDLE_WINDOW_DIVISOR = 16;
const RECONNECT_INTERVAL_MS = 125;
const SEEK_INTERVAL_MS = 500;
// Every partition may be down, and those that are up may own no slots.
const MAX_AVOIDED = 8;
const MAX_DRAWS = 100;

export interface Route {
  readonly info: pb.Node;
  readonly lane: number;
  readonly node: Node;
  readonly outbox: Outbox;
  met: Met;
  /** The connection over which it last said who it is. No other carries requests. */
  knownAtDial: number;
  leader: boolean;
  behind: boolean;
  quiet: boolean;
  /** When it last answered, or began to owe. */
  silentSinceMs: number;
}

export class Routes {
  isOpen = true;
  /** Once the client's history is known to be lost, the answer to every further request. */
  historyChanged: pb.Answer | undefined;
  readonly ids: Ids;
  readonly replicas: Replicas;
  #access: Access;
  readonly #xxh3: IHasher;
  #cluster: pb.Cluster;
  #hasMetOwn = false;
  /** The branch on which a sequencer has last served at its own address. */
  #directBranch = "";
  #shape: pb.Cluster;
  #all: Route[] = [];
  readonly #witnesses = new Witnesses(() => this.#all.map((it) => it.info.name));
  /** How many replacements of machines have been followed. */
  #replacements = 0;
  /** A moving average of the time from sending a copy to its outcome. */
  #usualWaitMs = 0;
  #usedAtMs = 0;
  /** The greatest history mark among the answers. Each call presents it. */
  #history: string;

  constructor(cluster: pb.Cluster, access: Access, ids: Ids, xxh3: IHasher, zone: number) {
    this.ids = ids;
    this.replicas = new Replicas(access, xxh3, zone, {
      history: () => this.#history,
      hear: (answer, _, checked) => this.hearMark(answer.history, checked, answer.position),
    });
    this.#access = access;
    this.#xxh3 = xxh3;
    this.#cluster = cluster;
    this.#history = cluster.history;
    this.#shape = cluster;
    this.#follow(cluster);
  }

  get quietAfterMs(): number {
    return Math.min(Math.max(2 * this.#usualWaitMs, QUIET_MIN_MS), QUIET_MAX_MS);
  }

  homePartition(request: pb.Request): number | undefined {
    return homePartition(request, this.#shape, this.#xxh3);
  }

  /** Whether another id may succeed, because chance put this one on the refusing partition. */
  avoid(request: pb.Request, { status, reason }: pb.Answer, avoided: number[]): boolean {
    if (status !== pb.Status.REFUSED || reason?.partition === undefined) return false;
    if (firstKey(request).length || reason.partition !== this.homePartition(request)) return false;
    return avoided.push(reason.partition) < Math.min(MAX_AVOIDED, this.#shape.partitions);
  }

  drawId(request: pb.Request, avoided: number[]): void {
    for (let draws = 0; draws < MAX_DRAWS; draws++) {
      request.id = this.ids.fresh(firstKey(request));
      if (avoided.every((it) => it !== this.homePartition(request))) return;
    }
  }

  /** The route for the next copy. While others are out, only one that may rescue the request. */
  pick(partition: number | undefined, out: Route[], last: Route | undefined): Route | undefined {
    this.#usedAtMs = performance.now();
    for (const route of out) {
      route.quiet ||= performance.now() - route.silentSinceMs >= this.quietAfterMs;
    }
    if (!out.every(isUnfit)) return undefined;
    const home = partition === undefined ? undefined : partition % this.#shape.lanes;
    let best: Route | undefined;
    for (const route of this.#all) {
      const isBetter = !best || cost(route, home, last) < cost(best, home, last);
      if (isBetter && !out.includes(route) && isUsable(route)) best = route;
    }
    return out.length > 0 && best && isUnfit(best) ? undefined : best;
  }

  /** A follower in the client's zone, if one is fit. */
  pickForWatches(failed: Route | undefined): Route | undefined {
    const { zone } = this.replicas;
    const costOf = (it: Route) =>
      rank([it.behind, it === failed, it.info.zone !== zone, it.leader]);
    return this.#all.filter(isUsable).sort((a, b) => costOf(a) - costOf(b))[0];
  }

  send(route: Route, copy: Uint8Array, answered: (answer: pb.Answer) => void): Cancel {
    if (route.outbox.owed === 0) route.silentSinceMs = performance.now();
    return route.outbox.send(copy, answered);
  }

  close(): void {
    this.isOpen = false;
    this.replicas.close();
    for (const route of this.#all.splice(0)) route.node.close();
  }

  /** Connects to each sequencer that is new or has moved, and drops those that are retired. */
  #follow(cluster: pb.Cluster): void {
    if (isRestored(this.#cluster, cluster.founding)) {
      this.#cluster = this.#shape = cluster;
      for (const route of this.#all.splice(0)) route.node.close();
    }
    if (!this.isOpen || cluster.shapeVersion < this.#shape.shapeVersion) return;
    // Only a node of 0.2.0 answers a call that is for another cluster.
    if (!cluster.identity && cluster.id !== this.#cluster.id) return;
    if (cluster.shapeVersion > this.#shape.shapeVersion) {
      this.#shape = cluster;
      for (const { info, node } of this.#all) {
        if (!cluster.nodes.some(({ name }) => name === info.name)) node.close();
      }
      this.#all = this.#all.filter(({ node }) => !node.isClosed);
    }
    for (const info of cluster.nodes) {
      const old = this.#all.find((route) => route.info.name === info.name);
      if (info.group.case !== "lane" || (old && old.info.replacements >= info.replacements))
        continue;
      this.#connect(info, info.group.value);
    }
    this.replicas.follow(cluster);
    this.#replacements = cluster.nodes.reduce((sum, info) => sum + info.replacements, 0);
  }

  /** A new connection to the node, by the present way. */
  dial(info: pb.Node): Node {
    return new Node(info.address, this.#access, addresseeOf(info.name, this.#cluster));
  }

  /** Replaces a sequencer's route. */
  #connect(info: pb.Node, lane: number): void {
    const node = this.dial(info);
    const outbox = new Outbox(node, {
      history: () => this.#history,
      hear: (answer, sent, checked) => this.#hear(route, answer, sent, checked),
    });
    const health = { leader: false, behind: false, quiet: false, silentSinceMs: 0 };
    const route: Route = { info, lane, node, outbox, met: "nobody", knownAtDial: -1, ...health };
    const old = this.#all.find((it) => it.info.name === info.name);
    old?.node.close();
    this.#all = this.#all.filter((other) => other !== old);
    // Ties go to the first, so clients that are mostly idle would all choose the same lane.
    this.#all.splice(randomInt(this.#all.length + 1), 0, route);
    void this.#watch(route);
  }

  /**
   * Asks the endpoints where the sequencers are, and tries every other way to them, for as long as
   * none serves. No round waits for the one before it, which a silent address may hold up.
   */
  async seek(endpoints: string[]): Promise<void> {
    const direct = { ...this.#access, via: undefined };
    while (this.isOpen) {
      await sleep(SEEK_INTERVAL_MS, undefined, { ref: false });
      if (!this.#isLost()) continue;
      void this.#try(direct);
      for (const via of endpoints) {
        describe(via, direct, { inBackground: true, addressee: addresseeOf("", this.#cluster) })
          .then(async ([cluster]) => {
            this.#follow(cluster);
            // It may lead to a copy of the cluster, whose nodes would be all the witnesses.
            const isOwn = ["", branchOf(cluster.history)].includes(this.#directBranch);
            if (isOwn && !isListed(via, cluster)) await this.#try({ ...direct, via });
          })
          .catch(() => {});
      }
    }
  }

  #isLost(): boolean {
    return this.isOpen && !this.#all.some((route) => !route.behind && isUsable(route));
  }

  async #try(other: Access): Promise<void> {
    const present = this.#access;
    const nodes = this.#all.filter((it) => it.met !== "own").map((it) => it.info);
    const probing = { cluster: this.#cluster, nodes, inBackground: true };
    if (other.via === present.via || !(await beats(other, present, probing))) return;
    if (this.#access !== present || !this.#isLost()) return;
    // By this way, strangers may answer sooner than the cluster does.
    [this.#access, this.#hasMetOwn] = [other, false];
    this.replicas.take(other);
    for (const { info, lane } of [...this.#all]) this.#connect(info, lane);
  }

  async #watch(route: Route): Promise<void> {
    while (!route.node.isClosed) {
      await this.#poll(route);
      route.outbox.mayBatch = !route.behind;
      for (const askedMs = performance.now(); !this.#isDue(route, askedMs);) {
        // An idle client does not keep its process alive.
        await sleep(RECONNECT_INTERVAL_MS, undefined, { ref: false });
        if (!isKnown(route)) break;
      }
    }
  }

  #isDue(route: Route, askedMs: number): boolean {
    const ageMs = performance.now() - askedMs;
    if (ageMs < STATUS_INTERVAL_MS) return false;
    const idleMs = this.#all.some((it) => it.behind) ? TROUBLED_INTERVAL_MS : IDLE_INTERVAL_MS;
    const windowMs = (1000 * this.#cluster.requestTtlS) / IDLE_WINDOW_DIVISOR;
    const isWanted = route.behind || route.node.isClosed || this.#usedAtMs >= askedMs;
    return isWanted || ageMs >= Math.min(idleMs, windowMs);
  }

  async #poll(route: Route): Promise<void> {
    try {
      const asked = now();
      const status = await this.#status(route);
      const dials = route.node.dials;
      await this.#witnesses.check(route.node, route.info.name, status);
      route.leader = status.laneLeader;
      route.behind = !status.serving;
      route.quiet = false;
      route.knownAtDial = dials;
      route.outbox.takeTicket(status.ticket);
      if (status.serving) this.ids.hear(status.logTimeMs, asked);
      if (status.serving && !this.#access.via) this.#directBranch = branchOf(status.mark);
      const isResized = status.shapeVersion > this.#shape.shapeVersion;
      const isNew = isResized || isRestored(this.#cluster, status.founding);
      if (isNew || status.replacements > this.#replacements) {
        this.#follow(await route.node.ask(pb.Lockstep.method.describe, {}, POLL));
      }
    } catch (error) {
      route.leader = false;
      route.behind = true;
      const code = (error as Partial<CallError>).ending?.code ?? Code.UNAVAILABLE;
      // A node that refuses the token is to tell the requests so.
      if (code === Code.UNAUTHENTICATED) route.knownAtDial = route.node.dials;
      if (code === Code.UNAVAILABLE) route.knownAtDial = -1;
    }
  }

  /** That of the route's own sequencer. */
  async #status(route: Route): Promise<pb.NodeStatus> {
    const isConfirmed = () => isKnown(route) && route.met === "own";
    let met: Met = "nobody";
    try {
      const status = await ownStatus(route.node, route.info.name, this.#cluster.id, isConfirmed);
      met = typeof status === "string" ? status : "own";
      if (typeof status !== "string") return status;
    } finally {
      this.#meet(route, met);
    }
    throw new CallError({ details: "a node of another cluster answers at its address" });
  }

  #meet(route: Route, met: Met): void {
    route.met = met;
    this.#hasMetOwn ||= met === "own";
    if (this.#hasMetOwn && areSuccessors(this.#all.map((it) => it.met))) {
      this.historyChanged = refused("history_changed", SUCCEEDED, { retryable: false });
    }
  }

  /** The greatest history mark that the client has been given. */
  get mark(): string {
    return this.#history;
  }

  /** Whether a mark may be taken from a call that presented `checked`. */
  trusts(heard: string, checked: string): boolean {
    return continues(this.#history, heard, checked);
  }

  /** `position` is the newest that comes with the mark. */
  hearMark(heard: string, checked: string, position: pb.Position | undefined): void {
    this.replicas.see(position);
    this.#history = markToKeep(this.#history, heard, checked);
  }

  #hear(route: Route, answer: pb.Answer, sent: Moment, checked: string): void {
    route.silentSinceMs = performance.now();
    route.quiet = false;
    this.hearMark(answer.history, checked, answer.position);
    if (answer.reason?.code === "history_changed") this.historyChanged = answer;
    // Only a sequencer that has just had the request ordered is sure to know the present time.
    if (answer.position || isExpired(answer)) this.ids.hear(answer.logTimeMs, sent);
    route.behind ||= answer.reason?.code === "draining";
    if (answer.leaderZone !== undefined) {
      for (const other of this.#all) {
        if (other.lane === route.lane) other.leader = other.info.zone === answer.leaderZone;
      }
    }
    if (isOutcome(answer)) {
      // One straggler must not make the client slow to notice the next.
      const waitMs = Math.min(route.silentSinceMs - sent.monotonicMs, 2 * this.quietAfterMs);
      this.#usualWaitMs += (waitMs - this.#usualWaitMs) / 16;
    }
  }
}

/** A call that fails leaves doubt, so none is made without a connection. */
export function isUsable(route: Route): boolean {
  return route.node.checkReady() && isKnown(route);
}

function isKnown(route: Route): boolean {
  return route.knownAtDial === route.node.dials;
}

function isUnfit(route: Route): boolean {
  return route.quiet || route.behind;
}

/** Ranks a route. Whatever ailed the last one tried may ail its lane, or its zone. */
function cost(route: Route, home: number | undefined, last: Route | undefined): number {
  const sameLane = route.lane === last?.lane;
  const sameZone = route.info.zone === last?.info.zone;
  const elsewhere = !last && route.lane !== home;
  const flaws = [route.quiet, route.behind, sameLane, sameZone, !route.leader, elsewhere];
  return rank(flaws) * 2 ** 20 + route.outbox.owed;
}

/** Each flaw weighs more than all that follow it. */
function rank(flaws: boolean[]): number {
  return flaws.reduce((sum, flaw) => 2 * sum + Number(flaw), 0);
}

/** Another branch may lack what has been seen since `checked`. */
function continues(kept: string, heard: string, checked: string): boolean {
  return !heard || kept === checked || branchOf(kept) === branchOf(heard);
}

/** The greater, unless the one that is heard may not be trusted. */
export function markToKeep(kept: string, heard: string, checked: string): string {
  return continues(kept, heard, checked) && heard > kept ? heard : kept;
}
