/** Failover and retries: which replica to ask, and whether to ask again. */

import { Lane, Permit } from "./admission.js";
import { type Attempt, Failure, Sender, type Success } from "./attempt.js";
import { RetryBudget } from "./budget.js";
import type { Call } from "./calls.js";
import { PERMANENT, ReadFailed } from "./errors.js";
import { Attempts, Keys } from "./keys.js";
import type { ClientOptions } from "./options.js";
import { type Health, inOrderOfUse, type Replica, Replicas } from "./replicas.js";
import { checkToken, type Session } from "./session.js";
import { sleep, waitFor } from "./timers.js";
import type { Transport } from "./transport.js";
import { CallWindow } from "./window.js";

const DEFAULT_TIMEOUT_MS = 5000;
/** Longer than a replica takes to recover. */
const DEFAULT_RETRY_FOR_MS = 15_000;
const READY_CHECK_TIMEOUT_MS = 1000;
/** How often a silent replica is asked again, while answers are stale. */
const RECOVERY_POLL_MS = 250;
/** A replica that returns can give fresh answers before it takes writes. */
const READY_FOR_READS = "/readyz?for=reads";
/** With less time, an attempt would probably time out, and so make a refused write unknown. */
const MIN_RETRY_TIME_MS = 1000;
/** Timers fire late, so a call's deadline is this much before the end of `retryForMs`. */
const TIMER_SLACK_MS = 50;
const MIN_PAUSE_MS = 50;
const MAX_PAUSE_MS = 1000;
/**
 * A call leaves an unresponsive replica out for this many times as long as it waited for it. So a
 * replica that is down is in every round, and one that is paused takes little of the call's time.
 */
const REST_FACTOR = 3;

const REPLICA_FAULTS: Partial<Record<string, Health>> = {
  unreachable: "unresponsive",
  unanswered: "unresponsive",
  not_ready: "degraded",
  bucket_unreachable: "degraded",
};

/** What all the attempts of one call share. */
interface Sending<T> {
  readonly call: Call<T>;
  readonly session: Session;
  /** The session's token when the call began. */
  readonly sent: string | undefined;
  readonly deadline: number;
  readonly permit: Permit;
}

/** What all the sessions of one client share. */
export class Fleet {
  readonly replicas: Replicas;
  readonly retryForMs: number;
  readonly #sender: Sender;
  readonly #failFast: boolean;
  /** Writes then fail over and keep their keys by the usual rules, among replicas of their own. */
  readonly #forWrites: Fleet | undefined;
  readonly #keys = new Keys();
  readonly #budget = new RetryBudget();
  readonly #windows = { reads: new CallWindow(), writes: new CallWindow() };
  // A write in Sydney takes a third of a second, and a warm read a millisecond.
  readonly #lanes = { reads: new Lane(256), slow: new Lane(1024), resends: new Lane(1024) };
  #clockSearch: Promise<void> | undefined;
  #isClosed = false;

  constructor(urls: readonly string[], options: ClientOptions, transport: Transport) {
    const { token, timeoutMs = DEFAULT_TIMEOUT_MS, failFast = false } = options;
    const { retryForMs = Math.max(DEFAULT_RETRY_FOR_MS, 3 * timeoutMs) } = options;
    if (token !== undefined) checkToken("bearer token", token);
    if (!(timeoutMs > 0 && retryForMs >= 0)) {
      throw new RangeError("`timeoutMs` must be above 0, and `retryForMs` 0 or more");
    }
    this.replicas = new Replicas(urls);
    this.retryForMs = retryForMs;
    this.#sender = new Sender(transport, token, timeoutMs);
    this.#failFast = failFast;
    const { writers = [], ...others } = options;
    if (writers.length > 0)
      this.#forWrites = new Fleet(inOrderOfUse(writers, urls), others, transport);
  }

  close(): void {
    this.#isClosed = true;
    this.#forWrites?.close();
    this.#sender.transport.close();
  }

  /**
   * Goes round the replicas until one answers, or another try would be useless. It starts with
   * `order`, or else at the nearest one that works.
   */
  async send<T>(call: Call<T>, session: Session, order?: Replica[]): Promise<Success<T>> {
    if (call.write && this.#forWrites) return this.#forWrites.send(call, session);
    if (this.#isClosed) throw new Error("this client is closed");
    const limit = this.retryForMs - Math.min(TIMER_SLACK_MS, this.retryForMs / 10);
    const deadline = (call.began ?? performance.now()) + (limit || Infinity);
    const sending = { call, session, sent: session.token, deadline, permit: new Permit() };
    const host = call.index === undefined ? undefined : this.replicas.hostOf(call.index);
    try {
      let answer = await this.#retry(sending, host ? this.replicas.orderFrom(host) : order);
      if (call.params.pull === "recent") answer = await this.#freshest(sending, answer);
      if (call.index !== undefined) this.replicas.noteHost(call.index, answer.replica);
      const received = answer.envelope.session;
      if (received !== undefined) session.advance(sending.sent, received);
      return answer;
    } finally {
      sending.permit.release();
    }
  }

  /** While the `best` answer is stale, asks the replicas that may have a fresher one. */
  async #freshest<T>(sending: Sending<T>, best: Success<T>): Promise<Success<T>> {
    const asked = new Set([best.replica]);
    while (best.envelope.stale && this.#spareMs(sending.deadline) > 0) {
      const first = this.replicas.takeAlternative(asked);
      if (!first) break;
      const order = this.replicas.orderFrom(first);
      let other;
      try {
        other = await this.#retry(sending, order);
      } catch (error) {
        // No other replica answers, and a stale answer is better than none.
        if (error instanceof ReadFailed) break;
        throw error;
      }
      // For a query, the replicas in between have just failed to answer.
      const passed = sending.call.index === undefined ? 1 : order.indexOf(other.replica);
      for (const replica of [...order.slice(0, passed), other.replica]) asked.add(replica);
      const { stale, age_ms: ageMs = 0 } = other.envelope;
      if (!stale || ageMs < (best.envelope.age_ms ?? 0)) best = other;
    }
    if (best.envelope.stale) for (const it of this.replicas.all) void this.#awaitRecovery(it);
    return best;
  }

  /** Waits in the background for a silent replica, which a stale read has left out. */
  async #awaitRecovery(replica: Replica): Promise<void> {
    const until = replica.takeWait() ?? 0;
    while (!this.#isClosed && performance.now() < until) {
      const leftMs = until - performance.now();
      if ((await this.#askReady(replica, leftMs, Infinity, READY_FOR_READS)) === "working") {
        replica.setHealth("working");
        return;
      }
      await sleep(RECOVERY_POLL_MS, undefined);
    }
  }

  async #retry<T>(sending: Sending<T>, order: Replica[] | undefined): Promise<Success<T>> {
    const { call, deadline, permit } = sending;
    const { mayRepeat } = this.#sender.transport;
    const attempts = call.write && new Attempts(this.#keys, call.write.key, mayRepeat);
    if (!this.#windowOf(call).take()) {
      const detail = "the replicas are shedding load, so this call was never sent";
      const reason = { code: "overloaded", detail, replica: "the client" } as const;
      const held = new Failure(reason, true, {}, MAX_PAUSE_MS);
      const mayWait = this.retryForMs > 0 && !this.#failFast;
      if (!mayWait || !(await this.#pause(sending, 0, held))) throw held.toError(attempts);
    }
    const lane = call.isSlow || call.write ? this.#lanes.slow : this.#lanes.reads;
    if (!(await permit.move(lane, this.#spareMs(deadline), call.signal))) {
      const detail =
        "the call waited for others in flight until its time was up, and was never sent";
      throw new Failure({ code: "overloaded", detail, replica: "the client" }, true).toError(
        attempts,
      );
    }
    this.#probeNearerReplica();
    order ??= this.replicas.order();
    let isInDoubt = false;
    const restEnds = new Map<Replica, number>();
    const withoutIndex = new Set<Replica>();
    for (let round = 0; ; round++) {
      let [failure, isMisdated] = [undefined as Failure | undefined, false];
      for (let at = 0; at < order.length; at++) {
        if (attempts && !attempts.mayBeStored && !this.#keys.hasClock) {
          if (await this.#awaitClock(sending)) [order, at] = [this.replicas.order(), 0];
        }
        const replica = order[at];
        if (!replica) break;
        const began = performance.now();
        const result = await this.#attempt(sending, replica, attempts, round);
        if (!(result instanceof Failure)) {
          this.#windowOf(call).noteSuccess();
          return result;
        }
        failure = result;
        restEnds.set(replica, performance.now() + REST_FACTOR * (performance.now() - began));
        const { code } = failure.reason;
        const hasClock = failure.problem.clock !== undefined;
        isMisdated =
          attempts?.failed(code, failure.isRefused, hasClock, failure.mayBeRepeat) ?? false;
        isInDoubt ||= attempts !== undefined && !failure.isRefused;
        const isFinal = PERMANENT.has(code) || (call.isBatch && code === "behind_session");
        if (isFinal && !isMisdated) throw failure.toError(attempts);
        if (failure.lacksIndex) withoutIndex.add(replica);
        if (withoutIndex.size === this.replicas.all.length) throw failure.toError(attempts);
        await this.#avoidIfAtFault(replica, code, deadline);
        if (attempts && round === 0 && replica === order[0]) {
          await permit.move(this.#lanes.resends, this.#spareMs(deadline), call.signal);
        }
        if (this.#isOver(deadline)) throw failure.toError(attempts);
        if (replica === order.at(-1)) this.#budget.noteFailedRound();
        else if (code === "overloaded" && !this.#budget.takeRetry()) break;
        else if (failure.problem.shedding) this.#windowOf(call).noteFailover();
      }
      if (!failure) throw new Error("a client has at least one replica");
      if (failure.problem.shedding) this.#windowOf(call).noteShedRound();
      const isLastRound = this.retryForMs === 0 || (this.#failFast && !isInDoubt && !isMisdated);
      if (isLastRound || !(await this.#pause(sending, round, failure))) {
        throw failure.toError(attempts);
      }
      this.#probeNearerReplica();
      order = this.replicas.orderWithout((it) => performance.now() < (restEnds.get(it) ?? 0));
    }
  }

  async #attempt<T>(
    { call, session, sent, deadline }: Sending<T>,
    replica: Replica,
    attempts: Attempts | undefined,
    round: number,
  ): Promise<Success<T> | Failure> {
    let timeoutMs = this.#sender.timeoutMs;
    if (!call.isSlow && this.replicas.all.length > 1 && this.retryForMs > 0) {
      timeoutMs = Math.min(timeoutMs, replica.shortTimeoutMs * 2 ** round);
    }
    if (attempts && !attempts.mayBeStored && !this.#keys.hasClock) {
      const empty = { replica, session: undefined, key: undefined, timeoutMs, deadline };
      const obstacle = await this.#sendEmptyWrite(call, empty);
      if (obstacle) return obstacle;
    }
    const key = attempts?.keyFor(call.write?.isConditional ? undefined : replica.home);
    const began = performance.now();
    const result = await this.#sender.send(call, {
      replica,
      session: sent,
      key,
      timeoutMs,
      deadline,
    });
    if (result instanceof Failure) {
      this.#keys.learn(replica.home, result.problem, began);
      // An error such as `no_such_row` shows data, as an answer does.
      if (result.problem.session !== undefined) session.advance(sent, result.problem.session);
      return result;
    }
    this.#budget.noteSuccess();
    if (attempts) this.#keys.learn(replica.home, result.envelope, began);
    if (!call.isSlow) replica.noteLatency(performance.now() - began);
    if (result.envelope.session !== undefined && !call.isBatch) {
      replica.setHealth(result.envelope.stale ? "degraded" : "working");
    }
    return result;
  }

  /**
   * Asks for the clock on the path of the write, since `/readyz` has not told it. Returns a
   * failure if the write must not follow, since its key could not be replaced.
   */
  async #sendEmptyWrite(call: Call<unknown>, attempt: Attempt): Promise<Failure | undefined> {
    const began = performance.now();
    const result = await this.#sender.send({ ...call, body: "" }, attempt);
    if (!(result instanceof Failure)) return undefined;
    const { reason, problem, retryAfterMs, mayBeRepeat } = result;
    this.#keys.learn(attempt.replica.home, problem, began);
    const isDirect = problem.code !== undefined && !mayBeRepeat;
    if (isDirect || PERMANENT.has(reason.code)) return undefined;
    return new Failure(reason, true, problem, retryAfterMs);
  }

  /** Waits after a failed `round` until the budget allows another. Says whether one may begin. */
  async #pause({ call, deadline }: Sending<unknown>, round: number, failure: Failure) {
    for (let pauses = round; ; pauses++) {
      // Jitter, so that the clients of a failed replica do not all return together.
      const backoffMs = Math.min(MIN_PAUSE_MS * 2 ** pauses, MAX_PAUSE_MS);
      const pauseMs = Math.max(backoffMs, 2 * failure.retryAfterMs) * (1 - Math.random() / 2);
      await sleep(Math.min(pauseMs, this.#spareMs(deadline)), call.signal);
      call.signal?.throwIfAborted();
      const isAllowed = !this.#isClosed && this.#budget.takeRetry();
      if (isAllowed && this.#windowOf(call).take()) return true;
      if (this.#isOver(deadline)) return false;
    }
  }

  #windowOf<T>(call: Call<T>): CallWindow {
    return call.write ? this.#windows.writes : this.#windows.reads;
  }

  #isOver(deadline: number): boolean {
    // A timer may fire a millisecond early.
    return this.#isClosed || this.#spareMs(deadline) <= 1;
  }

  /** How long until it is too late to start another attempt. */
  #spareMs(deadline: number): number {
    return deadline - performance.now() - Math.min(MIN_RETRY_TIME_MS, this.retryForMs / 4);
  }

  /**
   * Makes every session avoid `replica`, if the failure with `code` is its fault. One request can
   * cause some failures by itself, for example with a forged session token. Those count only if the
   * replica also says that it is not ready.
   */
  async #avoidIfAtFault(replica: Replica, code: string, deadline: number): Promise<void> {
    const health = REPLICA_FAULTS[code];
    if (health) {
      replica.setHealth(health);
    } else if (code !== "overloaded" && code !== "contended" && this.replicas.all.length > 1) {
      const found = await this.#askReady(replica, READY_CHECK_TIMEOUT_MS, deadline);
      if (found !== "working") replica.setHealth("degraded");
    }
  }

  /** Asks in the background whether an avoided replica is ready again. */
  #probeNearerReplica(): void {
    const replica = this.replicas.takeProbe();
    if (!replica) return;
    void this.#askReady(replica, READY_CHECK_TIMEOUT_MS, Infinity).then((health) => {
      if (health === "working") replica.setHealth(health);
    });
  }

  /** Joins or begins a search for the clock. Says whether it was found. */
  async #awaitClock({ call, deadline }: Sending<unknown>): Promise<boolean> {
    this.#clockSearch ??= this.#findClock(deadline).finally(() => {
      this.#clockSearch = undefined;
    });
    await waitFor(this.#clockSearch, this.#spareMs(deadline), call.signal);
    return this.#keys.hasClock;
  }

  /**
   * Asks the replicas in turn for the clock and their home, until one tells them. Behind a proxy a
   * key can never be replaced, so this machine's clock dates one only as a last resort. The attempt
   * keeps the time that it needs.
   */
  async #findClock(deadline: number): Promise<void> {
    const end = performance.now() + this.#spareMs(deadline);
    for (const replica of this.replicas.order()) {
      if (this.#keys.hasClock || this.#isOver(deadline)) return;
      const shortMs = this.replicas.all.length > 1 ? replica.shortTimeoutMs : Infinity;
      const sent = performance.now();
      const timeoutMs = Math.min(this.#sender.timeoutMs / 2, shortMs, (end - sent) / 2);
      const health = await this.#askReady(replica, timeoutMs, end);
      // One that fails at once costs the write no time, and may yet take it.
      const wasSilent = health === "unresponsive" && performance.now() - sent >= timeoutMs / 2;
      if (wasSilent || health === "working") replica.setHealth(health);
    }
  }

  /** Asks a replica whether it is ready. If so, it also tells its home and clock. */
  async #askReady(
    replica: Replica,
    timeoutMs: number,
    deadline: number,
    path = "/readyz",
  ): Promise<Health> {
    const now = performance.now();
    const end = now + Math.min(timeoutMs, (deadline - now) / 2);
    const hints = await this.#sender.askReady(replica, path, end);
    if (typeof hints === "string") return hints;
    this.#keys.learn(replica.home, hints, now);
    return "working";
  }
}
