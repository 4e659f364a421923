// One page of a query of an index. A live query has no order and no pages, so this is repeated.

import * as api from "./api.js";
import { count, setText, sleep } from "./page.js";
import { PAGE_SIZE, drawSheet, rowsOf } from "./sheet.js";

const REPEAT_MS = 2000;
const STALE = "This replica is not current, so these rows may be out of date.";

/** As in the shell, what is not JSON is a string. @param {string} text @returns {unknown} */
function valueOf(text) {
  try {
    return api.parseExactly(text);
  } catch {
    return text.trim();
  }
}

/** Values with commas between. @param {string} text @returns {unknown[]} */
function valuesOf(text) {
  const list = valueOf(`[${text}]`);
  return Array.isArray(list) ? list : (text.match(/(?:"(?:[^"\\]|\\.)*"|[^,])+/g) ?? []).map(valueOf);
}

/** @type {import("./browser.js").Follower} */
export async function followQuery({ table, prefix, index, equals, from, to }, after, setNext, signal) {
  /** @param {string} text */
  const bound = (text) => (text ? valueOf(text) : null);
  const query = { table, prefix, index, equals: valuesOf(equals), from: bound(from), to: bound(to) };
  const page = await api.query({ ...query, after: after || null, limit: PAGE_SIZE }, signal);
  drawSheet(rowsOf(page), "No row matches.");
  setNext(page.next);
  if (page.stale) setText("live", STALE, true);
  const all = await api.query({ ...query, count: true }, signal);
  const isStale = page.stale || all.stale;
  setText("live", isStale ? STALE : `${count(all.count, "row")} in all.`, isStale);
  await sleep(REPEAT_MS);
}
