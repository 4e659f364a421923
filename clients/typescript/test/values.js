// What only JavaScript's values can show. clients/tests/test_values.py runs it, with a replica's URL.

import assert from "node:assert/strict";
import process from "node:process";

import { Client, ExactNumber, parseJson, RowId, stringifyJson } from "tidemark-client";

const db = new Client(process.argv[2]);
const id = new RowId("t", "k");

for (const value of [-0, 2 ** 53, -(2 ** 60), 1e21, 2n ** 60n, new ExactNumber("1e400")]) {
  await db.write([id.set("v", value), id.incr("n", -0)]);
  assert.deepEqual((await db.get(id)).value.registers.v, value);
}
for (const value of [NaN, new Map(), new Date(NaN), [undefined]]) {
  await assert.rejects(db.write([id.set("v", value)]), TypeError);
}
assert.equal(new ExactNumber("0.10000000000000001") * 10, 1);
const exact = new ExactNumber("255.00000000000000001");
assert.equal(exact.toString(16), "ff");
await assert.rejects(
  db.write([id.set("v", globalThis.structuredClone([exact]))]),
  /structuredClone/,
);
assert.deepEqual(parseJson(stringifyJson([exact])), [exact]);

await db.write([id.set("toString", 1), id.incr("__proto__")]);
const { registers, counters, sets } = (await db.get(id)).value;
assert.deepEqual([registers.toString, counters.__proto__], [1, 1n]);
for (const fields of [registers, counters, sets]) assert.equal(fields.constructor, undefined);

const counted = new RowId("t", "counted");
await db.write([counted.incr("n", 3), counted.incr("m", 2n ** 60n), counted.set("v", [2n ** 60n])]);
const row = (await db.get(counted)).value;
const shown = (large) => {
  const fields = { registers: { v: [large] }, counters: { m: large, n: 3 }, sets: {} };
  return { table: "t", key: "counted", ...fields };
};
assert.deepEqual(JSON.parse(JSON.stringify([row])), [shown("1152921504606846976")]);
assert.deepEqual(parseJson(stringifyJson(row)), shown(2n ** 60n));

assert.equal(row.ranks.constructor, undefined);
for (const rank of [1.5, 2 ** 53, null, "1"]) assert.throws(() => id.set("v", 1, { rank }), /rank/);
assert.throws(() => id.set("v", 1, 7), /rank/);
await db.write([counted.set("v", 1, { rank: -0 })]);
const ranked = (await db.get(counted)).value;
assert.deepEqual([ranked.ranks.v, JSON.parse(JSON.stringify(ranked)).ranks], [0n, { v: 0 }]);
db.close();
