// The row browser: one page of a table, kept current by a watch.

import * as api from "./api.js";
import { byId, element, setText, sleep } from "./page.js";

const PAGE = 20;
const MAX_COLUMNS = 24;
/** How often a page that is part of a larger table is read again, to see if its edges have moved. */
const RESCAN_MS = 5000;
const KINDS = { registers: "register", counters: "counter", sets: "set" };

/** Which page is wanted. `trail` has the `after` of each page up to it. */
let place = null;
/** Stops whatever is keeping that page current. */
let following = null;
/** The page as it is shown. */
let shown = { rows: new Map(), next: null };
/** When each row last changed, for as long as it is highlighted. */
const changed = new Map();
let drawing = null;

const utf8 = new TextEncoder();

/** Orders keys as the database does, by their UTF-8 bytes. */
function compare(a, b) {
  return indexedDB.cmp(utf8.encode(a), utf8.encode(b));
}

/** What is shown in place of a row that must be read in pages. */
function tooLarge(key) {
  return { key, isTooLarge: true, registers: {}, counters: {}, sets: {} };
}

/** All the rows of a page, in key order. */
function rowsOf({ rows, too_large = [] }) {
  return [...rows, ...too_large.map(tooLarge)].sort((a, b) => compare(a.key, b.key));
}

/**
 * The narrowest prefix that covers a page. A replica reads every changed row that is watched, and
 * a whole table may change thousands of times a second.
 */
function narrowest(prefix, page) {
  if (page.next === null) return prefix;
  const [first, last] = [[...rowsOf(page)[0].key], [...page.next]];
  const differs = first.findIndex((letter, index) => letter !== last[index]);
  return (differs < 0 ? first : first.slice(0, differs)).join("");
}

function apply({ key, row }, after) {
  if (compare(key, after) <= 0 || (shown.next !== null && compare(key, shown.next) > 0)) return;
  if (row) shown.rows.set(key, row);
  else shown.rows.delete(key);
  changed.set(key, performance.now());
  if (shown.rows.size > PAGE) {
    const keys = [...shown.rows.keys()].sort(compare);
    shown.rows.delete(keys.pop());
    shown.next = keys.at(-1);
  }
  drawing ??= setTimeout(draw, 100);
}

/** Shows the page and applies changes to it, until it has to be read again. */
async function followOnce({ table, prefix, trail }, signal) {
  const after = trail.at(-1);
  const read = () => api.scan(table, { prefix, after, limit: PAGE }, signal);
  const watched = narrowest(prefix, await read());
  const events = await api.watch(table, watched, signal);
  // Read again now that the watch has begun, so that no change can fall between the two.
  const page = await read();
  shown = { rows: new Map(rowsOf(page).map((row) => [row.key, row])), next: page.next };
  draw();
  showState("Changes appear as this replica learns of them.", true);

  const readAt = performance.now();
  // The watch misses rows if it is narrow, even if the second read found the page to be the last.
  const isPartial = () => shown.next !== null || watched !== prefix;
  const isDue = () => isPartial() && performance.now() - readAt > RESCAN_MS;
  const applying = (async () => {
    for await (const { event, data } of events) {
      if (event === "reset" || signal.aborted) return;
      apply(event === "too_large" ? { key: data.key, row: tooLarge(data.key) } : data, after);
    }
  })();
  const due = (async () => {
    while (!signal.aborted && !isDue()) await sleep(500);
  })();
  await Promise.race([applying, due]);
}

async function follow(wanted, stopped) {
  while (!stopped.aborted) {
    const round = new AbortController();
    try {
      await followOnce(wanted, AbortSignal.any([stopped, round.signal]));
    } catch (error) {
      if (stopped.aborted) return;
      showState(error.code ? error.message : "This replica is not answering.", false);
      if (error.code === "invalid") return;
      await sleep(1000);
    } finally {
      round.abort();
    }
  }
}

function showState(text, isHealthy) {
  setText("live", text);
  byId("live").classList.toggle("warning", !isHealthy);
}

function cell(kind, value) {
  if (value === undefined) return element("td");
  if (kind === "sets") {
    return element("td", "", ...value.map((member) => element("span", "member", member)));
  }
  const isText = typeof value === "string";
  const text = isText ? value : JSON.stringify(value);
  const made = element("td", kind === "counters" ? "counter" : isText ? "" : "literal", text);
  made.title = text;
  return made;
}

/** A column for each field of any row. The three kinds of field may share a name. */
function columnsOf(rows) {
  const ofKind = (kind) => {
    const names = new Set(rows.flatMap((row) => Object.keys(row[kind])));
    return [...names].sort().map((name) => ({ kind, name }));
  };
  return Object.keys(KINDS).flatMap(ofKind).slice(0, MAX_COLUMNS);
}

function highlight(line, key) {
  const FADE_MS = 1500;
  const age = performance.now() - (changed.get(key) ?? -Infinity);
  if (age >= FADE_MS || matchMedia("(prefers-reduced-motion)").matches) return changed.delete(key);
  // Rows are drawn afresh each time, so a fade continues from where it was.
  const fade = line.animate({ backgroundColor: ["var(--shallows)", "transparent"] }, FADE_MS);
  fade.currentTime = age;
}

function draw() {
  drawing = null;
  const rows = [...shown.rows.values()].sort((a, b) => compare(a.key, b.key));
  const columns = columnsOf(rows);
  const headings = columns.map(({ kind, name }) => {
    return Object.assign(element("th", KINDS[kind], name), { title: `a ${KINDS[kind]}` });
  });
  byId("columns").replaceChildren(element("th", "", "key"), ...headings);
  byId("rows").replaceChildren();
  for (const row of rows) {
    const field = ({ kind, name }) => (Object.hasOwn(row[kind], name) ? row[kind][name] : undefined);
    const cells = row.isTooLarge
      ? [Object.assign(element("td", "literal", "too large to show"), { colSpan: columns.length || 1 })]
      : columns.map((column) => cell(column.kind, field(column)));
    highlight(byId("rows").appendChild(element("tr", "", element("th", "", row.key), ...cells)), row.key);
  }
  for (const key of changed.keys()) if (!shown.rows.has(key)) changed.delete(key);

  byId("columns").hidden = rows.length === 0;
  byId("no-rows").hidden = rows.length > 0;
  setText("no-rows", `No rows here in “${place.table}”. They will appear as they are written.`);
  byId("previous").disabled = place.trail.length === 1;
  byId("next").disabled = shown.next === null;
  byId("paging").hidden = byId("previous").disabled && byId("next").disabled;
}

function go(wanted) {
  stopBrowser();
  place = wanted;
  shown = { rows: new Map(), next: null };
  byId("rows").replaceChildren();
  byId("next").disabled = byId("previous").disabled = true;
  byId("table").value = place.table;
  byId("prefix").value = place.prefix;
  following = new AbortController();
  follow(place, following.signal);
}

/** Starts on the table that the page's address names, unless it is running already. */
export function startBrowser() {
  if (following) return;
  const named = new URLSearchParams(location.hash.slice(1));
  go({ table: named.get("table") ?? "shipments", prefix: named.get("prefix") ?? "", trail: [""] });
}

export function stopBrowser() {
  following?.abort();
  following = null;
}

byId("query").onsubmit = (event) => {
  event.preventDefault();
  const wanted = { table: byId("table").value.trim(), prefix: byId("prefix").value };
  history.replaceState(null, "", `#${new URLSearchParams(wanted)}`);
  go({ ...wanted, trail: [""] });
};
byId("next").onclick = () => go({ ...place, trail: [...place.trail, shown.next] });
byId("previous").onclick = () => go({ ...place, trail: place.trail.slice(0, -1) });
