/** The client's calls. */

import { Batches } from "./batches.js";
import * as calls from "./calls.js";
import { Fleet } from "./fleet.js";
import type { Json } from "./json.js";
import { LiveQuery } from "./live-query.js";
import type {
  Answer,
  Digest,
  Fields,
  Groups,
  Op,
  Page,
  Row,
  RowId,
  Saved,
  Totals,
} from "./model.js";
import type * as options from "./options.js";
import { allRows, type Rows } from "./rows.js";
import { Session } from "./session.js";
import { fetchTransport } from "./transport.js";
import { Watch } from "./watch.js";

export const DEFAULT_REPLICA = "http://127.0.0.1:7400";

/**
 * One session with a database, on whichever of its replicas answers.
 *
 * Calls may run side by side. Each sees all that was written or read by the calls that had ended
 * before it began.
 */
export class Client {
  readonly #fleet: Fleet;
  readonly #batches: Batches;
  readonly #ownsConnections: boolean;
  #session = new Session(undefined);

  /** Takes the replicas' URLs, nearest first. Sends nothing yet. */
  constructor(
    replicas: string | readonly string[] | Client = DEFAULT_REPLICA,
    options: options.ClientOptions = {},
    transport = fetchTransport,
  ) {
    this.#ownsConnections = !(replicas instanceof Client);
    this.#fleet =
      replicas instanceof Client
        ? replicas.#fleet
        : new Fleet([replicas].flat(), options, transport);
    this.#batches = replicas instanceof Client ? replicas.#batches : new Batches(this.#fleet);
  }

  /** Stands for all that this session has seen. Any client's `session` can resume it. */
  get sessionToken(): string | undefined {
    return this.#session.token;
  }

  /** Another session on the same connections, going on from `token` or else from this one. */
  session(token?: string | null): Client {
    const other = new (this.constructor as typeof Client)(this);
    other.#session = new Session(token || this.sessionToken);
    return other;
  }

  /**
   * Saves operations in the bucket, exactly once. They apply in order and show together.
   *
   * @throws WriteRefused if the write will never appear.
   * @throws WriteUnknown if it may appear, once. Another call may have sent a key that is given, so
   *   this is then thrown even if every attempt of this call was refused.
   * @throws KeyExpired if it must not be sent again, and may have been saved.
   */
  async write(ops: Iterable<Op>, options: options.WriteOptions = {}): Promise<Saved> {
    return this.#send(calls.write(ops, options));
  }

  /** One row, or `null` if it does not exist. */
  async get(row: RowId, options: options.ReadOptions = {}): Promise<Answer<Row | null>> {
    const began = performance.now();
    const batched = await this.#batches.get(row, options, this.#session);
    if (batched) return batched;
    const answer = await this.#send({ ...calls.read([row], options), began });
    return { ...answer, value: answer.value[0] ?? null };
  }

  /** Up to 1,000 rows at one version, in the order asked for. */
  async read(
    rows: Iterable<RowId>,
    options: options.ReadOptions = {},
  ): Promise<Answer<(Row | null)[]>> {
    return this.#send(calls.read(rows, options));
  }

  /** One page of a row of any size: up to `limit` registers, counters and set members. */
  async fields(row: RowId, options: options.Paging = {}): Promise<Answer<Fields>> {
    return this.#send(calls.fields(row, options));
  }

  /** Up to `limit` rows, in key order and at one version. */
  async page(table: string, options: options.PageOptions = {}): Promise<Answer<Page>> {
    return this.#send(calls.page(table, options));
  }

  /**
   * Every row that `page` would find. A later page may be newer, but never older. The iterator has
   * the `version` of its latest page, and is `stale` if any page was.
   */
  scan(table: string, given: options.ScanOptions = {}): Rows {
    const options = { ...given };
    const [cursor, direction] = options.reverse ? ["before", -1] : ["after", 1];
    const read = (paging: options.Paging, next?: string) =>
      this.page(table, {
        ...options,
        ...paging,
        ...(next === undefined ? {} : { [cursor]: next }),
      });
    return allRows(options, read, (a, b) => direction * compareKeys(a.key, b.key));
  }

  /** Up to `limit` rows of an index, in its order and at one version, from a replica that has it. */
  async queryPage(
    table: string,
    index: string,
    options: options.QueryPageOptions = {},
  ): Promise<Answer<Page>> {
    return this.#send(calls.queryPage(table, index, options));
  }

  /**
   * Every row that `queryPage` would find, a page at a time. A row whose indexed values change
   * between two pages may come twice, or not at all.
   */
  query(table: string, index: string, given: options.QueryOptions = {}): Rows {
    const options = calls.copySelection(given);
    const read = (paging: options.Paging, after = options.after) =>
      this.queryPage(table, index, { ...options, ...paging, after });
    return allRows(options, read, () => 0);
  }

  /** How many rows `query` would find, at one version. */
  async count(
    table: string,
    index: string,
    options: options.Selection = {},
  ): Promise<Answer<number>> {
    return this.#send(calls.count(table, index, options));
  }

  /** That number, and the exact sums of some `fields` of the index. */
  async sum(table: string, index: string, options: options.SumOptions): Promise<Answer<Totals>> {
    return this.#send(calls.sum(table, index, options));
  }

  /** Up to `limit` groups, one for each value of the first field that `equals` leaves open. */
  async groups(
    table: string,
    index: string,
    options: options.GroupOptions = {},
  ): Promise<Answer<Groups>> {
    return this.#send(calls.groups(table, index, options));
  }

  /** The names of the tables that have any row, in order. */
  async tables(options: options.ReadOptions = {}): Promise<Answer<string[]>> {
    return this.#send(calls.tables(options));
  }

  /** A hash of every row. It reads the whole database, and needs an `admin` token. */
  async digest(options: options.ReadOptions = {}): Promise<Answer<Digest>> {
    return this.#send(calls.digest(options));
  }

  /** The state of the replica that answers. */
  async status(options: options.CallOptions = {}): Promise<Record<string, Json>> {
    return this.#send(calls.status(options));
  }

  /** Changes to a table's rows, from when this resolves or from a bookmark. Close it when done. */
  async watch(table: string, options: options.WatchOptions = {}): Promise<Watch> {
    const shard = options.shard && ([...options.shard] as const);
    return Watch.open(this.#fleet, this.#session, table, { ...options, shard });
  }

  /** Reads every row that `query` would find, and then follows them. Close it when done. */
  async liveQuery(
    table: string,
    index: string,
    options: options.Selection = {},
  ): Promise<LiveQuery> {
    return LiveQuery.open(this.#fleet, this.#session, [table, index], calls.copySelection(options));
  }

  /** Closes the connections, unless this is a `session` that only borrows them. */
  close(): void {
    if (this.#ownsConnections) this.#fleet.close();
  }

  async #send<T>(call: calls.Call<T>): Promise<T> {
    return (await this.#fleet.send(call, this.#session)).value;
  }
}

/** Keys sort by their UTF-8 bytes, and JavaScript's strings by UTF-16. */
function compareKeys(a: string, b: string): number {
  const bytes = (key: string) => String.fromCharCode(...new TextEncoder().encode(key));
  return bytes(a) < bytes(b) ? -1 : 1;
}
