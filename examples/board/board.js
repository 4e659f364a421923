// Keeps one depot's loads on the screen, and lets a driver claim one. `table.js` draws them.

import { Client, ConditionFailed, WriteUnknown } from "tidemark-client";
import { LoadTable, element, holderOf, sleep } from "./table.js";

/** @import { LiveQuery, Row } from "tidemark-client" */
/** @import { Action } from "./table.js" */
/** @typedef {{ key: string, holder: string | undefined }} Holding Who has a load, if anyone. */

const REGIONS = ["us-east", "london", "sydney"];
const DEV_REPLICAS = "http://127.0.0.1:7400,http://127.0.0.1:7401,http://127.0.0.1:7402";
const URLS = (new URLSearchParams(location.search).get("replicas") ?? DEV_REPLICAS).split(",");
const [TABLE, INDEX] = ["shipments", "by_depot"];

const driver = element("driver", HTMLInputElement);
const region = element("region", HTMLSelectElement);
const depot = element("depot", HTMLSelectElement);
const notice = element("notice", HTMLElement);
const message = element("message", HTMLElement);
const loads = new LoadTable(element("loads", HTMLElement), act, (key) =>
  tell(`${key} has just moved under your pointer, so nothing was done. Press again if you meant it.`),
);

let db = new Client(URLS);
let following = new AbortController();
/** The URLs of the replicas that take no writes. @type {Set<string>} */
const off = new Set();
/** What the message says of a load. @type {Holding | undefined} */
let told;

const driverName = () => driver.value.trim();

/** @param {string} words @param {Holding} [about] */
function tell(words, about) {
  [message.textContent, told] = [words, about];
}

/** Takes back a message that is no longer true. @param {Holding} about @param {Row | null} row */
function checkMessage(about, row) {
  if (about.holder !== holderOf(row)) tell("");
}

/** @param {boolean} isCurrent @param {string} words */
function showNotice(isCurrent, words) {
  loads.body.ariaBusy = `${!isCurrent}`;
  notice.textContent = words;
}

/** Moves the session to the nearest region that is on, and shows the chosen depot. */
function start() {
  const at = region.selectedIndex;
  const urls = [...URLS.slice(at), ...URLS.slice(0, at)];
  urls.sort((a, b) => Number(off.has(a)) - Number(off.has(b)));
  // The token keeps the board from going back in time.
  db = new Client(urls).session(db.sessionToken);
  following.abort();
  following = new AbortController();
  showNotice(false, `The board is not current. Loading ${depot.value}…`);
  void follow(db, depot.value, following.signal);
}

/**
 * @param {Client} db
 * @param {string} depot
 * @param {AbortSignal} signal
 */
async function follow(db, depot, signal) {
  while (!signal.aborted) {
    let live;
    try {
      live = await db.liveQuery(TABLE, INDEX, { equals: [depot], signal });
      signal.throwIfAborted();
      show(live);
      for await (const event of live) {
        signal.throwIfAborted();
        show(live, event.type === "reset" ? undefined : event.key);
      }
    } catch (error) {
      live?.close();
      if (!signal.aborted) showNotice(false, `The board is not current. ${error}`);
      await sleep(1000);
    }
  }
}

/**
 * Draws the load that has `changed`, or else all.
 * @param {LiveQuery} live
 * @param {string} [changed]
 */
function show({ rows, tooLarge }, changed) {
  if (changed === undefined) loads.replace([...rows.values()]);
  else loads.change(changed, rows.get(changed) ?? null);
  // The list may be behind the read that a message came from, so only the load's own change counts.
  if (told && (changed ?? told.key) === told.key) checkMessage(told, rows.get(told.key) ?? null);
  showNotice(true, tooLarge.size > 0 ? `Too large to show: ${[...tooLarge].join(", ")}.` : "");
}

/** @param {Action} action @param {Row} row */
async function act(action, { id: load, registers }) {
  const [session, name] = [db, driverName()];
  tell(name ? "" : "Type your name first.");
  if (!name) return driver.focus();
  const [ops, onlyIf] =
    action === "Claim"
      ? [
          [load.set("status", "claimed"), load.set("driver", name)],
          [load.equals("status", "open"), load.equals("depot", registers.depot ?? null)],
        ]
      : [
          [load.set("status", "open"), load.unset("driver")],
          [load.equals("status", "claimed"), load.equals("driver", name)],
        ];
  let isSaved = true;
  try {
    await session.write([...ops, load.set("region", region.value)], { onlyIf });
  } catch (error) {
    if (error instanceof WriteUnknown)
      return tell(`No region answered. Watch whether ${load.key} changes.`);
    if (!(error instanceof ConditionFailed)) return tell(`${load.key} is unchanged. ${error}`);
    isSaved = false;
  }
  // Either answer has moved the session, so this read shows who has the load now.
  const now = await session.get(load).catch(() => undefined);
  if (!now) return tell(`Your ${action} of ${load.key} was ${isSaved ? "saved" : "too late"}.`);
  const about = { key: load.key, holder: holderOf(now.value) };
  tell(outcome(action, isSaved, about), about);
}

/**
 * @param {Action} action
 * @param {boolean} isSaved
 * @param {Holding} now
 */
function outcome(action, isSaved, { key, holder }) {
  if (holder === undefined)
    return action === "Release" && isSaved ? `${key} is open again.` : `${key} has just changed.`;
  if (holder === driverName()) return `${key} is yours.`;
  return action === "Claim" && !isSaved ? `${holder} got ${key} first.` : `${holder} has ${key}.`;
}

/**
 * Shows whether a region's replica takes writes.
 * @param {string} name
 * @param {number} at
 */
async function showHealth(name, at) {
  const item = element("regions", HTMLElement).appendChild(document.createElement("li"));
  item.textContent = `${name} …`;
  for (const url = URLS[at]; ; await sleep(1000)) {
    const asked = fetch(`${url}/readyz`, { signal: AbortSignal.timeout(2000) });
    const isOn = await asked.then((answer) => answer.ok).catch(() => false);
    item.textContent = `${name} is ${isOn ? "on" : "off"}`;
    item.classList.toggle("off", !isOn);
    if (isOn !== off.has(url)) continue;
    off[isOn ? "delete" : "add"](url);
    // The watch of a paused replica would look current for 12 s more.
    start();
  }
}

region.append(...REGIONS.map((name) => new Option(name)));
// Each tab keeps its own choices across a reload.
for (const choice of [driver, region, depot]) {
  choice.value = sessionStorage.getItem(choice.id) ?? choice.value;
  choice.addEventListener("input", () => sessionStorage.setItem(choice.id, choice.value));
}
element("settings", HTMLElement).addEventListener("submit", (event) => event.preventDefault());
driver.addEventListener("input", () => {
  loads.setViewer(driverName());
  tell("");
});
region.addEventListener("change", start);
depot.addEventListener("change", () => {
  loads.replace([]);
  start();
});
loads.setViewer(driverName());
REGIONS.forEach(showHealth);
start();
