/**
 * Learning who answers at a sequencer's address.
 *
 * A dead sequencer's address can pass to another node, even of another cluster. So each call names
 * the node that it is for, and any other refuses it. If the client's cluster has been rebuilt, its
 * caller must be told, and not kept waiting. The client takes strangers for such a successor if it
 * has once reached its own cluster, now reaches that nowhere, and finds strangers at two addresses
 * at least, or two of them behind an endpoint.
 */

import * as pb from "./lockstep/v1/lockstep_pb.js";
import { CallError, type Node, NODE_HEADER } from "./node.js";

export const POLL = { timeoutMs: 2000, inBackground: true };
const BRIEF_POLL = { ...POLL, headers: { "lockstep-brief": "1" } };
export const SUCCEEDED =
  "another cluster has taken the place of this client's, and acknowledged writes may be gone. " +
  "Check your recent writes with a new client";

/** Who answered the last poll. */
export type Met = "nobody" | "own" | Stranger;

/** Its address and its name. */
type Stranger = `${string}@`;

export function areSuccessors(met: Met[]): boolean {
  return !met.includes("own") && new Set(met.filter((it) => it !== "nobody")).size >= 2;
}

/** Whether a node that answers to the cluster's identity has been restored from its backup. */
export function isRestored(known: pb.Cluster, founding: string): boolean {
  return known.founding !== "" && founding !== "" && known.founding !== founding;
}

export function addresseeOf(name: string, cluster: pb.Cluster): string {
  return `${name}@${cluster.identity || Buffer.from(cluster.id).toString("hex")}`;
}

/** The status of that very node, unless one of another cluster answers. */
export async function ownStatus(
  node: Node,
  name: string,
  clusterId: string,
  isConfirmed: () => boolean,
): Promise<pb.NodeStatus | Stranger> {
  const { getStatus, describe } = pb.Lockstep.method;
  const status = await node.ask(getStatus, {}, BRIEF_POLL).catch((error: CallError) => {
    const other = String(error.ending.trailers?.[NODE_HEADER]);
    if (!other.endsWith("@")) throw error;
    return `${node.authority} ${other}` as Stranger;
  });
  // A node of 0.2.0 gives no ticket, and answers whomever a call is for.
  if (typeof status !== "string" && !status.ticket && !isConfirmed()) {
    if ((await node.ask(describe, {}, POLL)).id !== clusterId) return `${node.authority} @`;
    if (status.node && status.node.name !== name) {
      throw new CallError({ details: `${status.node.name} answers at its address` });
    }
  }
  return status;
}
