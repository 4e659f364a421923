/** One attempt of a call at one replica, and what its failure means. */

import type { Call } from "./calls.js";
import * as errors from "./errors.js";
import { Exchange } from "./exchange.js";
import type { Attempts, Hints } from "./keys.js";
import type { Replica } from "./replicas.js";
import { NotSent, type Transport } from "./transport.js";
import { complete, NO_VECTOR, type SentVersion } from "./vectors.js";

/** A replica answers at its deadline, with an outcome. That is worth waiting a little longer for. */
const GRACE_MS = 1000;
const CONNECT_TIMEOUT_MS = 2000;

/** The fields of an answer or a problem that concern the client and not its caller. */
export interface Envelope extends Hints {
  readonly session?: string;
  readonly stale?: boolean;
  readonly age_ms?: number;
}

interface Problem extends Envelope {
  readonly code?: unknown;
  readonly detail?: string;
  readonly outcome?: string;
  readonly shedding?: boolean;
  readonly deleted?: boolean;
  readonly no_index?: string;
  readonly index?: number;
  readonly tide?: number;
}

export interface Success<T> {
  readonly value: T;
  readonly envelope: Envelope;
  readonly replica: Replica;
}

/** Why one attempt failed. */
export class Failure {
  constructor(
    readonly reason: errors.Reason,
    /** Whether the request was refused, or never sent. */
    readonly isRefused: boolean,
    readonly problem: Problem = {},
    readonly retryAfterMs = 0,
    /** Whether a proxy or a browser may have sent the request before, with another outcome. */
    readonly mayBeRepeat = false,
    /** Whether the replica at this URL will lack the call's index for as long as it runs. */
    readonly lacksIndex = false,
  ) {}

  /** The error for a call that ends with this failure. A write has `attempts`. */
  toError(attempts: Attempts | undefined): errors.TidemarkError {
    const { reason, problem } = this;
    if (!attempts) return new errors.ReadFailed(reason);
    if (attempts.mayBeStored && !(this.isRefused && errors.FROM_RECEIPT.has(reason.code))) {
      if (reason.code === "key_expired") return new errors.KeyExpired(reason);
      return new errors.WriteUnknown(reason, attempts.key);
    }
    switch (reason.code) {
      case "condition_failed":
        return new errors.ConditionFailed(reason, problem.index ?? 0, problem.tide ?? 0);
      case "no_such_row":
        return new errors.NoSuchRow(reason);
      case "row_deleted":
        return new errors.RowDeleted(reason);
      default:
        return new errors.WriteRefused(reason);
    }
  }
}

/** What differs between the attempts of a call. */
export interface Attempt {
  readonly replica: Replica;
  readonly session: string | undefined;
  readonly key: string | undefined;
  /** The time that the replica is given. */
  readonly timeoutMs: number;
  /** The end of the whole call. */
  readonly deadline: number;
}

/** Makes the requests of one client. */
export class Sender {
  #vector = NO_VECTOR;

  constructor(
    readonly transport: Transport,
    private readonly token: string | undefined,
    /** The most time that a replica is ever given. */
    readonly timeoutMs: number,
  ) {}

  async send<T>(call: Call<T>, attempt: Attempt): Promise<Success<T> | Failure> {
    const { replica, deadline } = attempt;
    const now = performance.now();
    // The replica's answer at its own deadline must still arrive before the call's.
    const timeoutMs = Math.min(attempt.timeoutMs, 0.8 * (deadline - now));
    // A short timeout is for leaving a paused replica, so it does not cover a long body.
    const bodyDeadline = Math.min(deadline, now + this.timeoutMs + GRACE_MS);
    const isShort = timeoutMs < this.timeoutMs;
    const headDeadline = isShort
      ? now + timeoutMs + Math.min(GRACE_MS, timeoutMs / 4)
      : bodyDeadline;
    const request = {
      url: replica.url + target(call, timeoutMs),
      headers: this.#headers(call, attempt),
      body: call.body,
      connectTimeoutMs: Math.min(CONNECT_TIMEOUT_MS, timeoutMs),
    };
    const known = "pull" in call.params && !call.write ? this.#vector : undefined;
    if (known) request.headers["Tidemark-Known-Vector"] = known.id;
    let answer: Exchange | undefined;
    try {
      answer = await Exchange.begin(this.transport, request, headDeadline, call.signal);
      if (answer.isSuccess && call.isStream) {
        return { value: call.decode(answer), envelope: {}, replica };
      }
      const body = (await answer.json(bodyDeadline)) as Problem & { version: SentVersion };
      if (answer.isSuccess && known) [body.version, this.#vector] = complete(body.version, known);
      if (answer.isSuccess) return { value: call.decode(body), envelope: body, replica };
      // Only a replica's answer makes a write refused. A proxy's 502 proves nothing.
      if (typeof body.code !== "string") throw new Error("it has no code");
      const code = body.deleted ? "row_deleted" : body.code;
      const reason = { code, detail: String(body.detail), replica: replica.url };
      return new Failure(
        reason,
        body.outcome === "refused",
        body,
        answer.retryAfterMs,
        !answer.isDirect,
        body.no_index !== undefined && answer.cameOn(body.no_index),
      );
    } catch (error) {
      call.signal?.throwIfAborted();
      const why = rootCause(error);
      const isUnsent = error instanceof NotSent;
      const unanswered = answer
        ? `the answer with status ${answer.status} is unreadable`
        : "no answer came";
      const detail = `${isUnsent ? "cannot connect" : unanswered}: ${why}`;
      const code = isUnsent ? "unreachable" : "unanswered";
      return new Failure({ code, detail, replica: replica.url }, isUnsent);
    }
  }

  /** The home and the clock of `replica`, if it says before `deadline` that it is ready. */
  async askReady(
    replica: Replica,
    path: string,
    deadline: number,
  ): Promise<Hints | "degraded" | "unresponsive"> {
    const connectTimeoutMs = deadline - performance.now();
    const request = {
      url: `${replica.url}${path}`,
      headers: {},
      body: undefined,
      connectTimeoutMs,
    };
    const begun = Exchange.begin(this.transport, request, deadline, undefined);
    const answer = await begun.catch(() => undefined);
    const hints = (await answer?.json(deadline).catch(() => null)) as Hints | null | undefined;
    if (!answer) return "unresponsive";
    return answer.isSuccess ? { ...hints } : "degraded";
  }

  #headers(call: Call<unknown>, { session, key }: Attempt): Record<string, string> {
    const headers = { ...call.headers };
    if (call.body !== undefined) headers["Content-Type"] = "application/json";
    if (this.token !== undefined) headers.Authorization = `Bearer ${this.token}`;
    if (session !== undefined) headers["Tidemark-Session"] = session;
    if (key !== undefined) {
      // HTTP drops the spaces around a header's value, and a replica drops one pair of quotes.
      const quoted = /^[ "]| $/.test(key) ? `"${key}"` : key;
      headers["Idempotency-Key"] = String.fromCharCode(...new TextEncoder().encode(quoted));
    }
    return headers;
  }
}

function target({ path, params }: Call<unknown>, timeoutMs: number): string {
  let target = `${path}?timeout_ms=${Math.max(Math.round(timeoutMs), 1)}`;
  for (const [name, value] of Object.entries(params)) {
    if (value != null) target += `&${name}=${encodeURIComponent(value)}`;
  }
  return target;
}

/** The outer errors only say that a request failed. The innermost says why. */
function rootCause(error: unknown): string {
  if (!(error instanceof Error)) return String(error);
  return error.cause === undefined ? error.message : rootCause(error.cause);
}
