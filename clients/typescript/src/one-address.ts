/**
 * Reaching every node through the endpoint: a load balancer, a tunnel or a published port.
 *
 * Each call still names its node, and whichever node gets it passes it on. That costs a hop, so a
 * client does so only if, as it connects, a few sequencers answer that way and not directly.
 */

import { setTimeout as sleep } from "node:timers/promises";
import { addresseeOf } from "./identity.js";
import * as pb from "./lockstep/v1/lockstep_pb.js";
import { type Access, Node } from "./node.js";

const PROBE_TIMEOUT_MS = 3000;
/** How long the nodes' own addresses are tried alone, and again once the endpoint has worked. */
const HEAD_START_MS = 500;

/** How to reach the nodes of the cluster that `endpoint` has described. */
export async function chooseWay(
  direct: Access,
  endpoint: string,
  cluster: pb.Cluster,
): Promise<Access> {
  const bare = endpoint.trim().replace(/^\w+:\/\/|\/$/g, "");
  if (cluster.nodes.some((it) => it.address === bare)) return direct;
  const forwarded = { ...direct, via: endpoint };
  const sequencers = cluster.nodes.filter((it) => it.group.case === "lane");
  // One in each zone, and of different lanes if there are several.
  const few = [0, 4, 8].flatMap((at) => sequencers[at % sequencers.length] ?? []);
  const opened: Node[] = [];
  function anyAnswers(access: Access, timeoutMs: number): Promise<boolean> {
    const asked = few.map(async (info) => {
      const node = new Node(info.address, access, addresseeOf(info.name, cluster));
      opened.push(node);
      await node.ask(pb.Lockstep.method.describe, {}, { timeoutMs });
      return true;
    });
    return Promise.any(asked).catch(() => false);
  }
  const probe = anyAnswers(direct, PROBE_TIMEOUT_MS + 2 * HEAD_START_MS);
  const isDirect = () => Promise.race([probe, sleep(HEAD_START_MS, false, { ref: false })]);
  try {
    if ((await isDirect()) || !(await anyAnswers(forwarded, PROBE_TIMEOUT_MS))) return direct;
    return (await isDirect()) ? direct : forwarded;
  } finally {
    for (const node of opened) node.close();
  }
}
