// Times the calls on the standard input through the TypeScript library. See src/features/call.rs.

import { performance } from "node:perf_hooks";
import process from "node:process";
import { createInterface } from "node:readline";

import { Client, RowId, stringifyJson } from "../../../clients/typescript/dist/node.js";

const [TABLE, INDEX, PAGE] = ["items", "by_group", 1000];
const db = new Client([process.argv[2]]);
const row = (key) => new RowId(TABLE, key);
const pull = (isStrong) => ({ pull: isStrong ? "strong" : "recent" });

async function all(rows) {
  const found = [];
  for await (const it of rows) found.push(it);
  return found;
}

const calls = {
  get: async ({ key, is_strong }) => (await db.get(row(key), pull(is_strong))).value,
  read: async ({ keys, is_strong }) => (await db.read(keys.map(row), pull(is_strong))).value,
  scan: ({ prefix, reverse }) => all(db.scan(TABLE, { prefix, reverse, pageSize: PAGE })),
  query: ({ group }) => all(db.query(TABLE, INDEX, { equals: [group], pageSize: PAGE })),
  count: async ({ group }) => (await db.count(TABLE, INDEX, { equals: [group] })).value,
  tables: async () => (await db.tables()).value,
  digest: async () => (await db.digest()).value.rows,

  async fields({ key }) {
    const members = [];
    let after = null;
    do {
      const page = (await db.fields(row(key), { after, limit: PAGE })).value;
      members.push(...(page.row?.sets.tags ?? []));
      after = page.next;
    } while (after !== null);
    return members;
  },

  async write({ ops, guard }) {
    await db.write(
      ops.map(({ op, key, args, rank }) =>
        rank === null ? row(key)[op](...args) : row(key).set(...args, { rank }),
      ),
      {
        ifExists: guard.kind === "if_exists",
        idempotencyKey: guard.key,
        onlyIf: guard.kind === "if_missing" ? [row(ops[0].key).isMissing()] : undefined,
      },
    );
    return null;
  },

  async watch({ prefix, ops }) {
    const [events, keys] = [await db.watch(TABLE, { prefix }), []];
    await calls.write({ ops, guard: { kind: "none" } });
    for await (const event of events) {
      if (keys.push(event.key) === ops.length) break;
    }
    return keys;
  },
};

for await (const line of createInterface({ input: process.stdin })) {
  const call = JSON.parse(line);
  const began = performance.now();
  const answer = await calls[call.call](call);
  const seconds = (performance.now() - began) / 1000;
  process.stdout.write(`${stringifyJson({ seconds, answer })}\n`);
}
