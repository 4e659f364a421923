// Keeps one depot's loads on the screen, and lets a driver claim one. `table.js` draws them.

import { Client, ConditionFailed, WriteUnknown } from "tidemark-client";
import { LoadTable, element, text } from "./table.js";

/** @import { Row } from "tidemark-client" */

const REGIONS = ["us-east", "london", "sydney"];
const DEV_REPLICAS = "http://127.0.0.1:7400,http://127.0.0.1:7401,http://127.0.0.1:7402";
const URLS = (new URLSearchParams(location.search).get("replicas") ?? DEV_REPLICAS).split(",");
const [TABLE, INDEX] = ["shipments", "by_depot"];

const driver = element("driver", HTMLInputElement);
const region = element("region", HTMLSelectElement);
const depot = element("depot", HTMLSelectElement);
const message = element("message", HTMLElement);
const loads = new LoadTable(element("loads", HTMLElement), claimOrRelease);

let db = new Client(URLS);
let following = new AbortController();

/** Moves the session to the chosen region, and shows the chosen depot. */
function start() {
  const at = region.selectedIndex;
  // The nearest replica comes first. The token keeps the board from going back in time.
  db = new Client([...URLS.slice(at), ...URLS.slice(0, at)]).session(db.sessionToken);
  following.abort();
  following = new AbortController();
  void follow(db, depot.value, following.signal);
}

/**
 * @param {Client} db
 * @param {string} depot
 * @param {AbortSignal} signal
 */
async function follow(db, depot, signal) {
  const reload = async () => {
    const rows = [];
    for await (const row of db.query(TABLE, INDEX, { equals: [depot], signal })) rows.push(row);
    loads.replace(rows);
  };
  while (!signal.aborted) {
    let changes;
    try {
      // The watch starts before the query, so that no change falls between them.
      changes = await db.watch(TABLE, { signal });
      await reload();
      message.textContent = "";
      for await (const event of changes) {
        if (event.type === "reset") await reload();
        else if (event.type === "change" && event.row?.registers.depot === depot)
          loads.show(event.row);
        else loads.remove(event.key);
      }
    } catch (error) {
      changes?.close();
      if (!signal.aborted) message.textContent = `The board is not current. ${error}`;
      await new Promise((resolve) => setTimeout(resolve, 1000));
    }
  }
}

/** @param {Row} row */
async function claimOrRelease({ id: load, registers }) {
  const isClaim = registers.status === "open";
  const [ops, onlyIf] = isClaim
    ? [
        [load.set("status", "claimed"), load.set("driver", driver.value)],
        [load.equals("status", "open")],
      ]
    : [
        [load.set("status", "open"), load.unset("driver")],
        [load.equals("driver", registers.driver ?? null)],
      ];
  try {
    await db.write([...ops, load.set("region", region.value)], { onlyIf });
    message.textContent = isClaim ? `${load.key} is yours.` : `${load.key} is open again.`;
  } catch (error) {
    message.textContent = await explain(error, load);
  }
}

/**
 * @param {unknown} error
 * @param {Row["id"]} load
 */
async function explain(error, load) {
  if (error instanceof WriteUnknown)
    return `No region answered. Watch whether ${load.key} changes.`;
  if (!(error instanceof ConditionFailed)) return String(error);
  // The failure has moved the session, so this read shows who was first.
  const now = await db.get(load).catch(() => undefined);
  const winner = now?.value?.registers.driver;
  return winner ? `${text(winner)} got ${load.key} first.` : `${load.key} has just changed.`;
}

/**
 * Shows whether a region's replica takes writes.
 * @param {string} name
 * @param {number} at
 */
async function showHealth(name, at) {
  const item = element("regions", HTMLElement).appendChild(document.createElement("li"));
  for (;;) {
    const asked = fetch(`${URLS[at]}/readyz`, { signal: AbortSignal.timeout(2000) });
    const isOn = await asked.then((answer) => answer.ok).catch(() => false);
    item.textContent = `${name} is ${isOn ? "on" : "off"}`;
    item.classList.toggle("off", !isOn);
    await new Promise((resolve) => setTimeout(resolve, 1000));
  }
}

region.append(...REGIONS.map((name) => new Option(name)));
REGIONS.forEach(showHealth);
element("settings", HTMLElement).addEventListener("submit", (event) => event.preventDefault());
for (const choice of [region, depot]) choice.addEventListener("change", start);
start();
