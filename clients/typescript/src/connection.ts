/**
 * gRPC calls to one address, on Node's own HTTP/2.
 *
 * grpc-js never gives up a TLS handshake, so with it a paused node kept the process alive for ever,
 * even after `close`. Here no socket keeps the process alive: only the timers of waiting calls do.
 */

import * as http2 from "node:http2";
import * as net from "node:net";
import { unescape } from "node:querystring";
import * as tls from "node:tls";

export const MAX_MESSAGE_BYTES = 32 << 20;
/** A flag for compression, and then the length. */
const PREFIX_BYTES = 5;
const WINDOW_BYTES = 4 << 20;
/** Node refuses new streams beyond this, and by default one large request would pass it. */
const MAX_SESSION_MB = 1024;
const REDIAL_AFTER_MS = 200;
const HANG_UP_AFTER_MS = 500;
/** Statuses are polled, so a connection that is silent for this long is dead. */
const MAX_SILENCE_MS = 20_000;

/** The status codes of gRPC that the client tells apart. */
export const Code = {
  INVALID_ARGUMENT: 3,
  DEADLINE_EXCEEDED: 4,
  PERMISSION_DENIED: 7,
  RESOURCE_EXHAUSTED: 8,
  FAILED_PRECONDITION: 9,
  OUT_OF_RANGE: 11,
  UNIMPLEMENTED: 12,
  UNAVAILABLE: 14,
  UNAUTHENTICATED: 16,
} as const;

/** How a call ended. It has a code only if the node gave one, or the time ran out. */
export interface Ending {
  code?: number;
  details: string;
  trailers?: http2.IncomingHttpHeaders;
}

/** Ends a call at once. */
export type Cancel = () => void;

/** A call's one message, or a function that is given the way to send any number. */
export type Outgoing = Uint8Array | ((write: (message: Uint8Array) => void) => void);

interface Link {
  session: http2.ClientHttp2Session;
  socket: net.Socket;
  isReady: boolean;
  dialledMs: number;
  heardMs: number;
}

export class Connection {
  isClosed = false;
  /** Tells one connection to the address from the next. */
  dials = 0;
  readonly #origin: string;
  readonly authority: string;
  readonly #place: { host: string; port: number };
  readonly #tls: (() => tls.SecureContext) | undefined;
  readonly #calls = new Set<Cancel>();
  /** After a GOAWAY, a former link's socket stays open for its last calls. */
  readonly #sockets = new Set<net.Socket>();
  #link: Link | undefined;

  constructor(address: string, secureContext: (() => tls.SecureContext) | undefined) {
    // TLS follows from the CA alone, and not from a scheme.
    const [, host, port] =
      /^(?:\w+:\/\/)?([\w.-]+|\[[\da-f:.]+\]):(\d+)\/?$/i.exec(address.trim()) ?? [];
    if (!host || Number(port) > 0xffff) throw new Error("it is not HOST:PORT");
    this.#origin = new URL(`${secureContext ? "https" : "http"}://${host}:${port}`).origin;
    this.authority = `${host}:${port}`;
    this.#place = { host: host.replace(/[[\]]/g, ""), port: Number(port) };
    this.#tls = secureContext;
  }

  /** Whether a call would be sent at once. If not, it starts to connect. */
  checkReady(): boolean {
    const link = this.#link;
    if (this.isClosed) return false;
    if (link && isUsable(link)) return link.isReady;
    if (!link || performance.now() - link.dialledMs >= REDIAL_AFTER_MS) this.#dial();
    return false;
  }

  /** Calls `received` for each message, and then `ended` once. */
  call(
    headers: http2.OutgoingHttpHeaders,
    request: Outgoing,
    received: (message: Buffer) => void,
    ended: (ending: Ending) => void,
  ): Cancel {
    let stream: http2.ClientHttp2Stream | undefined;
    let ending: Ending | undefined;
    const end = () => {
      if (!this.#calls.delete(end)) return;
      if (stream && !stream.destroyed) stream.close(http2.constants.NGHTTP2_CANCEL);
      ended(ending ?? { details: "the connection was closed" });
    };
    const fail = (error: unknown) => {
      const { message, cause } = error as Error;
      ending ??= { details: (cause instanceof Error && cause.message) || message };
      end();
    };
    const hearStatus = (fields: http2.IncomingHttpHeaders) => (ending ??= endingIn(fields));
    this.#calls.add(end);
    try {
      if (this.isClosed) throw new Error("the connection was closed");
      const link = this.#link && isUsable(this.#link) ? this.#link : this.#dial();
      const split = splitter(received);
      stream = link.session.request({
        ":method": "POST",
        // Node's own lacks the brackets of an IPv6 address.
        ":authority": this.authority,
        "content-type": "application/grpc",
        te: "trailers",
        ...headers,
      });
      stream
        .on("response", hearStatus)
        .on("trailers", hearStatus)
        .on("error", fail)
        .on("close", end);
      stream.on("data", (chunk: Buffer) => {
        link.heardMs = performance.now();
        try {
          split(chunk);
        } catch (error) {
          fail(error);
        }
      });
      if (typeof request === "function") request((message) => void stream?.write(framed(message)));
      else stream.end(framed(request));
    } catch (error) {
      queueMicrotask(() => fail(error));
    }
    return end;
  }

  /** When the last bytes of a reply came, whole or not. */
  get heardMs(): number {
    return this.#link?.heardMs ?? 0;
  }

  /** Fails the open calls, unless the connection is new. The next one dials again. */
  protected hangUp(): void {
    if (!this.#link || performance.now() - this.#link.dialledMs < HANG_UP_AFTER_MS) return;
    this.#link.socket.destroy();
    this.#link.session.destroy();
  }

  close(): void {
    this.isClosed = true;
    for (const cancel of this.#calls) cancel();
    for (const socket of this.#sockets) socket.destroy();
  }

  /** Resolves the name again, with the system's resolver. */
  #dial(): Link {
    if (this.#link && isSilent(this.#link)) this.#link.socket.destroy();
    this.dials += 1;
    const place = { ...this.#place, autoSelectFamily: true };
    const servername = net.isIP(place.host) ? undefined : place.host;
    const socket = this.#tls
      ? tls.connect({
          ...place,
          servername,
          secureContext: this.#tls(),
          ALPNProtocols: ["h2"],
          rejectUnauthorized: true,
        })
      : net.connect(place);
    this.#sockets.add(socket.unref().on("close", () => this.#sockets.delete(socket)));
    const session = http2.connect(this.#origin, {
      createConnection: () => socket,
      settings: { initialWindowSize: WINDOW_BYTES },
      maxSessionMemory: MAX_SESSION_MB,
    });
    const nowMs = performance.now();
    const link = { session, socket, isReady: false, dialledMs: nowMs, heardMs: nowMs };
    // Each of its calls gets the error too.
    session.on("error", () => socket.destroy());
    session.once("remoteSettings", () => {
      if (!session.destroyed) session.setLocalWindowSize(WINDOW_BYTES);
      link.isReady = true;
    });
    return (this.#link = link);
  }
}

function isUsable(link: Link): boolean {
  return !link.session.closed && !link.session.destroyed && !isSilent(link);
}

function isSilent(link: Link): boolean {
  return performance.now() - link.heardMs >= MAX_SILENCE_MS;
}

function endingIn(fields: http2.IncomingHttpHeaders): Ending | undefined {
  if (fields["grpc-status"] === undefined) return undefined;
  const code = Number(fields["grpc-status"]);
  const details = unescape(String(fields["grpc-message"] ?? `gRPC status ${code}`));
  return { code, details, trailers: fields };
}

function framed(message: Uint8Array): Buffer {
  const frame = Buffer.allocUnsafe(PREFIX_BYTES + message.length);
  frame.writeUInt32BE(message.length, frame.writeUInt8(0));
  frame.set(message, PREFIX_BYTES);
  return frame;
}

/** Gives a function that takes a stream's chunks, and passes on each whole message. */
export function splitter(received: (message: Buffer) => void): (chunk: Buffer) => void {
  let chunks: Buffer[] = [];
  let heldBytes = 0;
  let wantedBytes = PREFIX_BYTES;
  return (chunk) => {
    chunks.push(chunk);
    heldBytes += chunk.length;
    if (heldBytes < wantedBytes) return;
    let rest = Buffer.concat(chunks);
    for (;;) {
      wantedBytes = PREFIX_BYTES + (rest.length < PREFIX_BYTES ? 0 : rest.readUInt32BE(1));
      if (wantedBytes > MAX_MESSAGE_BYTES)
        throw new Error("the reply is too large, or is not gRPC");
      if (rest.length < wantedBytes) break;
      received(rest.subarray(PREFIX_BYTES, wantedBytes));
      rest = rest.subarray(wantedBytes);
    }
    chunks = [rest];
    heldBytes = rest.length;
  };
}
