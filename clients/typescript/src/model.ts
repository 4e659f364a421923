/** Rows, the operations that change them, the conditions that test them, and what reads return. */

import { type ExactNumber, HasBigints, type Json } from "./json.js";

/**
 * How current a read must be. Each is at least as current as the session.
 *
 * - `recent`: pulled from the bucket within a second, or else marked stale.
 * - `strong`: with every write that was saved anywhere before the read began, or else an error.
 * - `none`: whatever the replica has.
 */
export type Pull = "recent" | "strong" | "none";

/** One change to one row. {@link RowId} makes them, and they do nothing until they are written. */
export interface Op {
  readonly op: "set" | "unset" | "incr" | "unset_counter" | "add" | "remove" | "delete" | "expire";
  readonly table: string;
  readonly key: string;
}

/** One test of one row, for a write's `onlyIf`. {@link RowId} makes them. */
export type Condition = { readonly table: string; readonly key: string } & ConditionTest;

type ConditionTest =
  | { exists: boolean }
  | { register: string; exists: boolean }
  | { register: string; equals: unknown }
  | { register: string; at_least: number | bigint | ExactNumber }
  | { register: string; at_most: number | bigint | ExactNumber }
  | { counter: string; at_least: number | bigint }
  | { counter: string; at_most: number | bigint }
  | { set: string; member: string; exists: boolean }
  | { unchanged_since: Since }
  | { not_deleted_since: Since };

/** How a condition names an earlier read. */
type Since = number | Pick<Version, "tide" | "logs">;

function since(read: Since): Since {
  return typeof read === "object" ? { tide: read.tide, logs: read.logs } : read;
}

/** Names a row, and makes the operations that change it and the conditions that test it. */
export class RowId {
  constructor(
    readonly table: string,
    readonly key: string,
  ) {}

  /**
   * Gives a register any JSON value. Of two concurrent values, the later one wins. With a `rank`, a
   * signed 64-bit integer, the highest wins instead, in any order of arrival.
   */
  set(field: string, value: unknown, options: { rank?: number | bigint | undefined } = {}): Op {
    // A rank in place of the options would be dropped.
    if (typeof options !== "object") throw new TypeError("give a rank as `{ rank }`");
    if (options.rank === undefined) return this.#op("set", { field, value });
    return this.#op("set", { field, value, rank: exact(options.rank, "rank") });
  }

  /** Takes a register's value away. */
  unset(field: string): Op {
    return this.#op("unset", { field });
  }

  /** Adds to a counter. `by` may be negative. */
  incr(field: string, by: number | bigint = 1): Op {
    return this.#op("incr", { field, by: exact(by) });
  }

  /** Removes a counter. Only a write with `onlyIf` can. A concurrent increment stays. */
  unsetCounter(field: string): Op {
    return this.#op("unset_counter", { field });
  }

  /** Puts a member in a set. It wins over a concurrent remove. */
  add(field: string, member: string): Op {
    return this.#op("add", { field, member });
  }

  /** Takes a member out of a set. */
  remove(field: string, member: string): Op {
    return this.#op("remove", { field, member });
  }

  /** Deletes the row. It wins over every concurrent change. */
  delete(): Op {
    return this.#op("delete", {});
  }

  /**
   * Has the row deleted some time after that many seconds have passed since this write. It sets the
   * register `_expires`. Another `expire` replaces the time, and `unset` cancels it.
   */
  expire(afterSeconds: number): Op {
    return this.#op("expire", { after_s: Math.ceil(afterSeconds) + 0 });
  }

  /** The row exists. */
  exists(): Condition {
    return this.#test({ exists: true });
  }

  /** The row does not exist. */
  isMissing(): Condition {
    return this.#test({ exists: false });
  }

  /** A register has a value, which may be `null`. */
  isSet(field: string): Condition {
    return this.#test({ register: field, exists: true });
  }

  /** A register has no value. */
  isUnset(field: string): Condition {
    return this.#test({ register: field, exists: false });
  }

  /** A register has this value. */
  equals(field: string, value: unknown): Condition {
    return this.#test({ register: field, equals: value });
  }

  /** A register is a number, and is `bound` or more. */
  registerAtLeast(field: string, bound: number | bigint | ExactNumber): Condition {
    return this.#test({ register: field, at_least: bound });
  }

  /** A register is a number, and is `bound` or less. */
  registerAtMost(field: string, bound: number | bigint | ExactNumber): Condition {
    return this.#test({ register: field, at_most: bound });
  }

  /** A counter is `bound` or more. An absent one is 0, unless a register has its name. */
  atLeast(field: string, bound: number | bigint): Condition {
    return this.#test({ counter: field, at_least: exact(bound) });
  }

  /** A counter is `bound` or less. An absent one is 0, unless a register has its name. */
  atMost(field: string, bound: number | bigint): Condition {
    return this.#test({ counter: field, at_most: exact(bound) });
  }

  /** A set has this member. */
  contains(field: string, member: string): Condition {
    return this.#test({ set: field, member, exists: true });
  }

  /** A set does not have this member. */
  lacks(field: string, member: string): Condition {
    return this.#test({ set: field, member, exists: false });
  }

  /**
   * Nothing has been written to the row since the read with this `version`. A tide's number will do
   * if that read was strong.
   */
  unchangedSince(read: Since): Condition {
    return this.#test({ unchanged_since: since(read) });
  }

  /** The row has not been deleted since that read, whether or not it exists again. */
  notDeletedSince(read: Since): Condition {
    return this.#test({ not_deleted_since: since(read) });
  }

  #op(op: Op["op"], details: object): Op {
    return { op, table: this.table, key: this.key, ...details };
  }

  #test(test: ConditionTest): Condition {
    return { table: this.table, key: this.key, ...test };
  }
}

/** A larger `number` has already been rounded. */
function exact(count: number | bigint, what = "count"): number | bigint {
  // A replica does not take -0 for an integer.
  if (typeof count === "bigint" || Number.isSafeInteger(count)) return count || 0;
  throw new RangeError(`a ${what} must be a safe integer or a bigint, and this is ${count}`);
}

/**
 * A row. Registers, counters and sets have separate names, and sets come sorted. The objects of its
 * fields have no prototype.
 */
export class Row extends HasBigints {
  /**
   * The ranks of the registers that have one. Without any, this is inherited, and so is left out of
   * the row's JSON.
   */
  declare readonly ranks: Readonly<Partial<Record<string, bigint>>>;

  static {
    Object.defineProperty(this.prototype, "ranks", {
      value: Object.freeze(Object.create(null)),
      writable: true,
    });
  }

  constructor(
    readonly table: string,
    readonly key: string,
    readonly registers: Partial<Record<string, Json>>,
    /** Always `bigint`, since a counter has up to 128 bits. */
    readonly counters: Partial<Record<string, bigint>>,
    readonly sets: Partial<Record<string, string[]>>,
    ranks?: Row["ranks"],
  ) {
    super();
    if (ranks) this.ranks = ranks;
  }

  /** The row's name, with which to change it. */
  get id(): RowId {
    return new RowId(this.table, this.key);
  }
}

/** Where in the bucket a write was saved: a replica's log or else 0, and a place in it. */
export interface Saved {
  readonly log: number;
  readonly seq: number;
  /**
   * Whether an earlier attempt with the same key had been saved. That may be one which this call
   * sent itself, and whose answer was lost.
   */
  readonly replayed: boolean;
}

/** Says exactly which writes a read reflects. */
export class Version {
  constructor(
    readonly tide: number,
    readonly nextLog: number,
    readonly logs: Readonly<Record<number, number>>,
  ) {}

  /** Whether a read at this version reflects that write. */
  includes({ log, seq }: Pick<Saved, "log" | "seq">): boolean {
    // A log that is no longer listed has ended, and is included whole.
    return log < this.nextLog && seq <= (this.logs[log] ?? seq);
  }
}

/** What a read found, and how current that is. */
export interface Answer<T> {
  readonly value: T;
  readonly version: Version;
  /** Whether the replica could not reach the bucket, and answered from what it had. */
  readonly stale: boolean;
  /** How far behind the answer may be. */
  readonly ageMs: number;
}

/** One page of a scan or a query. */
export interface Page {
  readonly rows: Row[];
  /** The following page's `after`, if there may be one. In reverse, it is its `before`. */
  readonly next: string | null;
  /** The page's other rows, which have more than 64 MiB. Read those with `fields`. */
  readonly tooLarge: RowId[];
}

/** How many rows there are, and the sums of some of their fields. */
export interface Totals {
  readonly count: number;
  /** Each is exact: a `bigint` or an `ExactNumber` where a `number` would round it. */
  readonly sums: Partial<Record<string, number | bigint | ExactNumber>>;
  /** For each of those fields, the rows in which it is no number. */
  readonly skipped: Partial<Record<string, number>>;
}

/** The totals of the rows that have `value` in a field. */
export interface Group extends Totals {
  readonly value: Json;
}

/** One page of groups. */
export interface Groups {
  readonly groups: Group[];
  /** The following page's `after`, if there is one. */
  readonly next: string | null;
}

/** One page of a row. */
export interface Fields {
  /** Has only this page's registers, counters and set members. A set may go on in the next. */
  readonly row: Row | null;
  /** The following page's `after`, if there is one. */
  readonly next: string | null;
}

/** A hash and a count of every row. Replicas that hold the same rows give the same one. */
export interface Digest {
  readonly digest: string;
  readonly rows: number;
}

interface RowEvent {
  readonly table: string;
  readonly key: string;
  readonly version: Version;
}

/** A row as it is after a change, or `null`. Quick changes may come as one, and one may come twice. */
export interface Change extends RowEvent {
  readonly type: "change";
  readonly row: Row | null;
}

/** Names a row that has changed. A watch with `rows: false` gives this in place of {@link Change}. */
export interface KeyChange extends RowEvent {
  readonly type: "key";
}

/** A changed row is over 64 MiB, or too large to fetch in time. Read it with `fields`. */
export interface TooLarge extends RowEvent {
  readonly type: "tooLarge";
}

/** Changes were missed. Read the rows again; the watch goes on. */
export interface Reset {
  readonly type: "reset";
}

export type WatchEvent = Change | KeyChange | TooLarge | Reset;
