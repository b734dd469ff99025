/** Where a request will probably run. clients/PROTOCOL.md defines the rule, under Routing. */

import type { IHasher } from "hash-wasm";
import type * as pb from "./lockstep/v1/lockstep_pb.js";

const SLOTS = 16_384;
const OPEN = "{".charCodeAt(0);
const CLOSE = "}".charCodeAt(0);
const NOTHING = new Uint8Array();

/** `slotOwners` is empty until the cluster has been resized. */
type Shape = Pick<pb.Cluster, "partitions" | "slotOwners">;

export function homePartition(
  request: pb.Request,
  shape: Shape,
  xxh3: IHasher,
): number | undefined {
  const key = firstKey(request);
  const tag = explicitTag(request.id) ?? (key.length ? tagOf(key) : request.id);
  return tag.length && shape.partitions ? partitionOf(tag, shape, xxh3) : undefined;
}

/** The partition that has all the keys of a read, if one does. */
export function onlyPartition(read: pb.Read, shape: Shape, xxh3: IHasher): number | undefined {
  const keys = [...read.keys, ...read.prefixes, ...read.ranges.map((it) => it.prefix)];
  const homes = keys.map((key) => partitionOf(tagOf(key), shape, xxh3));
  return homes.every((it) => it === homes[0]) ? homes[0] : undefined;
}

function partitionOf(tag: Uint8Array, { partitions, slotOwners }: Shape, xxh3: IHasher) {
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
