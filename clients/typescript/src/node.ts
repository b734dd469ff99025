/** Reaching nodes: TLS, the token, and finding the cluster from any of them. */

import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import type { DescMessage, DescMethod, MessageInitShape, MessageShape } from "@bufbuild/protobuf";
import { readFile } from "node:fs/promises";
import { createSecureContext, type SecureContext } from "node:tls";
import { failure, refused, unknown } from "./answer.js";
import { type Cancel, Code, Connection, type Ending } from "./connection.js";
import * as pb from "./lockstep/v1/lockstep_pb.js";
import { refuseUnknown } from "./operation.js";

const DESCRIBE_TIMEOUT_MS = 5000;

export interface ConnectOptions {
  /** The path of a secure cluster's CA certificate, which turns TLS on. By default, $LOCKSTEP_CA. */
  ca?: string | undefined;
  /** By default, $LOCKSTEP_TOKEN. It is never sent without TLS. */
  token?: string | undefined;
}

/** What a secure cluster asks of a client. */
export interface Access {
  tls?: SecureContext;
  authorization?: string;
}

export async function readAccess({ ca, token, ...rest }: ConnectOptions): Promise<Access> {
  refuseUnknown(rest);
  ca ||= process.env.LOCKSTEP_CA;
  token = (token || process.env.LOCKSTEP_TOKEN)?.trim();
  if (!ca) return {};
  // Some editors begin a file with a byte order mark, and PEM files get concatenated.
  const pem = (await readFile(ca, "utf8")).replaceAll("\ufeff", "");
  return {
    tls: createSecureContext({ ca: [pem] }),
    authorization: token ? `Bearer ${token}` : undefined,
  };
}

/** A call that ended without its reply. */
export class CallError extends Error {
  constructor(readonly ending: Ending) {
    super(ending.details);
  }
}

/** The calls of the API, to one node. */
export class Node extends Connection {
  readonly #authorization: string | undefined;

  constructor(address: string, { tls, authorization }: Access) {
    super(address, tls);
    this.#authorization = authorization;
  }

  /** Rejects with a `CallError`. A call in the background does not keep the process alive. */
  ask<Input extends DescMessage, Output extends DescMessage>(
    method: DescMethod & { input: Input; output: Output },
    request: MessageInitShape<Input>,
    { timeoutMs, inBackground }: { timeoutMs: number; inBackground?: boolean },
  ): Promise<MessageShape<Output>> {
    const encoded = toBinary<Input>(method.input, create<Input>(method.input, request));
    return new Promise((resolve, reject) => {
      const timer = setTimeout(() => {
        reject(new CallError({ details: "no answer came in time" }));
        cancel();
      }, timeoutMs);
      if (inBackground) timer.unref();
      const cancel = this.send<Output>(method, encoded, undefined, resolve, (ending) => {
        clearTimeout(timer);
        reject(new CallError(ending));
      });
    });
  }

  /** Sends an encoded message with a history mark. After any replies, `ended` is called once. */
  send<Output extends DescMessage>(
    method: DescMethod & { output: Output },
    request: Uint8Array,
    history: string | undefined,
    replied: (reply: MessageShape<Output>) => void,
    ended: (ending: Ending) => void,
  ): Cancel {
    const headers = {
      ":path": `/${method.parent.typeName}/${method.name}`,
      authorization: this.#authorization,
      "lockstep-history": history,
    };
    const received = (bytes: Buffer) => replied(fromBinary<Output>(method.output, bytes));
    return this.call(headers, request, received, ended);
  }
}

/** Interprets a failed call. Only one that was turned away at the door had no effect. */
export function answerFor({ code, details }: Ending): pb.Answer {
  return code === Code.UNAUTHENTICATED
    ? refused("unauthenticated", details, { retryable: false })
    : unknown("disconnected", details);
}

/** Asks all the endpoints at once, and believes the first to answer. */
export async function describe(endpoints: string, access: Access): Promise<pb.Cluster> {
  if (endpoints.includes("https://") && !access.tls) {
    const message = "an https:// endpoint needs the cluster's CA: set LOCKSTEP_CA";
    throw failure(refused("invalid", message, { retryable: false }));
  }
  const nodes: Node[] = [];
  async function ask(address: string): Promise<pb.Cluster> {
    const node = new Node(address, access);
    nodes.push(node);
    return node.ask(pb.Lockstep.method.describe, {}, { timeoutMs: DESCRIBE_TIMEOUT_MS });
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
