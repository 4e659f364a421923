/** One request to one replica, within its deadlines. */

import { parseJson } from "./json.js";
import { after } from "./timers.js";
import type { HttpRequest, HttpResponse, Transport } from "./transport.js";

/** A watched replica sends a heartbeat every five seconds. One that misses two is paused or gone. */
const STREAM_TIMEOUT_MS = 12_000;

/** An answer whose head has arrived. Each method throws if the connection fails or time runs out. */
export class Exchange {
  private constructor(
    private readonly response: HttpResponse,
    private readonly abort: AbortController,
    private readonly signal: AbortSignal | undefined,
  ) {}

  /** Sends `request`, and waits until `deadline` for the head of its answer. */
  static async begin(
    transport: Transport,
    request: Omit<HttpRequest, "signal">,
    deadline: number,
    signal: AbortSignal | undefined,
  ): Promise<Exchange> {
    const abort = new AbortController();
    const send = () => transport.send({ ...request, signal: abort.signal });
    return new Exchange(await within(deadline, abort, signal, send), abort, signal);
  }

  get status(): number {
    return this.response.status;
  }

  get isSuccess(): boolean {
    return this.status >= 200 && this.status < 300;
  }

  get isDirect(): boolean {
    return this.response.isDirect;
  }

  cameOn(connectionId: string): boolean {
    return this.response.cameOn(connectionId);
  }

  get retryAfterMs(): number {
    const seconds = this.response.retryAfter ?? "";
    return /^\d+$/.test(seconds) ? 1000 * Number(seconds) : 0;
  }

  /** The whole body, which must be JSON. */
  json(deadline: number): Promise<unknown> {
    return within(deadline, this.abort, this.signal, () => this.response.text().then(parseJson));
  }

  /** The next piece of a stream, or `undefined` at its end. */
  next(): Promise<string | undefined> {
    const deadline = performance.now() + STREAM_TIMEOUT_MS;
    return within(deadline, this.abort, this.signal, () => this.response.read());
  }

  close(): void {
    this.abort.abort();
  }
}

async function within<T>(
  deadline: number,
  abort: AbortController,
  signal: AbortSignal | undefined,
  work: () => Promise<T>,
): Promise<T> {
  const cancel = after(deadline - performance.now(), [signal], () => {
    abort.abort(new Error("timed out"));
  });
  try {
    return await work();
  } finally {
    cancel();
  }
}
