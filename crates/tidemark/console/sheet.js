// Draws rows as a table, with a column for each field.

import { byId, count, element, number, setChildren, setText } from "./page.js";

export const PAGE_SIZE = 20;
/** A row may have megabytes. Whatever these limits leave out is marked. */
const MAX_COLUMNS = 100;
const MAX_TEXT_LENGTH = 2000;
const MAX_MEMBERS = 30;
const FADE_MS = 1500;
const KINDS = /** @type {const} */ (["registers", "counters", "sets"]);

/** @typedef {{kind: typeof KINDS[number], name: string}} Column */

/** What is shown in place of a row that must be read in pages. @param {string} key @returns {Row} */
export function tooLarge(key) {
  return { key, isTooLarge: true, registers: {}, counters: {}, sets: {} };
}

/** @param {Page} page */
export const rowsOf = ({ rows, too_large = [] }) => [...rows, ...too_large.map(tooLarge)];

/**
 * Text that would look like other text, or like none, is quoted and escaped as in JSON.
 * @param {string} text
 */
function legible(text) {
  // A joiner is part of many emoji and scripts.
  const unseen = /[^\S ]|[\p{Cc}\p{Cs}]|(?![\u200c\u200d])\p{Cf}/gu;
  if (!/^$|^[ "]| $/.test(text) && text.search(unseen) < 0) return text;
  /** @param {string} letter */
  const escape = (letter) => letter.replace(/[^]/g, (unit) => `\\u${unit.charCodeAt(0).toString(16).padStart(4, "0")}`);
  return JSON.stringify(text).replace(unseen, escape);
}

/** @param {Row} row @param {Column} column */
function cell(row, { kind, name }) {
  if (!Object.hasOwn(row[kind], name)) return element("td");
  if (kind === "sets") {
    const members = row.sets[name];
    const shown = members.slice(0, MAX_MEMBERS).map((member) => element("span", "member", legible(member)));
    const rest = members.length - shown.length;
    if (rest) shown.push(element("span", "warning", `and ${number(rest)} more`));
    return element("td", "members", element("div", "", ...shown));
  }
  const value = row[kind][name];
  const isText = typeof value === "string";
  const whole = isText ? legible(value) : JSON.stringify(value);
  const text = whole.length > MAX_TEXT_LENGTH ? `${whole.slice(0, MAX_TEXT_LENGTH)}…` : whole;
  return Object.assign(element("td", kind === "counters" ? "counter" : isText ? "" : "literal", text), { title: text });
}

/** The three kinds of field may share a name. @param {Row[]} rows @returns {Column[]} */
function columnsOf(rows) {
  return KINDS.flatMap((kind) => {
    const names = new Set(rows.flatMap((row) => Object.keys(row[kind])));
    return [...names].sort().map((name) => ({ kind, name }));
  });
}

/** @param {Column} column @param {Column[]} columns */
function heading({ kind, name }, columns) {
  const singular = kind.slice(0, -1);
  const isShared = columns.some((other) => other.name === name && other.kind !== kind);
  const label = element("span", "", legible(name), isShared ? ` (${singular})` : "");
  return Object.assign(element("th", singular, label), { title: `a ${singular}` });
}

/** @param {Element} line @param {number} changedAt */
function highlight(line, changedAt) {
  const age = performance.now() - changedAt;
  if (age >= FADE_MS || matchMedia("(prefers-reduced-motion)").matches) return;
  // Rows are drawn afresh each time, so a fade continues from where it was.
  line.animate({ backgroundColor: ["var(--shallows)", "transparent"] }, FADE_MS).currentTime = age;
}

/**
 * @param {Row[]} rows
 * @param {string} ifEmpty What to say if there are none.
 * @param {Map<string, number>} [changedAt] When rows have changed, by their keys.
 */
export function drawSheet(rows, ifEmpty, changedAt = new Map()) {
  const all = columnsOf(rows);
  const columns = all.slice(0, MAX_COLUMNS);
  const lines = rows.map((row) => {
    const cells = row.isTooLarge
      ? [Object.assign(element("td", "literal", "too large to show"), { colSpan: columns.length || 1 })]
      : columns.map((column) => cell(row, column));
    return element("tr", "", element("th", "", element("span", "", legible(row.key))), ...cells);
  });
  setChildren("columns", rows.length ? [element("th", "", "key"), ...columns.map((it) => heading(it, all))] : []);
  setChildren("rows", lines);
  rows.forEach(({ key }, at) => highlight(byId("rows").children[at], changedAt.get(key) ?? -Infinity));
  const rest = all.length - columns.length;
  byId("cut").hidden = rest === 0;
  setText("cut", `This page has ${count(rest, "more field")} than the ${MAX_COLUMNS} shown. “tidemark get” prints a whole row.`);
  byId("no-rows").hidden = rows.length > 0 || !ifEmpty;
  setText("no-rows", ifEmpty);
}
