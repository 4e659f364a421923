/** The transport for Node.js. Unlike `fetch`, it knows whether a request was sent, and sends it once. */

import { createHash } from "node:crypto";
import * as http from "node:http";
import * as https from "node:https";
import type { Socket } from "node:net";
import { type HttpRequest, type HttpResponse, NotSent, type Transport } from "./transport.js";

/** Less than a replica keeps an idle connection, so that it never closes one under a write. */
const IDLE_TIMEOUT_MS = 60_000;

export class NodeTransport implements Transport {
  readonly mayRepeat = false;
  readonly #plain: http.Agent;
  readonly #secure: https.Agent;

  constructor(ca: string | Uint8Array | undefined) {
    const pool = { keepAlive: true, timeout: IDLE_TIMEOUT_MS, maxFreeSockets: Infinity };
    this.#plain = new http.Agent(pool);
    this.#secure = new https.Agent({ ...pool, ca: ca && Buffer.from(ca) });
  }

  send({ url, headers, body, connectTimeoutMs, signal }: HttpRequest): Promise<HttpResponse> {
    signal.throwIfAborted();
    const isSecure = url.startsWith("https:");
    const [method, agent] = [
      body === undefined ? "GET" : "POST",
      isSecure ? this.#secure : this.#plain,
    ];
    const request = (isSecure ? https : http).request(url, { method, headers, agent });
    // The option `signal` does the same with several listeners, for a signal that outlives its request.
    signal.addEventListener("abort", () => request.destroy(signal.reason as Error));
    let isConnected = false;
    request.once("socket", (socket) => {
      isConnected = request.reusedSocket;
      if (isConnected) return;
      const timer = setTimeout(() => request.destroy(new Error("timed out")), connectTimeoutMs);
      request.once("close", () => {
        clearTimeout(timer);
      });
      socket.once(isSecure ? "secureConnect" : "connect", () => {
        isConnected = true;
        clearTimeout(timer);
      });
    });
    return new Promise((resolve, reject) => {
      request.on("error", (error: NodeJS.ErrnoException) => {
        reject(isConnected ? error : new NotSent(error.message || error.code));
      });
      request.once("response", (response) => {
        resolve(new NodeResponse(response));
      });
      // With a string, Node.js would encode the headers as UTF-8 too.
      request.end(body === undefined ? undefined : Buffer.from(body));
    });
  }

  close(): void {
    this.#plain.destroy();
    this.#secure.destroy();
  }
}

/** Names a connection by its two ends, as `crates/api/src/connection.rs` does. */
function connectionId(socket: Socket): string {
  const ends = [socket.localAddress, socket.localPort, socket.remoteAddress, socket.remotePort];
  return createHash("sha256").update(ends.join(" ")).digest("hex");
}

class NodeResponse implements HttpResponse {
  readonly isDirect: boolean;
  readonly #connectionId: string | undefined;
  #pieces: AsyncIterator<string, undefined> | undefined;

  constructor(private readonly message: http.IncomingMessage) {
    message.setEncoding("utf8");
    // Only a failure names a connection. The socket forgets its ends once it has closed.
    this.#connectionId = this.status >= 400 ? connectionId(message.socket) : undefined;
    const named = message.headers["tidemark-connection"];
    this.isDirect = typeof named === "string" && this.cameOn(named);
  }

  cameOn(id: string): boolean {
    return id === this.#connectionId;
  }

  get status(): number {
    return this.message.statusCode ?? 0;
  }

  get retryAfter(): string | undefined {
    return this.message.headers["retry-after"];
  }

  /** Events cost less than the iterator, which matters for a small answer. */
  text(): Promise<string> {
    const read = new Promise<string[]>((resolve, reject) => {
      const pieces: string[] = [];
      if (this.message.destroyed) reject(new Error("the connection has closed"));
      this.message.on("error", reject).on("data", (piece: string) => pieces.push(piece));
      this.message.on("end", () => {
        resolve(pieces);
      });
    });
    // A text that is too long for a string throws. In a listener that would end the process.
    return read.then((pieces) => pieces.join(""));
  }

  async read(): Promise<string | undefined> {
    this.#pieces ??= this.message[Symbol.asyncIterator]() as AsyncIterator<string, undefined>;
    return (await this.#pieces.next()).value;
  }
}
