/** Where a request will probably run. docs/api.md defines the rule, under Routing. */

import type { IHasher } from "hash-wasm";
import type * as pb from "./lockstep/v1/lockstep_pb.js";

const SLOTS = 16_384;
const OPEN = "{".charCodeAt(0);
const CLOSE = "}".charCodeAt(0);
const NOTHING = new Uint8Array();

/** `slotOwners` is empty until the cluster has been resized. */
export function homePartition(
  request: pb.Request,
  { partitions, slotOwners }: Pick<pb.Cluster, "partitions" | "slotOwners">,
  xxh3: IHasher,
): number | undefined {
  const key = firstKey(request);
  const tag = explicitTag(request.id) ?? (key.length ? tagOf(key) : request.id);
  if (!tag.length || !partitions) return undefined;
  const slot = parseInt(xxh3.init().update(tag).digest().slice(-4), 16) % SLOTS;
  return slotOwners.length ? slotOwners[slot % slotOwners.length] : slot % partitions;
}

export function firstKey({ operation }: pb.Request): Uint8Array {
  switch (operation.case) {
    case "read": {
      const { keys, prefixes, ranges } = operation.value;
      return keys[0] ?? prefixes[0] ?? ranges[0]?.prefix ?? NOTHING;
    }
    case "call": {
      const { writes, writePrefixes, reads, readPrefixes, ranges, deposits } = operation.value;
      const declared = writes[0] ?? writePrefixes[0] ?? reads[0] ?? readPrefixes[0];
      return declared ?? ranges[0]?.prefix ?? deposits[0] ?? NOTHING;
    }
    case "update":
      return (operation.value.checks[0] ?? operation.value.mutations[0])?.key ?? NOTHING;
    default:
      return NOTHING;
  }
}

export function tagOf(key: Uint8Array): Uint8Array {
  return explicitTag(key) ?? key;
}

/** What stands between the first { and the next }, if anything. */
function explicitTag(key: Uint8Array): Uint8Array | undefined {
  const start = key.indexOf(OPEN) + 1;
  const end = key.indexOf(CLOSE, start);
  return start > 0 && end > start ? key.subarray(start, end) : undefined;
}
