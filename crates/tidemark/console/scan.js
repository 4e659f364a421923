// One page of a table, kept current by a watch.

import * as api from "./api.js";
import { setText, sleep } from "./page.js";
import { PAGE_SIZE, drawSheet, rowsOf, tooLarge } from "./sheet.js";

/** How often a page that is part of a larger table is read again, to see if its edges have moved. */
const RESCAN_MS = 5000;
const REDRAW_MS = 100;
const NOT_CURRENT = ["bucket_unreachable", "not_ready"];

const utf8 = new TextEncoder();

/** Orders keys as the database does, by their UTF-8 bytes. @param {string} a @param {string} b */
function compare(a, b) {
  return indexedDB.cmp(utf8.encode(a), utf8.encode(b));
}

/**
 * The narrowest prefix that covers a page. A replica reads every changed row that is watched, and
 * a whole table may change thousands of times a second.
 * @param {string} prefix @param {Page} page
 */
function narrowest(prefix, page) {
  const [least] = rowsOf(page).map(({ key }) => key).sort(compare);
  if (page.next === null || least === undefined) return prefix;
  const [first, last] = [[...least], [...page.next]];
  const differs = first.findIndex((letter, index) => letter !== last[index]);
  return (differs < 0 ? first : first.slice(0, differs)).join("");
}

/** The rows after one key, up to `next`, with the changes that have come since they were read. */
class LivePage {
  /** @param {Page} page @param {string} after */
  constructor(page, after) {
    this.rows = new Map(rowsOf(page).map((row) => [row.key, row]));
    this.after = after;
    this.next = page.next;
    /** @type {Map<string, number>} */
    this.changedAt = new Map();
    this.isDrawn = false;
  }

  /** @param {Change} change */
  apply({ key, row }) {
    if (compare(key, this.after) <= 0 || (this.next !== null && compare(key, this.next) > 0)) return;
    this.isDrawn = false;
    if (!row) return this.remove(key);
    this.rows.set(key, row);
    this.changedAt.set(key, performance.now());
    if (this.rows.size > PAGE_SIZE) {
      const keys = [...this.rows.keys()].sort(compare);
      this.remove(keys[PAGE_SIZE]);
      this.next = keys[PAGE_SIZE - 1];
    }
  }

  /** @param {string} key */
  remove(key) {
    this.rows.delete(key);
    this.changedAt.delete(key);
  }

  /** @param {string} table */
  draw(table) {
    const rows = [...this.rows.values()].sort((a, b) => compare(a.key, b.key));
    const none = `No rows here in “${table}”. They will appear as they are written.`;
    drawSheet(rows, this.next === null ? none : "No rows on this page. More may follow.", this.changedAt);
    this.isDrawn = true;
  }
}

/**
 * Shows the page and applies changes to it, until it has to be read again.
 * @type {import("./browser.js").Follower}
 */
export async function followScan({ table, prefix }, after, setNext, signal) {
  const read = () => api.scan(table, { prefix, after, limit: String(PAGE_SIZE) }, signal);
  const first = await read();
  const watched = narrowest(prefix, first);
  const events = await api.watch(table, watched, signal).catch((error) => {
    // A replica that is cut off refuses a watch, and still has its rows.
    if (!(error instanceof api.Problem && NOT_CURRENT.includes(error.code))) throw error;
    new LivePage(first, after).draw(table);
    setNext(first.next);
    throw new api.Problem({ code: error.code, detail: "This replica is not current, so these rows may be out of date." });
  });
  // Read again now that the watch has begun, so that no change can fall between the two.
  const page = new LivePage(await read(), after);
  setText("live", "Changes appear as this replica learns of them.", false);

  const readAt = performance.now();
  // The watch misses rows if it is narrow, even if the second read found the page to be the last.
  const isPartial = () => page.next !== null || watched !== prefix;
  const isDue = () => isPartial() && performance.now() - readAt > RESCAN_MS;
  const apply = async () => {
    for await (const item of events) {
      if (!item || item.event === "reset") return;
      page.apply(item.event === "too_large" ? { ...item.data, row: tooLarge(item.data.key) } : item.data);
    }
  };
  const draw = async () => {
    while (!signal.aborted && !isDue()) {
      if (!page.isDrawn) page.draw(table);
      setNext(page.next);
      await sleep(REDRAW_MS);
    }
  };
  await Promise.race([apply(), draw()]);
}
