/**
 * A watch's place in its stream of events, kept from one connection to the next.
 *
 * An event may wait in the socket while the session's calls see newer versions. Its row is then read
 * again, so that the session never goes backward.
 */

import * as calls from "./calls.js";
import { ReadFailed } from "./errors.js";
import { EventParser, type Message } from "./events.js";
import type { Exchange } from "./exchange.js";
import type { Fleet } from "./fleet.js";
import { type Change, RowId, type WatchEvent } from "./model.js";
import type { CallOptions, WatchOptions } from "./options.js";
import { betterFirst, type Replica } from "./replicas.js";
import { checkToken, isCovered, type Session } from "./session.js";
import { after, sleep } from "./timers.js";

/** Keeps a replica that accepts a watch and drops it at once from being asked in a tight loop. */
const MIN_RECONNECT_INTERVAL_MS = 250;
const MAX_ROWS_IN_READ = 1000;

interface Connection {
  readonly stream: Exchange;
  readonly parser: EventParser;
  readonly replica: Replica;
  readonly openedAt: number;
  /** The session's token that the replica has caught up with. */
  readonly sent: string | undefined;
}

/**
 * An endless iterator of events. It fails over when its replica fails, and misses nothing.
 *
 * It throws `ReadFailed` when no replica has taken it for `retryForMs`. Iterating again goes on from
 * the same place. It ends with `close`, with its signal, or when a `for await` loop is left.
 */
export class Watch implements AsyncIterableIterator<WatchEvent> {
  #bookmark: string | undefined;
  #connection: Connection | undefined;
  #messages: Message[] = [];
  #eventsSinceRead = 0;
  /** Outlives a `next` that is aborted, so that no reconnection or read is interrupted. */
  #receiving: Promise<void> | undefined;
  readonly #closed = new AbortController();

  private constructor(
    private readonly fleet: Fleet,
    private readonly session: Session,
    private readonly table: string,
    private readonly options: calls.Watched,
  ) {
    this.#bookmark = options.bookmark;
    if (this.#bookmark !== undefined) checkToken("bookmark", this.#bookmark);
    options.signal?.throwIfAborted();
    options.signal?.addEventListener("abort", this.close);
  }

  /** Use `Client.watch`. */
  static async open(fleet: Fleet, session: Session, table: string, options: calls.Watched) {
    const watch = new Watch(fleet, session, table, options);
    const startBy = performance.now() + fleet.retryForMs;
    try {
      await watch.#connect(startBy);
      // No event tells of what lies before the bookmark, so the session's reads must have it. This
      // waits until a replica has accepted the bookmark, since a bad one would fail every call.
      watch.#advanceSession(options);
      // A stream's first message has a bookmark, and no event.
      while (watch.#bookmark === undefined) {
        if (watch.#messages.length > 0) watch.#takeMessage();
        else await watch.#receive(startBy);
      }
      return watch;
    } catch (error) {
      watch.close();
      throw error;
    }
  }

  /** Where another watch can go on after the last event, or from the start of this one. */
  get bookmark(): string {
    return this.#bookmark ?? "";
  }

  /** The next event. If `signal` ends the wait, no event is lost. */
  async next({ signal }: CallOptions = {}): Promise<IteratorResult<WatchEvent, undefined>> {
    const tokenAtCall = this.session.token;
    while (!this.#closed.signal.aborted) {
      signal?.throwIfAborted();
      const value = this.#receiving ? undefined : this.#nextEvent(tokenAtCall);
      if (value) return { done: false, value };
      await this.#waitForMore(signal);
    }
    return { done: true, value: undefined };
  }

  /** Ends the watch, and any wait for its next event. */
  readonly close = (): void => {
    this.options.signal?.removeEventListener("abort", this.close);
    this.#closed.abort(this.options.signal?.reason);
    this.#connection?.stream.close();
  };

  return(): Promise<IteratorResult<WatchEvent, undefined>> {
    this.close();
    return this.next();
  }

  [Symbol.asyncIterator](): this {
    return this;
  }

  #waitForMore(signal: AbortSignal | undefined): Promise<void> {
    this.#receiving ??= (this.#messages.length > 0 ? this.#readAgain() : this.#receive()).finally(
      () => {
        this.#receiving = undefined;
      },
    );
    const received = this.#receiving;
    return new Promise((resolve, reject) => {
      const cancel = after(Infinity, [signal, this.#closed.signal], resolve);
      void received.then(resolve, reject).finally(cancel);
    });
  }

  async #receive(startBy = Infinity): Promise<void> {
    const text = await this.#connection?.stream.next().catch(() => undefined);
    if (text === undefined) await this.#connect(startBy);
    else this.#messages = [...(this.#connection?.parser.feed(text) ?? [])];
  }

  /** Finds a replica that takes the watch, from where it has got to. */
  async #connect(startBy: number): Promise<void> {
    const [last, signal] = [this.#connection, this.#closed.signal];
    if (last) {
      last.stream.close();
      await sleep(last.openedAt + MIN_RECONNECT_INTERVAL_MS - performance.now(), signal);
      signal.throwIfAborted();
      if (performance.now() > startBy) {
        const detail = "the stream ended before it said where it began";
        throw new ReadFailed({ code: "unanswered", detail, replica: last.replica.url });
      }
    }
    // Only this watch moves. It may have ended because it was read too slowly.
    const order = last && betterFirst(this.fleet.replicas.orderFrom(last.replica, 1));
    const from = { ...this.options, bookmark: this.#bookmark, signal };
    const call = calls.watch<Exchange>(this.table, from);
    // Only the replica that gave a query's rows is known to have an index with the same fields.
    const index = last || !from.query ? {} : { index: `${this.table}.${from.query.index}` };
    const sent = this.session.token;
    const sending = this.fleet.send({ ...call, ...index }, this.session, order);
    const { value: stream, replica } = await sending;
    const parser = new EventParser(this.options.rows ?? true);
    this.#connection = { stream, parser, replica, openedAt: performance.now(), sent };
    if (signal.aborted) stream.close();
  }

  /**
   * The next event, if it is ready. A row that was read again need only cover the session's token as
   * it was when the caller began to wait. Otherwise other calls could hold it up for ever.
   */
  #nextEvent(tokenAtCall: string | undefined): WatchEvent | undefined {
    for (let first; (first = this.#messages[0]);) {
      const token = first.wasReadAgain ? tokenAtCall : this.session.token;
      // A read does not say whether a row matches, so a live query's rows are never read again.
      if (!this.options.query && outdated(first, token)) break;
      this.#takeMessage();
      if (first.event) {
        this.#eventsSinceRead += 1;
        return first.event;
      }
    }
    return undefined;
  }

  /** Brings the next changes up to the session's version. */
  async #readAgain(): Promise<void> {
    // The caller's next call may outdate them again, so read few more than it used last time.
    const limit = Math.min(2 * this.#eventsSinceRead + 1, MAX_ROWS_IN_READ);
    const stale: [Message, RowId][] = [];
    for (const message of this.#messages) {
      const change = outdated(message, this.session.token);
      if (change && stale.push([message, new RowId(change.table, change.key)]) === limit) break;
    }
    // The answer replaces the events, so it must not be older than any of them.
    for (const [message] of stale) this.#advanceSession(message);
    for (; stale[0]; stale.length >>= 1) {
      const rows = stale.map(([, row]) => row);
      const call = calls.read(rows, { pull: "none", signal: this.#closed.signal });
      try {
        const { value, version } = (await this.fleet.send(call, this.session)).value;
        for (const [at, [message, { table, key }]] of stale.entries()) {
          message.event = { type: "change", table, key, version, row: value[at] ?? null };
          message.wasReadAgain = true;
        }
        break;
      } catch (error) {
        if (!(error instanceof ReadFailed && error.code === "too_large")) throw error;
        // The row has grown since this event, so another event follows.
        if (stale.length === 1) stale[0][0].event = undefined;
      }
    }
    this.#eventsSinceRead = 0;
  }

  #takeMessage(): void {
    const message = this.#messages.shift();
    if (message) this.#advanceSession(message);
    this.#bookmark = message?.bookmark ?? this.#bookmark;
  }

  /**
   * A resumed stream first repeats its bookmark's token. Any other is from its replica, and covers
   * both that token and the one that the request had.
   */
  #advanceSession({ bookmark }: Message | WatchOptions): void {
    const [token, previous] = [tokenOf(bookmark), tokenOf(this.#bookmark)];
    const covered = [this.#connection?.sent, previous].filter(Boolean).join(".");
    if (token) this.session.advance(token === previous ? undefined : covered, token);
  }
}

/** A bookmark ends with a token for all that the stream has shown. */
function tokenOf(bookmark: string | undefined): string | undefined {
  return bookmark?.split(".")[1];
}

/** The message's event, if that shows a row at a version which lacks some of `token`. */
function outdated({ event }: Message, token: string | undefined): Change | undefined {
  return event?.type === "change" && !isCovered(token, event.version) ? event : undefined;
}
