/**
 * The way to the nodes: at their own addresses, or through an endpoint, such as a load balancer, a
 * tunnel or a published port.
 *
 * Through an endpoint each call still names its node, and whichever node gets it passes it on. That
 * costs a hop, so a client begins direct if it can. It keeps a way only while a sequencer serves by
 * it. Otherwise it takes any other way by which a sequencer answers that does not by this one.
 */

import { randomInt } from "node:crypto";
import { addresseeOf } from "./identity.js";
import * as pb from "./lockstep/v1/lockstep_pb.js";
import { type Access, Node } from "./node.js";

const PROBE_TIMEOUT_MS = 3000;
/** How long the present way is given, before another is tried and again once that has worked. */
const HEAD_START_MS = 500;
const PROBED_NODES = 3;

type Reaches = (way: Access, timeoutMs: number) => Promise<boolean>;

/** Whom to probe. Probes in the background do not keep the process alive. */
interface Probing {
  cluster: pb.Cluster;
  nodes: pb.Node[];
  inBackground?: boolean;
}

export function isListed(endpoint: string, cluster: pb.Cluster): boolean {
  const bare = endpoint.trim().replace(/^\w+:\/\/|\/$/g, "");
  return cluster.nodes.some((it) => it.address === bare);
}

/** How to reach the nodes of the cluster that `endpoint` has described. */
export async function firstWay(
  direct: Access,
  endpoint: string,
  cluster: pb.Cluster,
): Promise<Access> {
  if (isListed(endpoint, cluster)) return direct;
  const forwarded = { ...direct, via: endpoint };
  const probing = { cluster, nodes: cluster.nodes.filter((it) => it.group.case === "lane") };
  if (await anyOfAFew(probing, (reaches) => reaches(direct, HEAD_START_MS))) return direct;
  return (await beats(forwarded, direct, probing)) ? forwarded : direct;
}

/** Whether one of the nodes answers by the other way, and even then not by the present one. */
export function beats(other: Access, present: Access, probing: Probing): Promise<boolean> {
  return anyOfAFew(
    probing,
    async (reaches) =>
      (await reaches(other, PROBE_TIMEOUT_MS)) && !(await reaches(present, HEAD_START_MS)),
  );
}

/** Puts the question to a few random nodes at once. */
async function anyOfAFew(
  { cluster, nodes, inBackground }: Probing,
  holds: (reaches: Reaches) => Promise<boolean>,
): Promise<boolean> {
  const [rest, opened]: [pb.Node[], Node[]] = [[...nodes], []];
  const few = rest.slice(0, PROBED_NODES).flatMap(() => rest.splice(randomInt(rest.length), 1));
  async function ask(info: pb.Node): Promise<boolean> {
    const reaches: Reaches = async (way, timeoutMs) => {
      const node = new Node(info.address, way, addresseeOf(info.name, cluster));
      opened.push(node);
      const asked = node.ask(pb.Lockstep.method.describe, {}, { timeoutMs, inBackground });
      const hasAnswered = await asked.then(Boolean, () => false);
      node.close();
      return hasAnswered;
    };
    if (await holds(reaches)) return true;
    throw new Error(`it does not hold for ${info.name}`);
  }
  try {
    return await Promise.any(few.map(ask)).catch(() => false);
  } finally {
    for (const node of opened) node.close();
  }
}
