/** The HTTP API: each call's request, and how to read its answer. No I/O. */

import { type Json, parseJson, stringifyJson } from "./json.js";
import { Row, RowId, type Version } from "./model.js";
import type {
  Answer,
  Digest,
  Fields,
  Groups,
  Op,
  Page,
  Saved,
  Totals,
  WatchEvent,
} from "./model.js";
import type * as options from "./options.js";
import { complete, NO_VECTOR, type SentVersion } from "./vectors.js";

const MAX_KEY_BYTES = 255;

type Params = Record<string, string | number | boolean | null | undefined>;

/** A request that any replica can take. */
export interface Call<T> {
  readonly path: string;
  readonly params: Params;
  readonly headers?: Record<string, string>;
  readonly body?: string;
  readonly signal: AbortSignal | undefined;
  /** Reads the answer, and throws if that is not Tidemark's. */
  readonly decode: (body: unknown) => T;
  /** Whether a healthy replica may need more than about a second. */
  readonly isSlow: boolean;
  readonly write?: { readonly key: string | undefined; readonly isConditional: boolean };
  /** The secondary index that the replica must have. */
  readonly index?: string;
  /** Whether the answer is a stream, which `decode` is given in place of a body. */
  readonly isStream?: boolean;
  /** Whether it takes only what a replica has at once. That one is behind is then no fault. */
  readonly isBatch?: boolean;
  /** When its time started to run, if it has been in a batch. */
  readonly began?: number;
}

interface WireRow {
  table: string;
  key: string;
  registers: Record<string, Json>;
  counters: Record<string, number | bigint>;
  sets: Record<string, string[]>;
  ranks?: Record<string, number | bigint>;
}

interface WirePage {
  rows: WireRow[];
  next: string | null;
  too_large?: string[];
}

export function write(ops: Iterable<Op>, given: options.WriteOptions): Call<Saved> {
  const { onlyIf, ifExists = false, pull = "recent", signal } = given;
  const key = given.idempotencyKey ?? undefined;
  if (key !== undefined) checkKey(key);
  const body = stringifyJson({
    ops: [...ops],
    if: onlyIf === undefined ? undefined : [...onlyIf],
    if_exists: typeof ifExists === "boolean" ? ifExists : names(ifExists),
  });
  const decode = (answer: unknown): Saved => {
    const { saved, replayed = false } = answer as { saved: Saved; replayed?: boolean };
    return { log: saved.log, seq: saved.seq, replayed };
  };
  const isConditional = onlyIf !== undefined;
  const [isSlow, write] = [isConditional || pull === "strong", { key, isConditional }];
  return { path: "/v1/write", params: { pull }, body, signal, decode, isSlow, write };
}

/** The rows are in a body and not in the path, where URL parsers would take `..` for the parent. */
export function read(rows: Iterable<RowId>, given: options.ReadOptions) {
  const call = reading("/v1/read", {}, given, (body) =>
    (body as { rows: (WireRow | null)[] }).rows.map(rowOrNull),
  );
  return { ...call, body: stringifyJson({ rows: names(rows) }) };
}

/** Finds the `rows` that are cached. The others are `undefined`. */
export function batch(rows: Iterable<RowId>) {
  const call = reading("/v1/read", {}, { pull: "none" }, (body) => {
    const { rows, missed = [] } = body as { rows: (WireRow | null)[]; missed?: number[] };
    return rows.map((row, at) => (missed.includes(at) ? undefined : rowOrNull(row)));
  });
  return { ...call, body: stringifyJson({ rows: names(rows), cached_only: true }), isBatch: true };
}

export function fields({ table, key }: RowId, given: options.Paging): Call<Answer<Fields>> {
  const params = { key, after: given.after, limit: given.limit };
  return reading(tablePath(table, "fields"), params, given, (body) => {
    const { row, next } = body as { row: WireRow | null; next: string | null };
    return { row: rowOrNull(row), next };
  });
}

export function page(table: string, given: options.PageOptions): Call<Answer<Page>> {
  const { prefix, after, before, reverse, limit } = given;
  const params = { prefix, after, before, reverse, limit };
  return reading(tablePath(table, "rows"), params, given, (body) => pageOf(table, body));
}

export function queryPage(table: string, index: string, given: options.QueryPageOptions) {
  return query(table, index, given, paging(given), (body) => pageOf(table, body));
}

/** As `queryPage`. A first page also has the bookmark at which a live query of its rows begins. */
export function livePage(table: string, index: string, given: options.QueryPageOptions) {
  return query(table, index, given, paging(given), (body) => ({
    ...pageOf(table, body),
    bookmark: (body as { bookmark?: string }).bookmark,
  }));
}

/** For a query of several requests, between which the caller may change its options. */
export function copySelection<T extends options.Selection>(given: T): T {
  const { equals, from, to } = given;
  return { ...given, ...(parseJson(stringifyJson({ equals, from, to })) as object) };
}

export function count(table: string, index: string, given: options.Selection) {
  return query(table, index, given, { count: true }, (body) => (body as { count: number }).count);
}

export function sum(table: string, index: string, given: options.SumOptions) {
  // Without `sum`, a replica would answer with rows.
  const summed = (given as Partial<options.SumOptions>).fields ?? [];
  return { ...query(table, index, given, { sum: summed }, totalsOf), isSlow: true };
}

export function groups(table: string, index: string, given: options.GroupOptions) {
  const sum = given.sum?.length === 0 ? undefined : given.sum;
  const more = { ...paging(given), group: true, count: true, sum };
  const call = query(table, index, given, more, (body): Groups => {
    const { groups, next } = body as Groups;
    return { groups: groups.map((group) => ({ value: group.value, ...totalsOf(group) })), next };
  });
  return { ...call, isSlow: true };
}

export function tables(given: options.ReadOptions): Call<Answer<string[]>> {
  return reading("/v1/tables", {}, given, (body) => (body as { tables: string[] }).tables);
}

export function digest(given: options.ReadOptions): Call<Answer<Digest>> {
  const call = reading("/v1/digest", {}, given, (body) => {
    const { digest, rows } = body as Digest;
    return { digest, rows };
  });
  return { ...call, isSlow: true };
}

export function status({ signal }: options.CallOptions): Call<Record<string, Json>> {
  const decode = (body: unknown) => body as Record<string, Json>;
  return { path: "/v1/status", params: {}, signal, decode, isSlow: false };
}

/** A watch, which for a live query has only the rows that match. `since` stands in for a bookmark. */
export interface Watched extends options.WatchOptions {
  readonly query?: options.Selection & { readonly index: string; readonly since: number };
}

export function watch<S>(table: string, given: Watched): Call<S> {
  const { prefix, rows, bookmark, signal } = given;
  const headers: Record<string, string> = { Accept: "text/event-stream" };
  if (bookmark !== undefined) headers["Last-Event-ID"] = bookmark;
  const [path, decode] = [tablePath(table, "watch"), (stream: unknown) => stream as S];
  const { index, since, equals, from, to } = given.query ?? {};
  const params: Params = { prefix, rows, shard: given.shard?.join("/"), index, since };
  for (const [name, value] of Object.entries({ equals, from, to })) {
    if (value !== undefined) params[name] = stringifyJson(value);
  }
  return { path, params, headers, signal, decode, isSlow: true, isStream: true };
}

/** Reads the data of a watch's event. */
export function event(type: "change" | "key" | "tooLarge", data: unknown): WatchEvent {
  const body = data as { table: string; key: string; row: WireRow | null; version: SentVersion };
  const named = { table: body.table, key: body.key, version: complete(body.version, NO_VECTOR)[0] };
  return type === "change" ? { type, ...named, row: rowOrNull(body.row) } : { type, ...named };
}

function query<T>(
  table: string,
  index: string,
  given: options.Selection,
  more: object,
  value: (body: unknown) => T,
): Call<Answer<T>> {
  const { equals, from, to, prefix } = given;
  const body = stringifyJson({ table, index, equals, from, to, prefix, ...more });
  return { ...reading("/v1/query", {}, given, value), body, index: `${table}.${index}` };
}

function paging({ after, limit, reverse }: options.QueryPageOptions): object {
  return { after, limit, reverse };
}

function totalsOf(body: unknown): Totals {
  const { count, sums = {}, skipped = {} } = body as Partial<Totals> & { count: number };
  return { count, sums: bare(sums), skipped: bare(skipped) };
}

function reading<T>(
  path: string,
  params: Params,
  { pull = "recent", signal }: options.ReadOptions,
  value: (body: unknown) => T,
): Call<Answer<T>> {
  const decode = (body: unknown): Answer<T> => {
    const read = body as { version: Version; stale: boolean; age_ms: number };
    // The sender has completed the version.
    return { value: value(body), version: read.version, stale: read.stale, ageMs: read.age_ms };
  };
  return { path, params: { ...params, pull }, signal, decode, isSlow: pull === "strong" };
}

function names(rows: Iterable<RowId>): { table: string; key: string }[] {
  return Array.from(rows, ({ table, key }) => ({ table, key }));
}

function pageOf(table: string, body: unknown): Page {
  const { rows, next, too_large = [] } = body as WirePage;
  return { rows: rows.map(rowOf), next, tooLarge: too_large.map((key) => new RowId(table, key)) };
}

function rowOf({ table, key, registers, counters, sets, ranks }: WireRow): Row {
  const shownRanks = ranks && bigints(ranks);
  return new Row(table, key, bare(registers), bigints(counters), bare(sets), shownRanks);
}

function bigints(numbers: Record<string, number | bigint>): Record<string, bigint> {
  const exact = Object.entries(numbers).map(([name, number]) => [name, BigInt(number)] as const);
  return bare(Object.fromEntries(exact));
}

/** A field may be called `constructor`, so its absence must not show what `Object` has. */
function bare<T extends object>(fields: T): T {
  return Object.setPrototypeOf(fields, null) as T;
}

function rowOrNull(row: WireRow | null): Row | null {
  return row === null ? null : rowOf(row);
}

function checkKey(key: string): void {
  const bytes = new TextEncoder().encode(key);
  const hasControl = bytes.some((byte) => byte < 0x20 || byte === 0x7f);
  // Half of a surrogate pair is encoded as U+FFFD, so two such keys would be the same.
  if (bytes.length === 0 || bytes.length > MAX_KEY_BYTES || hasControl || /\p{Cs}/u.test(key)) {
    throw new TypeError("an idempotency key must be 1 to 255 bytes, with no control characters");
  }
}

/** A valid table name needs no escaping, and an invalid one must not change the path. */
function tablePath(table: string, call: string): string {
  if (!/^[A-Za-z0-9_-]{1,64}$/.test(table)) {
    throw new TypeError("a table name must be 1 to 64 letters, digits, `_` or `-`");
  }
  return `/v1/tables/${table}/${call}`;
}
