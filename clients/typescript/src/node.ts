/** Reaching nodes: TLS, the token, and finding the cluster from any of them. */

import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import type { DescMessage, DescMethod, MessageInitShape, MessageShape } from "@bufbuild/protobuf";
import { readFileSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { resolve } from "node:path";
import { createSecureContext, type SecureContext } from "node:tls";
import { failure, refused, unknown } from "./answer.js";
import { type Cancel, Code, Connection, type Ending, type Outgoing } from "./connection.js";
import * as pb from "./lockstep/v1/lockstep_pb.js";
import { known } from "./operation.js";

export const NODE_HEADER = "lockstep-node";
const FORWARD_HEADER = "lockstep-forward";
const DESCRIBE_TIMEOUT_MS = 5000;

export interface ConnectOptions {
  /** The path of a secure cluster's CA certificate, which turns TLS on. By default, $LOCKSTEP_CA. */
  ca?: string | undefined;
  /** By default, $LOCKSTEP_TOKEN. It is never sent without TLS. */
  token?: string | undefined;
  /**
   * From 0 to 2. Reads with a `maxAgeMs` go first to the replicas there. By default,
   * $LOCKSTEP_ZONE, or else a random one.
   */
  zone?: number | undefined;
}

/** What a secure cluster asks of a client. */
export interface Access {
  /** Trusts what the CA's file holds now. */
  tls?: () => SecureContext;
  authorization?: string;
  /** The one address at which every node is called, if their own are out of reach. */
  via?: string | undefined;
}

export async function readAccess(options: ConnectOptions): Promise<Access> {
  let { ca, token } = known(options, ["ca", "token", "zone"]);
  ca ||= process.env.LOCKSTEP_CA;
  token = (token || process.env.LOCKSTEP_TOKEN)?.trim();
  if (!ca) return {};
  const path = resolve(ca);
  let pem = await readFile(path, "utf8");
  let context = trusting(pem);
  return {
    tls() {
      try {
        const current = readFileSync(path, "utf8");
        if (current && current !== pem) [pem, context] = [current, trusting(current)];
      } catch {
        // What the file last held still serves.
      }
      return context;
    },
    authorization: token ? `Bearer ${token}` : undefined,
  };
}

/** PEM is ASCII. Other bytes are byte order marks, or the zeros of UTF-16. */
function trusting(pem: string): SecureContext {
  // The file may hold only an intermediate CA.
  const options = { ca: [pem.replace(/[^\n -~]/g, "")], allowPartialTrustChain: true };
  return createSecureContext(options);
}

interface Asking {
  timeoutMs: number;
  inBackground?: boolean;
  headers?: Headers;
}

/** A call that ended without its reply. */
export class CallError extends Error {
  constructor(readonly ending: Ending) {
    super(ending.details);
  }
}

type Headers = Record<string, string | undefined>;

/** The calls of the API, to one node. */
export class Node extends Connection {
  /** Whom the calls are for. Any other node refuses them. */
  readonly #addressee: string | undefined;
  readonly #authorization: string | undefined;
  readonly #isForwarded: boolean;

  constructor(address: string, { tls, authorization, via }: Access, addressee?: string) {
    const forwarder = addressee?.startsWith("@") ? undefined : via;
    super(forwarder ?? address, tls);
    this.#isForwarded = forwarder !== undefined;
    this.#addressee = addressee;
    this.#authorization = authorization;
  }

  /** Rejects with a `CallError`. A call in the background does not keep the process alive. */
  ask<Input extends DescMessage, Output extends DescMessage>(
    method: DescMethod & { input: Input; output: Output },
    request: MessageInitShape<Input>,
    { timeoutMs, inBackground, headers = {} }: Asking,
  ): Promise<MessageShape<Output>> {
    const encoded = toBinary<Input>(method.input, create<Input>(method.input, request));
    const isPoll = method.name === pb.Lockstep.method.getStatus.name;
    // The node that forwards may be silent, cut off or of another cluster.
    const mayRedial = this.#isForwarded && isPoll;
    return new Promise((resolve, reject) => {
      const timer = setTimeout(() => {
        reject(new CallError({ code: Code.DEADLINE_EXCEEDED, details: "no answer came in time" }));
        cancel();
        if (mayRedial) this.hangUp();
      }, timeoutMs);
      if (inBackground) timer.unref();
      const cancel = this.send<Output>(method, encoded, headers, resolve, (ending) => {
        clearTimeout(timer);
        reject(new CallError(ending));
        if (mayRedial && ending.code === Code.UNAVAILABLE) this.hangUp();
      });
    });
  }

  /** Sends encoded messages. After any replies, `ended` is called once. */
  send<Output extends DescMessage>(
    method: DescMethod & { output: Output },
    request: Outgoing,
    more: Headers,
    replied: (reply: MessageShape<Output>) => void,
    ended: (ending: Ending) => void,
  ): Cancel {
    const headers = {
      ":path": `/${method.parent.typeName}/${method.name}`,
      authorization: this.#authorization,
      [NODE_HEADER]: this.#addressee,
      [FORWARD_HEADER]: this.#isForwarded ? "1" : undefined,
      ...more,
    };
    const received = (bytes: Buffer) => replied(fromBinary<Output>(method.output, bytes));
    return this.call(headers, request, received, ended);
  }
}

/** Interprets a failed call. Only one that was turned away at the door had no effect. */
export function answerFor({ code, details, trailers }: Ending): pb.Answer {
  // Only a refusal at the door comes with this advice.
  const retryAfterMs = Number(trailers?.["grpc-retry-pushback-ms"]);
  if (code === Code.RESOURCE_EXHAUSTED && retryAfterMs >= 0) {
    return refused("overloaded", details, { retryable: true, retryAfterMs });
  }
  return code === Code.UNAUTHENTICATED
    ? refused("unauthenticated", details, { retryable: false })
    : unknown("disconnected", details);
}

/** Asks all the endpoints at once, and believes the first to answer. Also gives that one. */
export async function describe(
  endpoints: string,
  access: Access,
  { inBackground, addressee }: { inBackground?: boolean; addressee?: string } = {},
): Promise<[pb.Cluster, string]> {
  if (endpoints.includes("https://") && !access.tls) {
    const message = "an https:// endpoint needs the cluster's CA: set LOCKSTEP_CA";
    throw failure(refused("invalid", message, { retryable: false }));
  }
  const nodes: Node[] = [];
  async function ask(address: string): Promise<[pb.Cluster, string]> {
    const node = new Node(address, access, addressee);
    nodes.push(node);
    const asking = { timeoutMs: DESCRIBE_TIMEOUT_MS, inBackground };
    return [await node.ask(pb.Lockstep.method.describe, {}, asking), address];
  }
  try {
    return await Promise.any(endpoints.split(",").map(ask));
  } catch (error) {
    const answers = (error as AggregateError).errors.map((it: Error) =>
      answerFor(it instanceof CallError ? it.ending : { details: it.message }),
    );
    const message = `cannot reach a cluster at ${endpoints}: ${answers[0]?.reason?.message}`;
    const refusal = answers.find((answer) => answer.status === pb.Status.REFUSED);
    throw failure(refusal ?? refused("unreachable", message, { retryable: true }));
  } finally {
    for (const node of nodes) node.close();
  }
}
