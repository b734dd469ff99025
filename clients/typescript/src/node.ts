/** Reaching nodes: TLS, the token, and finding the cluster from any of them. */

import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import type { DescMessage, DescMethod, MessageInitShape, MessageShape } from "@bufbuild/protobuf";
import * as grpc from "@grpc/grpc-js";
import { readFile } from "node:fs/promises";
import { buffer, failure, refused, unknown } from "./answer.js";
import * as pb from "./lockstep/v1/lockstep_pb.js";
import { refuseUnknown } from "./operation.js";

export const MAX_MESSAGE_BYTES = 32 << 20;
const DESCRIBE_TIMEOUT_MS = 5000;
const OPTIONS: grpc.ChannelOptions = {
  "grpc.max_receive_message_length": MAX_MESSAGE_BYTES,
  "grpc-node.flow_control_window": 4 << 20,
  "grpc.initial_reconnect_backoff_ms": 100,
  "grpc.max_reconnect_backoff_ms": 1000,
  "grpc.keepalive_time_ms": 10_000,
  // By default, a name that has moved would not be resolved again for 30 s.
  "grpc.dns_min_time_between_resolutions_ms": 100,
  "grpc.service_config_disable_resolution": 1,
  // Or a new client would inherit an old one's wait before reconnecting.
  "grpc.use_local_subchannel_pool": 1,
  // The variables for web proxies are not meant for a database, and the other clients ignore them.
  "grpc.enable_http_proxy": 0,
  "grpc.enable_channelz": 0,
};

export interface ConnectOptions {
  /** The path of a secure cluster's CA certificate, which turns TLS on. By default, $LOCKSTEP_CA. */
  ca?: string | undefined;
  /** By default, $LOCKSTEP_TOKEN. It is never sent without TLS. */
  token?: string | undefined;
}

/** What a secure cluster asks of a client. */
export interface Access {
  tls?: grpc.ChannelCredentials;
  metadata: grpc.Metadata;
}

export async function readAccess({ ca, token, ...rest }: ConnectOptions): Promise<Access> {
  refuseUnknown(rest);
  ca ||= process.env.LOCKSTEP_CA;
  token = (token || process.env.LOCKSTEP_TOKEN)?.trim();
  const metadata = new grpc.Metadata();
  if (!ca) return { metadata };
  if (token) metadata.set("authorization", `Bearer ${token}`);
  // Some editors begin a file with a byte order mark, and PEM files get concatenated.
  const pem = (await readFile(ca, "utf8")).replaceAll("\ufeff", "");
  return { tls: grpc.credentials.createSsl(Buffer.from(pem)), metadata };
}

/** Ends a call, whose callback then gets an error. */
export type Cancel = () => void;

/** A connection to one node. */
export class Node {
  isClosed = false;
  readonly #client: grpc.Client;
  readonly #metadata: grpc.Metadata;
  readonly #calls = new Set<grpc.Call>();

  constructor(address: string, { tls, metadata }: Access) {
    // TLS follows from the CA alone, and not from a scheme.
    const [, place] = /^(?:\w+:\/\/)?([^/]+:\d+)\/?$/.exec(address.trim()) ?? [];
    if (!place) throw new Error("it is not HOST:PORT");
    const credentials = tls ?? grpc.credentials.createInsecure();
    this.#client = new grpc.Client(`dns:${place}`, credentials, OPTIONS);
    this.#metadata = metadata;
  }

  get isConnected(): boolean {
    const channel = this.#client.getChannel();
    return !this.isClosed && channel.getConnectivityState(true) === grpc.connectivityState.READY;
  }

  /** Rejects with a `grpc.ServiceError`. */
  call<Input extends DescMessage, Output extends DescMessage>(
    method: DescMethod & { input: Input; output: Output },
    request: MessageInitShape<Input>,
    timeoutMs: number,
  ): Promise<MessageShape<Output>> {
    const input: Input = method.input;
    const output: Output = method.output;
    return new Promise((resolve, reject) => {
      const call = this.#client.makeUnaryRequest(
        pathOf(method),
        buffer,
        (bytes) => fromBinary(output, bytes),
        toBinary(input, create(input, request)),
        this.#metadata,
        { deadline: Date.now() + timeoutMs },
        (error, reply) => (reply ? resolve(reply) : reject(error ?? new Error("no reply"))),
      );
      this.#track(call);
    });
  }

  /** Sends an encoded `Request`. */
  execute(
    request: Uint8Array,
    history: string,
    answered: (answer: pb.Answer) => void,
    failed: (error: unknown) => void,
  ): Cancel {
    const call = this.#client.makeUnaryRequest(
      pathOf(pb.Lockstep.method.execute),
      buffer,
      (bytes) => fromBinary(pb.AnswerSchema, bytes),
      request,
      this.#presenting(history),
      (error, answer) => (answer ? answered(answer) : failed(error)),
    );
    return this.#track(call);
  }

  /** Sends one encoded `Requests` on a pipeline of its own. */
  pipeline(
    requests: Uint8Array,
    history: string,
    answered: (answers: pb.Answers) => void,
    ended: (error: unknown) => void,
  ): Cancel {
    const call = this.#client.makeServerStreamRequest(
      pathOf(pb.Lockstep.method.pipeline),
      buffer,
      (bytes) => fromBinary(pb.AnswersSchema, bytes),
      requests,
      this.#presenting(history),
    );
    call.on("data", answered).on("error", ended);
    call.on("end", () => ended("the sequencer closed the stream"));
    return this.#track(call);
  }

  close(): void {
    this.isClosed = true;
    for (const call of this.#calls) call.cancel();
    this.#client.close();
  }

  #presenting(history: string): grpc.Metadata {
    const metadata = this.#metadata.clone();
    metadata.set("lockstep-history", history);
    return metadata;
  }

  #track(call: grpc.Call): Cancel {
    this.#calls.add(call);
    call.on("status", () => this.#calls.delete(call));
    return () => call.cancel();
  }
}

function pathOf(method: DescMethod): string {
  return `/${method.parent.typeName}/${method.name}`;
}

/** gRPC's code for a failed call, if it has one, and what went wrong. */
export function statusOf(error: unknown): { code: grpc.status | undefined; details: string } {
  const { code, details, message } = error as Partial<grpc.ServiceError>;
  return { code, details: details || message || String(error) };
}

/** Interprets a failed call. Only one that was turned away at the door had no effect. */
export function answerFor(error: unknown): pb.Answer {
  const { code, details } = statusOf(error);
  return code === grpc.status.UNAUTHENTICATED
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
    return node.call(pb.Lockstep.method.describe, {}, DESCRIBE_TIMEOUT_MS);
  }
  try {
    return await Promise.any(endpoints.split(",").map(ask));
  } catch (error) {
    const answers = (error as AggregateError).errors.map(answerFor);
    const message = `cannot reach a cluster at ${endpoints}: ${answers[0]?.reason?.message}`;
    const refusal = answers.find((answer) => answer.status === pb.Status.REFUSED);
    throw failure(refusal ?? refused("unreachable", message, { retryable: true }));
  } finally {
    for (const node of nodes) node.close();
  }
}
