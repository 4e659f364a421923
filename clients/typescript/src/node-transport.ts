/** The transport for Node.js. Unlike `fetch`, it knows whether a request was sent, and sends it once. */

import * as http from "node:http";
import * as https from "node:https";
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
    const isSecure = url.startsWith("https:");
    const [method, agent] = [
      body === undefined ? "GET" : "POST",
      isSecure ? this.#secure : this.#plain,
    ];
    const request = (isSecure ? https : http).request(url, { method, headers, agent, signal });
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
        const chunks = response[Symbol.asyncIterator]() as AsyncIterator<Uint8Array, undefined>;
        resolve({
          status: response.statusCode ?? 0,
          retryAfter: response.headers["retry-after"],
          read: async () => (await chunks.next()).value,
        });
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
