// A scan that is used again after a failure. clients/tests/test_calls.py runs it, with a replica's URL.

import assert from "node:assert/strict";
import process from "node:process";

import { Client, RowId } from "tidemark-client";

const db = new Client(process.argv[2]);
const ops = ["a", "b", "c"].map((key) => new RowId("t", key).incr("n"));
// Plain JavaScript often has `null` for a missing value.
await db.write(ops, { idempotencyKey: null });

const rows = db.scan("t", { pageSize: 1 });
assert.equal((await rows.next()).value.key, "a");
db.page = () => Promise.reject(new Error("no replica answers"));
await assert.rejects(rows.next(), /no replica/);
await assert.rejects(async () => {
  for await (const row of rows) assert.fail(row.key);
}, /no replica/);
delete db.page;

const rest = [];
for await (const row of rows) rest.push(row.key);
assert.deepEqual(rest, ["b", "c"]);
db.close();
