// Choosing which rows to show: the list of tables, the form, and the pages.
//
// The choice is kept in the page's address, so that it can be linked to.

import * as api from "./api.js";
import { byId, control, element, setChildren, setText, sleep } from "./page.js";
import { followQuery } from "./query.js";
import { followScan } from "./scan.js";
import { drawSheet } from "./sheet.js";

/** Listing the tables may take a cold read for each. */
const TABLES_INTERVAL_MS = 10_000;
/** The table of the README's first example, which is shown while there is none. */
const FIRST_TABLE = "shipments";
const FIELDS = /** @type {const} */ (["table", "prefix", "index", "equals", "from", "to"]);

/** @typedef {Record<typeof FIELDS[number], string>} Choice */
/**
 * Shows one page, and returns when that must be read again.
 * @typedef {(choice: Choice, after: string, setNext: (next: string | null) => void, signal: AbortSignal) => Promise<void>} Follower
 */

/** Stops whatever is keeping the page current. */
let following = new AbortController();
let hasStarted = false;
let shownTable = "";
/** @type {string[]} */
let tables = [];
/** @type {IndexStatus[]} */
let indexes = [];

/** @param {Record<string, string>} choice @param {string} text */
function link(choice, text, isCurrent = false) {
  const made = element("a", isCurrent ? "chip current" : "chip", text);
  return Object.assign(made, { href: `#${new URLSearchParams(choice)}` });
}

/** @param {IndexStatus} index */
function indexLink({ table, name, fields, state, progress }) {
  const note = state === "ready" ? "" : ` (${state}, ${Math.floor(100 * progress)}%)`;
  return link({ table, index: name }, `${name}: ${fields.join(", ")}${note}`, name === control("index").value);
}

function drawLinks() {
  setChildren("tables", tables.map((table) => link({ table }, table, table === shownTable)));
  setChildren("indexes", indexes.filter(({ table }) => table === shownTable).map(indexLink));
  byId("bounds").hidden = !control("index").value;
}

/** @param {Choice} choice @param {string[]} trail The `after` of each page up to the wanted one. */
async function showPage(choice, trail) {
  following.abort();
  following = new AbortController();
  const stopped = following.signal;
  /** @param {string | null} next */
  const setNext = (next) => {
    control("next").disabled = next === null;
    control("next").onclick = () => showPage(choice, [...trail, next ?? ""]);
    byId("paging").hidden = next === null && trail.length === 1;
  };
  control("previous").disabled = trail.length === 1;
  control("previous").onclick = () => showPage(choice, trail.slice(0, -1));
  setNext(null);
  drawSheet([], "");
  setText("live", "Loading…", false);
  while (!stopped.aborted) {
    const [round, follow] = [new AbortController(), choice.index ? followQuery : followScan];
    try {
      await follow(choice, trail[trail.length - 1], setNext, AbortSignal.any([stopped, round.signal]));
    } catch (error) {
      round.abort();
      if (stopped.aborted) return;
      const problem = error instanceof api.Problem ? error : null;
      setText("live", problem?.message ?? "This replica is not answering.", true);
      if (problem?.code === "forbidden") drawSheet([], "");
      if (problem?.code === "invalid") return;
      await sleep(1000);
    }
    round.abort();
  }
}

function showAddress() {
  const named = new URLSearchParams(location.hash.slice(1));
  const choice = /** @type {Choice} */ (Object.fromEntries(FIELDS.map((it) => [it, named.get(it) ?? ""])));
  shownTable = choice.table ||= tables[0] ?? FIRST_TABLE;
  for (const field of FIELDS) control(field).value = choice[field];
  drawLinks();
  showPage(choice, [""]);
}

async function listTables() {
  tables = await api.tables().catch(() => tables);
  drawLinks();
}

/** Starts on what the page's address names, unless it is running already. */
export async function startBrowser() {
  if (hasStarted) return;
  hasStarted = true;
  const listed = listTables();
  if (!location.hash) await listed;
  // The reader may have been quicker than the list.
  if (!control("table").value) showAddress();
  addEventListener("hashchange", showAddress);
  setInterval(() => document.hidden || listTables(), TABLES_INTERVAL_MS);
}

/** @param {IndexStatus[]} ofReplica */
export function showIndexes(ofReplica) {
  indexes = ofReplica;
  drawLinks();
}

byId("index").oninput = drawLinks;
byId("choice").onsubmit = (event) => {
  event.preventDefault();
  const values = FIELDS.map((it) => [it, it === "prefix" ? control(it).value : control(it).value.trim()]);
  history.pushState(null, "", `#${new URLSearchParams(values.filter(([, value]) => value))}`);
  showAddress();
};
