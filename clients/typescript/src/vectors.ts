/**
 * The version vector that a client has last been sent. No I/O.
 *
 * A vector has an entry for every replica, and changes only with each tide. So a read names the one
 * that the client has, as with `If-None-Match`, and the answer leaves it out if it is the same.
 */

import { Version } from "./model.js";

/** The vector of one tide. */
export interface Vector {
  readonly id: string;
  readonly next_log: number;
  readonly logs: Record<number, number>;
}

/** A version, as an answer has it. */
export interface SentVersion extends Partial<Vector> {
  readonly tide: number;
  /** The segments that are shown on top of the tide. */
  readonly plus?: Record<number, number>;
}

export const NO_VECTOR: Vector = { id: "0", next_log: 0, logs: {} };

/** The version that was `sent` to a request which named `known`, and the vector of its tide. */
export function complete(sent: SentVersion, known: Vector): [Version, Vector] {
  const { tide, id = NO_VECTOR.id, next_log = 0, logs, plus } = sent;
  if (!logs && sent.id !== known.id) throw new Error("it names a vector that the request did not");
  const vector = logs ? { id, next_log, logs } : known;
  return [new Version(tide, vector.next_log, { ...vector.logs, ...plus }), vector];
}
