/**
 * A session's token, kept up to date by calls and watches that may run at the same time. No I/O.
 *
 * An answer's token covers the token that its request was sent with, but not those of the answers
 * that came meanwhile. So the session keeps all that no other covers, joined with dots.
 */

import type { Version } from "./model.js";

/** Room for a token from each of 300 replicas, joined, and well below a replica's limit on headers. */
const MAX_TOKEN_LENGTH = 16 * 1024;
/** A token starts with the ids of the database and of a gatherer's term, and ends with a checksum. */
const ID_BYTES = 16;
const CHECKSUM_BYTES = 4;

/** What a token names: a tide, and one newer segment unless `log` is 0. */
interface Position {
  readonly token: string;
  readonly tide: number;
  readonly log: number;
  readonly seq: number;
}

/** All that a sequence of calls has seen. */
export class Session {
  constructor(public token: string | undefined) {
    if (token !== undefined) checkToken("session token", token);
  }

  /** Notes the token of an answer, whose request had the token `sent`. */
  advance(sent: string | undefined, received: string): void {
    if (this.token === undefined || this.token === sent) {
      this.token = received;
      return;
    }
    const others = this.token.split(".").filter((token) => !sent?.split(".").includes(token));
    this.token = covering([...others, received]).join(".");
  }
}

/** Whether a read at `version` reflects all that `token` names. */
export function isCovered(token: string | undefined, version: Version): boolean {
  const positions = (token?.split(".") ?? []).flatMap((part) => decode(part) ?? []);
  return positions.every((at) => at.tide <= version.tide && (at.log === 0 || version.includes(at)));
}

/** The token with the latest tide, the one with each log's latest segment, and any unknown ones. */
function covering(tokens: string[]): string[] {
  const positions = tokens.flatMap((token) => decode(token) ?? []);
  const kept = new Map<number, string>();
  for (const { log, token } of positions.sort((a, b) => a.seq - b.seq || a.tide - b.tide)) {
    kept.set(log, token);
  }
  for (const { token } of positions.sort((a, b) => a.tide - b.tide)) kept.set(0, token);
  const unknown = tokens.filter((token) => !positions.some((at) => at.token === token));
  return [...new Set([...kept.values(), ...unknown])].sort();
}

/** Reads a token as `crates/replica/src/session.rs` writes it. */
function decode(token: string): Position | undefined {
  let bytes: string;
  try {
    bytes = atob(token.replaceAll("-", "+").replaceAll("_", "/"));
  } catch {
    return undefined;
  }
  const [tide, hasSegment, log, seq] = varints(bytes.slice(ID_BYTES, -CHECKSUM_BYTES));
  if (tide !== undefined && hasSegment === 0) return { token, tide, log: 0, seq: 0 };
  if (tide === undefined || hasSegment !== 1 || !log || seq === undefined) return undefined;
  return { token, tide, log, seq };
}

function varints(bytes: string): number[] {
  const numbers = [];
  let [number, weight] = [0, 1];
  for (const character of bytes) {
    const byte = character.charCodeAt(0);
    [number, weight] = [number + (byte & 0x7f) * weight, weight * 0x80];
    if (byte < 0x80) {
      numbers.push(number);
      [number, weight] = [0, 1];
    }
  }
  return numbers;
}

/** A header that is malformed or too long breaks the connection, as a failed replica would. */
export function checkToken(what: string, token: string): void {
  if (token.length > MAX_TOKEN_LENGTH) throw new TypeError(`this is too long to be a ${what}`);
  if (!/^[ -~]+$/.test(token) || token !== token.trim()) {
    throw new TypeError(`a ${what} must be printable ASCII, with no space around it`);
  }
}
