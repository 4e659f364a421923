// Runs the calls of clients/tests/remote.py. Its argument is the entry of the package to use.

import process from "node:process";
import { createInterface } from "node:readline";

const tidemark = await import(process.argv[2]);
const { Client, RowId, TidemarkError, parseJson, stringifyJson } = tidemark;

const handles = [];
const keep = (object) => handles.push(object) - 1;
const id = ({ table, key }) => new RowId(table, key);
const ms = (seconds) => (seconds === undefined ? undefined : 1000 * seconds);

function op({ op, field, value, by, member, after_s, rank, ...row }) {
  if (op === "set") return id(row).set(field, value, { rank });
  const last = { incr: by, add: member, remove: member }[op];
  if (op === "unset_counter") return id(row).unsetCounter(field);
  return op === "expire" ? id(row).expire(after_s) : id(row)[op](field, last);
}

function condition({ register, counter, set, member, exists, ...test }) {
  const row = id(test);
  if ("unchanged_since" in test) return row.unchangedSince(test.unchanged_since);
  if ("not_deleted_since" in test) return row.notDeletedSince(test.not_deleted_since);
  if (set) return exists ? row.contains(set, member) : row.lacks(set, member);
  if (register && "at_least" in test) return row.registerAtLeast(register, test.at_least);
  if (register && "at_most" in test) return row.registerAtMost(register, test.at_most);
  if ("at_least" in test) return row.atLeast(counter, test.at_least);
  if ("at_most" in test) return row.atMost(counter, test.at_most);
  if ("equals" in test) return row.equals(register, test.equals);
  if (register) return exists ? row.isSet(register) : row.isUnset(register);
  return exists ? row.exists() : row.isMissing();
}

function write(db, { ops, only_if, if_exists, idempotency_key: idempotencyKey, pull }) {
  const ifExists = Array.isArray(if_exists) ? if_exists.map(id) : if_exists;
  const onlyIf = only_if?.map(condition);
  return db.write(ops.map(op), { onlyIf, ifExists, idempotencyKey, pull });
}

const options = (given) => ({ ...given, from: given.from_, pageSize: given.page_size });
const versionOf = ({ tide, nextLog, logs }) => ({ tide, next_log: nextLog, logs });

async function answer(reading) {
  const { value, version, stale, ageMs } = await reading;
  const page = value?.tooLarge && { ...value, too_large: value.tooLarge.map((row) => row.key) };
  return { value: page ?? value, version: versionOf(version), stale, age_ms: ageMs };
}

async function allRows(given, read) {
  const rows = [];
  const onTooLarge = given.skips_large ? (row) => rows.push(row.key) : undefined;
  const all = read({ ...options(given), onTooLarge });
  for await (const row of all) rows.push(row);
  return answer({ ...all, value: rows });
}

const calls = {
  connect(_, { replicas, token, tls_ca: tlsCa, fail_fast: failFast, timeout, retry_for, writers }) {
    const times = { timeoutMs: ms(timeout), retryForMs: ms(retry_for) };
    return keep(new Client(replicas, { token, tlsCa, failFast, writers, ...times }));
  },
  session: (db, { token }) => keep(db.session(token)),
  session_token: (db) => db.sessionToken,
  write,
  write_at_once: (db, { writes }) =>
    Promise.all(writes.map((given) => outcome(() => write(db.session(), given)))),
  get_at_once: (_, { sessions, ids }) =>
    Promise.all(sessions.map((on, at) => outcome(() => answer(handles[on].get(id(ids[at])))))),
  get: (db, given) => answer(db.get(id(given), given)),
  read: (db, given) => answer(db.read(given.ids.map(id), given)),
  fields: (db, given) => answer(db.fields(id(given), given)),
  page: (db, given) => answer(db.page(given.table, given)),
  scan: (db, given) => allRows(given, (all) => db.scan(given.table, all)),
  query_page: (db, given) => answer(db.queryPage(given.table, given.index, options(given))),
  query: (db, given) => allRows(given, (all) => db.query(given.table, given.index, all)),
  count: (db, given) => answer(db.count(given.table, given.index, options(given))),
  sum: (db, given) => answer(db.sum(given.table, given.index, options(given))),
  groups: (db, given) => answer(db.groups(given.table, given.index, options(given))),
  tables: (db, given) => answer(db.tables(given)),
  digest: (db, given) => answer(db.digest(given)),
  status: (db) => db.status(),
  watch: async (db, given) => keep(await db.watch(given.table, given)),
  bookmark: (watch) => watch.bookmark,
  close_watch: (watch) => watch.close(),
  next,
  live_query: async (db, given) =>
    keep(await db.liveQuery(given.table, given.index, options(given))),
  live_rows: (live) => [[...live.rows.values()], [...live.tooLarge]],
  live_next: next,
  close_live: (live) => live.close(),
};

async function next(watch) {
  const { type, version, ...event } = (await watch.next()).value;
  const kind = { change: "Change", key: "KeyChange", tooLarge: "TooLarge", reset: "Reset" }[type];
  return { [kind]: { ...event, version: version && versionOf(version) } };
}

async function outcome(work) {
  try {
    return { ok: (await work()) ?? null };
  } catch (error) {
    if (!(error instanceof TidemarkError)) return { error: { kind: "Usage", detail: error.stack } };
    const { name: kind, code, detail, isTransient, idempotencyKey, index, tide, row } = error;
    const more = { idempotency_key: idempotencyKey, index, tide, ...row };
    return { error: { kind, code, detail, is_transient: isTransient, ...more } };
  }
}

for await (const line of createInterface({ input: process.stdin })) {
  const { call, on, ...given } = parseJson(line);
  process.stdout.write(`${stringifyJson(await outcome(() => calls[call](handles[on], given)))}\n`);
}
