/** The entry for Node.js. It differs from `index.ts` only in how the client connects. */

import { Client as FetchClient, DEFAULT_REPLICA } from "./client.js";
import { NodeTransport } from "./node-transport.js";
import type { ClientOptions as FetchClientOptions } from "./options.js";

export * from "./index.js";

export interface ClientOptions extends FetchClientOptions {
  /** Certificates, as PEM, to trust in place of the system's. */
  tlsCa?: string | Uint8Array;
}

/** One session with a database, on whichever of its replicas answers. */
export class Client extends FetchClient {
  /** Takes the replicas' URLs, nearest first. Sends nothing yet. */
  constructor(
    replicas: string | readonly string[] | FetchClient = DEFAULT_REPLICA,
    options: ClientOptions = {},
  ) {
    const isSession = replicas instanceof FetchClient;
    super(replicas, options, isSession ? undefined : new NodeTransport(options.tlsCa));
  }
}
