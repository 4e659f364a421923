// One TypeScript client for apps.py: `node apps.mjs ENTRY OPTIONS URL...`. Each line of input is
// a call. Calls run side by side, and each answer is a line with its call's number.

import process from "node:process";
import { createInterface } from "node:readline";

const [entry, settings, ...urls] = process.argv.slice(2);
const tidemark = await import(entry);
const { Client, RowId, TidemarkError, stringifyJson } = tidemark;
const db = new Client(urls, JSON.parse(settings));
const OUTCOMES = { WriteRefused: "refused", WriteUnknown: "unknown", KeyExpired: "expired" };
let watch;

const vector = ({ tide, nextLog, logs }) => ({ tide, next_log: nextLog, logs });

const calls = {
  async write({ row, mark, key, if_exists: ifExists }) {
    const options = { ifExists, idempotencyKey: key ?? undefined };
    const { log, seq } = await db.write([new RowId("apps", row).incr(mark)], options);
    return { outcome: "saved", saved: { log, seq } };
  },
  async read({ row }) {
    const { value, version } = await db.get(new RowId("apps", row));
    return { found: value, version: vector(version) };
  },
  // Begins anew, at the bookmark of the last watch.
  async watch() {
    watch?.close();
    watch = await db.watch("apps", { bookmark: watch?.bookmark });
    return {};
  },
  async next() {
    const { type, key, row, version } = (await watch.next()).value;
    return { type, row: key, found: row, version: version && vector(version) };
  },
};

async function run({ number, call, ...given }) {
  const result = await calls[call](given).catch((error) => {
    if (!(error instanceof TidemarkError)) throw error;
    const kind = Object.keys(OUTCOMES).find((name) => error instanceof tidemark[name]);
    return { outcome: OUTCOMES[kind], said: error.message, key: error.idempotencyKey };
  });
  process.stdout.write(`${stringifyJson([number, result])}\n`);
}

for await (const line of createInterface({ input: process.stdin })) run(JSON.parse(line));
process.exit();
