// Each bucket's health and size, and whether one more can be lost.

import { drawChart } from "./chart.js";
import { UNKNOWN, bytes, count, duration, element, setChildren, setText, showFact, sum } from "./page.js";

const ROLES = { home: "home", mirror: "mirror", quorum: "one of a quorum" };

/** @param {Place} place */
function troubleOf({ error, missing_files }) {
  return error ?? (missing_files ? `lacks ${count(missing_files, "snapshot file")}` : null);
}

/** @param {Place} place */
function card(place) {
  const trouble = troubleOf(place);
  const answers = place.round_trip_ms === null ? "asking" : `answers in ${duration(place.round_trip_ms)}`;
  const state = element("p", trouble ? "state warning" : "state", trouble ?? answers);
  const size = place.bytes === null || place.error ? "" : `${bytes(place.bytes)} in ${count(place.objects ?? 0, "object")}`;
  const unused = "This replica does not use it. A compactor's console shows every mirror.";
  return element(
    "div",
    trouble ? "card bucket failing" : "card bucket",
    element("div", "card-name", element("h3", "", place.name || "The bucket"), element("span", "quiet", ROLES[place.role])),
    ...(place.used ? [state, element("p", "quiet", size)] : [element("p", "quiet", unused)]),
  );
}

/** What another loss would do, and whether that is a warning. @param {Overview} overview @returns {[string, boolean]} */
function verdict({ places, spare_places }) {
  if (places[0].role === "quorum") {
    if (places.filter((place) => place.error).length > 1) return ["Too few buckets answer, so this process cannot write.", true];
    if (spare_places === 0 || places.some(troubleOf)) return ["No more buckets can be lost.", true];
    return [spare_places === null ? "" : "Any one bucket can be lost, with no loss of writes.", false];
  }
  if (places[0].error) return ["The home is failing, and all writes need it.", true];
  if (troubleOf(places[0])) return ["The home lacks files of the snapshot.", true];
  if (places.some(troubleOf)) return ["A mirror is failing, and may lack writes if it is promoted.", true];
  if (places.length === 1) return ["There is one, so none can be lost.", false];
  if (!places.slice(1).some((place) => place.used)) {
    return ["This replica uses no mirror, so it cannot tell how they are. Without the home, writes stop.", false];
  }
  return ["A mirror can be lost. Without the home, writes stop until a mirror is promoted.", false];
}

/** @param {Overview} overview @param {number} snapshotBytes @param {string} viewpoint The process's name. */
export function drawBuckets(overview, snapshotBytes, viewpoint) {
  if (overview.places.length === 0) return;
  setChildren("places", overview.places.map(card));
  setText("spare", ...verdict(overview));

  const listed = overview.places.filter((place) => place.bytes !== null && !place.error);
  const isAwaited = overview.places.some((place) => place.used && place.bytes === null && !place.error);
  if (isAwaited || listed.length === 0) return showFact("size", UNKNOWN, isAwaited ? "listing" : "");
  const size = sum(listed.map((place) => place.bytes ?? 0));
  const of = listed.length < overview.places.length ? ` of ${overview.places.length}` : "";
  showFact("size", bytes(size), `in ${count(listed.length, "bucket")}${of}; one copy of the rows is ${bytes(snapshotBytes)}`);
  drawChart(viewpoint, size);
}
