/** A query's result that is kept current: the query, and then a watch from its tide on. */

import * as calls from "./calls.js";
import type { Fleet } from "./fleet.js";
import type { Pull, Row, WatchEvent } from "./model.js";
import type { CallOptions, Selection } from "./options.js";
import type { Session } from "./session.js";
import { after } from "./timers.js";
import { Watch } from "./watch.js";

const PAGE_SIZE = 1000;

/**
 * The rows that match a query, and an endless iterator of the changes to them. It fails over as a
 * `Watch` does, and ends in the same ways.
 *
 * Its client's later calls see all that it has shown. But it may be behind those calls, and show the
 * client's own write only a tide later.
 */
export class LiveQuery implements AsyncIterableIterator<WatchEvent> {
  #rows = new Map<string, Row>();
  #tooLarge = new Set<string>();
  #watch: Watch | undefined;
  /** Outlives a `next` that is aborted, so that the query is not begun again each time. */
  #restarting: Promise<void> | undefined;
  #owesReset = false;
  readonly #closed = new AbortController();

  private constructor(
    private readonly fleet: Fleet,
    private readonly session: Session,
    private readonly names: readonly [table: string, index: string],
    private readonly options: Selection,
  ) {
    options.signal?.throwIfAborted();
    options.signal?.addEventListener("abort", this.close);
  }

  /** Use `Client.liveQuery`. */
  static async open(fleet: Fleet, session: Session, names: [string, string], options: Selection) {
    const live = new LiveQuery(fleet, session, names, options);
    try {
      await live.#start(options.pull);
      return live;
    } catch (error) {
      live.close();
      throw error;
    }
  }

  /** The rows that match as of the last event, by their keys and in no order. */
  get rows(): ReadonlyMap<string, Row> {
    return this.#rows;
  }

  /** The keys of the other rows that match, which are too large to be sent. */
  get tooLarge(): ReadonlySet<string> {
    return this.#tooLarge;
  }

  /**
   * Waits until the rows have changed, and says how. A change without a row means that the row no
   * longer matches, and after a `reset` all rows have been read again. If `signal` ends the wait, no
   * event is lost.
   */
  async next({ signal }: CallOptions = {}): Promise<IteratorResult<WatchEvent, undefined>> {
    while (!this.#closed.signal.aborted) {
      signal?.throwIfAborted();
      if (!this.#watch) {
        await this.#restart(signal);
      } else if (this.#owesReset) {
        this.#owesReset = false;
        return { done: false, value: { type: "reset" } };
      } else {
        const watch = this.#watch;
        const { value } = await watch.next({ signal });
        if (value?.type === "reset") {
          watch.close();
          [this.#watch, this.#owesReset] = [undefined, true];
        } else if (value && this.#apply(value)) return { done: false, value };
      }
    }
    return { done: true, value: undefined };
  }

  /** Ends the live query, and any wait for its next event. */
  readonly close = (): void => {
    this.options.signal?.removeEventListener("abort", this.close);
    this.#closed.abort(this.options.signal?.reason);
  };

  return(): Promise<IteratorResult<WatchEvent, undefined>> {
    this.close();
    return this.next();
  }

  [Symbol.asyncIterator](): this {
    return this;
  }

  #restart(signal: AbortSignal | undefined): Promise<void> {
    const restarted = (this.#restarting ??= this.#start("recent").finally(() => {
      this.#restarting = undefined;
    }));
    return new Promise((resolve, reject) => {
      const cancel = after(Infinity, [signal, this.#closed.signal], resolve);
      void restarted.then(resolve, reject).finally(cancel);
    });
  }

  async #start(firstPull: Pull | undefined): Promise<void> {
    const [rows, tooLarge] = [new Map<string, Row>(), new Set<string>()];
    const selection = { ...this.options, signal: this.#closed.signal };
    let [since, pull, next] = [Infinity, firstPull, undefined as string | null | undefined];
    let bookmark: string | undefined;
    while (next !== null) {
      const paging = { ...selection, pull, after: next, limit: PAGE_SIZE };
      const call = calls.livePage(...this.names, paging);
      const page = (await this.fleet.send(call, this.session)).value;
      // A row that moves between two pages may be on both.
      for (const row of page.value.rows) {
        rows.set(row.key, row);
        tooLarge.delete(row.key);
      }
      for (const { key } of page.value.tooLarge) {
        rows.delete(key);
        tooLarge.add(key);
      }
      [since, next] = [Math.min(since, page.version.tide), page.value.next];
      bookmark ??= page.value.bookmark;
      // The session carries whatever a strong first page saw to all the others.
      if (pull === "strong") pull = "recent";
    }
    const [table, index] = this.names;
    const { prefix, signal } = selection;
    const watched = { prefix, signal, bookmark, query: { ...selection, index, since } };
    this.#watch = await Watch.open(this.fleet, this.session, table, watched);
    [this.#rows, this.#tooLarge] = [rows, tooLarge];
  }

  /** Whether the event is news. A row may be said not to match that never has. */
  #apply(event: Exclude<WatchEvent, { type: "reset" }>): boolean {
    if (event.type === "tooLarge") {
      this.#rows.delete(event.key);
      this.#tooLarge.add(event.key);
      return true;
    }
    const wasTooLarge = this.#tooLarge.delete(event.key);
    if (event.type === "key" || !event.row) return this.#rows.delete(event.key) || wasTooLarge;
    this.#rows.set(event.key, event.row);
    return true;
  }
}
