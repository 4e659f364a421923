/** What the client needs of HTTP, and the transport that uses `fetch`. */

export interface HttpRequest {
  readonly url: string;
  /** Each character of a value stands for one byte. */
  readonly headers: Record<string, string>;
  /** Makes the request a POST. */
  readonly body: string | undefined;
  readonly connectTimeoutMs: number;
  /** Ends the request, and the reading of its answer. */
  readonly signal: AbortSignal;
}

export interface HttpResponse {
  readonly status: number;
  readonly retryAfter: string | undefined;
  /** Whether it names this very connection, which shows that nothing repeated the request. */
  readonly isDirect: boolean;
  /** Whether a replica would name this very connection as `id`. */
  cameOn(id: string): boolean;
  /** The whole body. */
  text(): Promise<string>;
  /** The next piece of the body, or `undefined` at its end. */
  read(): Promise<string | undefined>;
}

export interface Transport {
  /** Whether the transport itself may send a request twice, so that no answer is direct. */
  readonly mayRepeat: boolean;
  /** Follows no redirect. Throws {@link NotSent} if it knows that no connection was made. */
  send(request: HttpRequest): Promise<HttpResponse>;
  close(): void;
}

/** No connection was made, so the request has not arrived and never will. */
export class NotSent extends Error {}

/** A browser does not say why a request failed, and repeats one whose connection has closed. */
export const fetchTransport: Transport = {
  mayRepeat: true,

  async send({ url, headers, body, signal }) {
    const method = body === undefined ? "GET" : "POST";
    const init = { method, headers, body, signal, redirect: "error", cache: "no-store" } as const;
    const response = await fetch(url, init);
    let reader: ReadableStreamDefaultReader<string> | undefined;
    return {
      status: response.status,
      retryAfter: response.headers.get("retry-after") ?? undefined,
      isDirect: false,
      cameOn: () => false,
      text: () => response.text(),
      async read() {
        reader ??= response.body?.pipeThrough(new TextDecoderStream()).getReader();
        return (await reader?.read())?.value;
      },
    };
  },

  close() {
    // The connections belong to the browser.
  },
};
