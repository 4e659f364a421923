/** Failures, sorted by what the caller does next. */

import type { RowId } from "./model.js";

/** A receipt gives these answers. As refusals, they hold for every attempt at the write. */
export const FROM_RECEIPT = new Set([
  "no_such_row",
  "condition_failed",
  "row_deleted",
  "key_reused",
]);
export const PERMANENT = new Set([
  ...["invalid", "too_large", "unauthenticated", "forbidden", "key_expired", "key_in_doubt"],
  ...FROM_RECEIPT,
]);

/** Why one attempt failed, and where. */
export interface Reason {
  readonly code: string;
  readonly detail: string;
  readonly replica: string;
}

/** A call failed. After several attempts, this is why the last one did. */
export class TidemarkError extends Error {
  override name = "TidemarkError";
  /**
   * The replica's code, such as `"forbidden"`, or one of the client's own: `"unreachable"` if no
   * connection was made, and `"unanswered"` if no answer of Tidemark's came back.
   */
  readonly code: string;
  readonly detail: string;
  readonly replica: string;

  constructor({ code, detail, replica }: Reason, meaning: string) {
    super(`${meaning}: ${detail} (${code}, ${replica})`);
    this.code = code;
    this.detail = detail;
    this.replica = replica;
  }

  /** Whether another replica, or a later moment, could do better. */
  get isTransient(): boolean {
    return !PERMANENT.has(this.code);
  }
}

/** No replica answered a read or took a watch. Trying again is always safe. */
export class ReadFailed extends TidemarkError {
  override name = "ReadFailed";

  constructor(reason: Reason) {
    super(reason, "the read failed");
  }
}

/** A scan met a row of more than 64 MiB. Read it with `fields`, and scan on after its key. */
export class RowTooLarge extends TidemarkError {
  override name = "RowTooLarge";

  constructor(readonly row: RowId) {
    const detail = `the row ${JSON.stringify(row.key)} must be read in pages`;
    super({ code: "too_large", detail, replica: "the client" }, "the scan stopped");
  }
}

/** No attempt at the write has taken effect or ever will. */
export class WriteRefused extends TidemarkError {
  override name = "WriteRefused";

  constructor(reason: Reason) {
    super(reason, "the write was refused and will never appear");
  }
}

/** A write with `ifExists` named a row that does not exist. */
export class NoSuchRow extends WriteRefused {
  override name = "NoSuchRow";
}

/** The condition `onlyIf[index]` was false in `tide`. The session's next read shows why. */
export class ConditionFailed extends WriteRefused {
  override name = "ConditionFailed";

  constructor(
    reason: Reason,
    readonly index: number,
    readonly tide: number,
  ) {
    super(reason);
  }
}

/** A row was deleted after the write was first sent. A new write would start a new row. */
export class RowDeleted extends WriteRefused {
  override name = "RowDeleted";
}

/**
 * The write may appear, once, and no replica said whether it has. Sending the same write again with
 * `idempotencyKey` is safe, and can help if `isTransient`.
 */
export class WriteUnknown extends TidemarkError {
  override name = "WriteUnknown";

  constructor(
    reason: Reason,
    readonly idempotencyKey: string,
  ) {
    super(reason, "the write's outcome is unknown, and it may still appear, once");
  }
}

/**
 * Do not send the write again: its dated key is older than the database remembers. An earlier
 * attempt may have been saved, and only the rows can tell.
 */
export class KeyExpired extends TidemarkError {
  override name = "KeyExpired";

  constructor(reason: Reason) {
    super(reason, "do not send this write again; read its rows to learn whether it was saved");
  }
}
