/**
 * Sends the concurrent `get`s of a client's sessions as one read, with no timer.
 *
 * A batch has the calls that begin before the program next waits, so it delays none. It asks only for
 * cached rows, since one cold row would delay all the others. Whatever the batch cannot settle, each
 * call then does by itself.
 */

import * as calls from "./calls.js";
import { ReadFailed } from "./errors.js";
import type { Fleet } from "./fleet.js";
import type { Answer, Row, RowId } from "./model.js";
import type { ReadOptions } from "./options.js";
import { Session } from "./session.js";

/** More would save the replica little. */
const MAX_ROWS = 128;
/** A batch takes no more calls once its tokens have this many bytes, nor any call with more. */
const MAX_TOKENS_SIZE = 3 << 10;

type Found = Answer<(Row | null | undefined)[]> & { readonly received: string };

class Batch {
  readonly rows: RowId[] = [];
  /** Every token is sent, even one that another covers, so that the replica checks each. */
  readonly #tokens = new Set<string>();
  #tokensSize = 0;
  #isSent = false;
  readonly found: Promise<Found | undefined>;

  constructor(fleet: Fleet) {
    this.found = Promise.resolve().then(() => this.#send(fleet));
  }

  get hasRoom(): boolean {
    return !this.#isSent && this.rows.length < MAX_ROWS && this.#tokensSize < MAX_TOKENS_SIZE;
  }

  /** Gives the row's index. */
  add(row: RowId, token: string | undefined): number {
    if (token !== undefined && !this.#tokens.has(token)) {
      this.#tokens.add(token);
      this.#tokensSize += token.length + 1;
    }
    return this.rows.push(row) - 1;
  }

  async #send(fleet: Fleet): Promise<Found | undefined> {
    this.#isSent = true;
    if (this.rows.length === 1) return undefined;
    const session = new Session([...this.#tokens].join(".") || undefined);
    try {
      const { value } = await fleet.send(calls.batch(this.rows), session);
      return { ...value, received: session.token ?? "" };
    } catch (error) {
      // Such a failure has used up the time for retries. Of another, one call may be the cause.
      const isShared = error instanceof ReadFailed && error.isTransient;
      if (isShared && error.code !== "behind_session") throw error;
      return undefined;
    }
  }
}

/** Shared by the sessions of one client. */
export class Batches {
  #open: Batch | undefined;

  constructor(private readonly fleet: Fleet) {}

  /** Reads `row` in a batch. `undefined` means that the call must send a request of its own. */
  async get(
    row: RowId,
    options: ReadOptions,
    session: Session,
  ): Promise<Answer<Row | null> | undefined> {
    const [sent, { pull = "recent", signal }] = [session.token, options];
    // One call's signal must not end the others.
    if (pull === "strong" || signal || (sent?.length ?? 0) > MAX_TOKENS_SIZE) return undefined;
    if (!this.#open?.hasRoom) this.#open = new Batch(this.fleet);
    const index = this.#open.add(row, sent);
    const found = await this.#open.found;
    const value = found?.value[index];
    if (!found || value === undefined || (found.stale && pull === "recent")) return undefined;
    session.advance(sent, found.received);
    return { value, version: found.version, stale: found.stale, ageMs: found.ageMs };
  }
}
