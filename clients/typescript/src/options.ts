/** The options of a client and of its calls. */

import type { Condition, Pull, RowId } from "./model.js";

export interface ClientOptions {
  /** The bearer token, for replicas that run with `--token-file`. */
  token?: string;
  /** The most time that one replica gets for one request. 5,000 by default. */
  timeoutMs?: number;
  /**
   * The most time that a call takes, with all its attempts. By default 15,000, or three times
   * `timeoutMs` if that is more. With 0, each replica gets one attempt.
   */
  retryForMs?: number;
  /**
   * End a call once every replica has failed it, unless it is a write that may have been stored. An
   * outage then costs a call milliseconds, and not `retryForMs`. It is off because a restart then
   * fails calls too. Set it where a person waits. See journal/load-balancer.md.
   */
  failFast?: boolean;
  /**
   * A few replicas of this region that all its clients send their writes to, which costs less. It is
   * off because a read just after a write then waits for a tide. Set it in a large fleet. See
   * journal/few-writers.md.
   */
  writers?: readonly string[];
}

export interface CallOptions {
  /** Ends the call with the signal's reason. A write's outcome is then unknown. */
  signal?: AbortSignal;
}

export interface WriteOptions extends CallOptions {
  /**
   * Throw `ConditionFailed` unless these 1 to 16 conditions hold. Such writes are linearizable
   * across regions, while no unconditional write changes what they test or change. One may test and
   * change 16 rows in all.
   */
  onlyIf?: Iterable<Condition>;
  /**
   * Throw `NoSuchRow` unless every row that the write names exists, so that it can never bring a
   * deleted row back. With a list, only those rows must exist. It is off because such a write cannot
   * create a row, and a miss waits as a strong read does. See journal/keyed-writes.md.
   */
  ifExists?: boolean | Iterable<RowId>;
  /**
   * The write's key, if the client should not make one: a message's id or any other text of 1 to 255
   * bytes without control characters, or the key of a `WriteUnknown`.
   */
  idempotencyKey?: string | null;
  /** With `strong`, the write first sees every write that was saved anywhere before. */
  pull?: Pull;
}

export interface ReadOptions extends CallOptions {
  pull?: Pull;
}

export interface Paging extends ReadOptions {
  /** The `next` of the page before. */
  after?: string | null;
  /** The most that one page has. */
  limit?: number;
}

export interface PageOptions extends Paging {
  /** Only rows whose keys start with this. */
  prefix?: string;
  /** Only rows whose keys sort before this. In reverse, it is the `next` of the page before. */
  before?: string | null;
  /** Begin with the last row. */
  reverse?: boolean;
}

/** Which rows of an index a query reads or counts. */
export interface Selection extends ReadOptions {
  /** The values of the index's leading fields. */
  equals?: readonly unknown[];
  /** The lowest value of the next field. */
  from?: unknown;
  /** The next field must be below this. */
  to?: unknown;
  /** Only rows whose keys start with this. */
  prefix?: string;
}

export interface QueryPageOptions extends Selection, Paging {
  /** Begin with the last row or group. */
  reverse?: boolean;
}

export interface SumOptions extends Selection {
  /** The fields of the index to add up. */
  fields: readonly string[];
}

export interface GroupOptions extends QueryPageOptions {
  /** The fields of the index to add up in each group. Without any, groups are only counted. */
  sum?: readonly string[];
}

/** For a call that reads every page. */
export interface AllPages {
  /** 500 by default. */
  pageSize?: number;
  /** Is given each row of more than 64 MiB. Without this, such a row throws `RowTooLarge`. */
  onTooLarge?: (row: RowId) => void;
}

export type ScanOptions = Omit<PageOptions, "limit"> & AllPages;
export type QueryOptions = Omit<QueryPageOptions, "limit"> & AllPages;

export interface WatchOptions extends CallOptions {
  /** Only rows whose keys start with this. */
  prefix?: string;
  /** Go on from where an earlier watch had got to, and not from now. */
  bookmark?: string;
  /** With `false`, each change is a `KeyChange`, for which the replica reads no row. */
  rows?: boolean;
  /** `[i, n]` gives only the keys in share `i` of `n` disjoint ones, for `i` from 0. */
  shard?: readonly [number, number];
}
