/**
 * Tidemark from TypeScript. This is the entry for browsers, and `node.ts` is the one for Node.js.
 *
 * A client is one session: it reads its own writes and never goes back in time, on whichever replica
 * answers. Every write has an idempotency key and is sent again until it has an answer, so it takes
 * effect once.
 *
 * `calls` builds the requests. `fleet` picks the replica and says whether to try again, with the help
 * of `replicas`, `keys`, `budget` and `admission`. `attempt` and `exchange` make one request through
 * a transport. `batches` combines reads, `session` keeps the token, and `watch` keeps a stream's place.
 */

export { Client } from "./client.js";
export {
  ConditionFailed,
  KeyExpired,
  NoSuchRow,
  ReadFailed,
  RowDeleted,
  RowTooLarge,
  TidemarkError,
  WriteRefused,
  WriteUnknown,
} from "./errors.js";
export * from "./json.js";
export type { LiveQuery } from "./live-query.js";
export * from "./model.js";
export type * from "./options.js";
export type { Rows } from "./rows.js";
export type { Watch } from "./watch.js";
