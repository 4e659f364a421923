// Each region's replicas, and how far behind they are.

import { byId, count, duration, element } from "./page.js";

/** A healthy replica raises its floor at least every 10 s, however idle. */
const SILENT_AFTER_MS = 15_000;
/** A larger region shows a dot for each replica, and names only those furthest behind. */
const MAX_NAMED = 6;
/** Bars are drawn against at least this many tides, so that a small lag looks small. */
const MIN_SCALE = 100;

/** For each live log: its floor, and for how long that has not changed. */
let floors = new Map();
let lastTide = null;

const byName = (a, b) => a.localeCompare(b, "en", { numeric: true });

/** Adds to each log how long it has been silent. Without new tides, nothing can be said of that. */
function withSilence(status) {
  const now = performance.now();
  const elapsed = lastTide && status.tide > lastTide.tide ? Math.min(now - lastTide.at, 3000) : 0;
  if (status.tide !== lastTide?.tide) lastTide = { tide: status.tide, at: now };

  const known = floors;
  floors = new Map();
  return status.logs.map((log) => {
    const floor = status.tide - log.lag_tides;
    const before = known.get(log.log);
    const stillFor = before?.floor === floor ? before.stillFor + elapsed : 0;
    floors.set(log.log, { floor, stillFor });
    return { ...log, stillFor, silent: stillFor > SILENT_AFTER_MS, own: log.log === status.log };
  });
}

function describe(replica) {
  return `${replica.name}: log ${replica.log}, ${count(replica.lag_tides, "tide")} behind`;
}

function line(replica, scale) {
  const bar = element("div");
  bar.style.width = `${(100 * replica.lag_tides) / scale}%`;
  const lag = replica.silent ? `silent ${duration(replica.stillFor)}` : count(replica.lag_tides, "tide");
  const made = element(
    "div",
    "replica",
    element("span", "label", replica.name),
    element("div", "track", bar),
    element("span", "lag", lag),
  );
  made.classList.toggle("silent", replica.silent);
  made.classList.toggle("own", replica.own);
  made.title = describe(replica);
  return made;
}

function dot(replica, scale) {
  const made = element("span", replica.silent ? "dot silent" : "dot");
  made.style.opacity = replica.silent ? 1 : 0.25 + (0.75 * replica.lag_tides) / scale;
  made.title = describe(replica);
  return made;
}

function card(region, replicas, scale) {
  const heading = element(
    "div",
    "region-name",
    element("h3", "", region),
    element("span", "quiet", count(replicas.length, "replica")),
  );
  const made = element("div", "card region", heading);
  let named = replicas.sort((a, b) => byName(a.name, b.name));
  if (replicas.length > MAX_NAMED) {
    made.append(element("div", "dots", ...replicas.map((replica) => dot(replica, scale))));
    named = replicas.toSorted((a, b) => b.lag_tides - a.lag_tides).slice(0, 3);
  }
  made.append(...named.map((replica) => line(replica, scale)));
  return made;
}

export function drawFleet(status) {
  // A log with no region belongs to the compactor that deletes expired rows.
  const replicas = withSilence(status).filter((log) => log.region);
  const scale = Math.max(MIN_SCALE, ...replicas.map((replica) => replica.lag_tides));
  const regions = [...new Set(replicas.map((replica) => replica.region))].sort(byName);
  const inRegion = (region) => replicas.filter((replica) => replica.region === region);
  byId("regions").replaceChildren(...regions.map((region) => card(region, inRegion(region), scale)));
}
