// Options that the caller changes while a call goes on. clients/tests/test_live_queries.py runs it, with
// the URL of a replica that has the index `t.i=depot`.

import assert from "node:assert/strict";
import process from "node:process";

import { Client, RowId } from "tidemark-client";

const db = new Client(process.argv[2]);
const depots = { lhr1: "LHR", syd1: "SYD", syd2: "SYD" };
await db.write(Object.entries(depots).map(([key, it]) => new RowId("t", key).set("depot", it)));

const options = { equals: ["SYD"], prefix: "s", pageSize: 1 };
const results = [db.query("t", "i", options), db.scan("t", options)];
const opening = db.liveQuery("t", "i", options);
[options.equals[0], options.prefix] = ["LHR", "l"];

for (const rows of results) {
  const keys = [];
  for await (const row of rows) keys.push(row.key);
  assert.deepEqual(keys, ["syd1", "syd2"]);
}
const live = await opening;
await db.write([
  new RowId("t", "lhr2").set("depot", "LHR"),
  new RowId("t", "syd3").set("depot", "SYD"),
]);
while (live.rows.size < 3) await live.next();
assert.deepEqual([...live.rows.keys()].sort(), ["syd1", "syd2", "syd3"]);
live.close();
db.close();
