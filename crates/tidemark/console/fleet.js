// Each region's replicas, and how far behind they are.

import { areKnown, perSecond, quantile } from "./metrics.js";
import { UNKNOWN, byId, byName, control, count, duration, element, number, rate, setChildren, setText } from "./page.js";

/** A healthy replica reports at least every 10 s, however idle. */
const SILENT_AFTER_MS = 15_000;
/** A replica that is this far behind has a full bar, and counts as late. */
const LATE_MS = 3000;
/** A larger region shows a dot for each replica, and names only those furthest behind. */
const MAX_NAMED = 6;
const NAMED_AMONG_MANY = 4;

/** @typedef {LogStatus & LogLag & {isOwn: boolean}} Replica */

/** Whether the replica is too far behind to know anything of the others. @param {ReplicaStatus} status */
export const isCutOff = ({ age_ms }) => age_ms === null || age_ms >= LATE_MS;

/** @param {Replica} replica */
function stateOf({ lag_ms, silent_ms }) {
  if (silent_ms > SILENT_AFTER_MS) return "silent";
  return lag_ms === null ? "unknown" : lag_ms >= LATE_MS ? "late" : "";
}

/** @param {Replica} replica */
const behindMs = (replica) => (stateOf(replica) === "silent" ? replica.silent_ms : (replica.lag_ms ?? 0));

/** @param {Replica} replica */
function lagOf(replica) {
  if (stateOf(replica) === "silent") return `silent ${duration(replica.silent_ms)}`;
  return `${replica.lag_may_be_more ? "≥ " : ""}${duration(replica.lag_ms)}`;
}

/** @param {Replica} replica */
function line(replica) {
  const bar = element("div");
  bar.style.width = `${Math.min(100, (100 * behindMs(replica)) / LATE_MS)}%`;
  const made = element(
    "div",
    `replica ${stateOf(replica)} ${replica.isOwn ? "own" : ""}`,
    element("span", "label", replica.name),
    element("div", "track", bar),
    element("span", "lag", lagOf(replica)),
  );
  made.title = `${replica.name}, log ${replica.log}`;
  return made;
}

/** @param {Replica} replica */
function dot(replica) {
  return Object.assign(element("span", `dot ${stateOf(replica)}`), { title: `${replica.name}: ${lagOf(replica)}` });
}

/** @param {string} region */
function writesOf(region) {
  /** @type {import("./metrics.js").Filter} */
  const isFrom = (labels) => labels.from_region === region;
  const p99 = quantile("visible_seconds", 0.99, isFrom);
  if (p99 === UNKNOWN) return "No recent writes";
  return `${rate(perSecond("visible_seconds_count", isFrom))} writes a second, visible here in ${p99}`;
}

/** @param {string} region @param {Replica[]} replicas @param {boolean} areWritesKnown */
function card(region, replicas, areWritesKnown) {
  const troubled = replicas.filter((it) => ["silent", "late"].includes(stateOf(it))).length;
  const size = count(replicas.length, "replica") + (troubled ? `, ${number(troubled)} behind` : "");
  const made = element(
    "div",
    "card region",
    element("div", "card-name", element("h3", "", region), element("span", troubled ? "quiet warning" : "quiet", size)),
    element("p", "quiet writes", areWritesKnown ? writesOf(region) : "Its writes are not known"),
  );
  let named = replicas.sort((a, b) => byName(a.name, b.name));
  if (replicas.length > MAX_NAMED) {
    made.append(element("div", "dots", ...replicas.map(dot)));
    named = replicas.toSorted((a, b) => behindMs(b) - behindMs(a)).slice(0, NAMED_AMONG_MANY);
  }
  made.append(...named.map(line));
  return made;
}

/** @param {ReplicaStatus} status @param {LogLag[]} lags */
export function drawFleet(status, lags) {
  const isBlind = isCutOff(status);
  byId("fleet-note").hidden = !isBlind;
  setText("fleet-note", "This replica is not current, so it cannot tell how the others are. Look at another's console.");
  const lagByLog = new Map(isBlind ? [] : lags.map((lag) => [lag.log, lag]));
  const unknown = { lag_ms: null, lag_may_be_more: false, silent_ms: 0 };
  // A log with no region belongs to the compactor that deletes expired rows.
  const replicas = status.logs
    .filter((log) => log.region)
    .map((log) => ({ ...unknown, ...lagByLog.get(log.log), ...log, isOwn: log.log === status.log }));
  const search = control("search");
  const draw = () => {
    const found = replicas.filter(({ name }) => name.toLowerCase().includes(search.value.toLowerCase()));
    const regions = [...Map.groupBy(found, ({ region }) => region)].sort(([a], [b]) => byName(a, b));
    const cards = regions.map(([region, replicas]) => card(region, replicas, areKnown() && !isBlind));
    setChildren("regions", cards.length ? cards : [element("p", "quiet", "No replica was found.")]);
  };
  search.hidden = replicas.length <= MAX_NAMED && !search.value;
  search.oninput = draw;
  draw();
}
