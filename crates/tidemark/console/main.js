// The console: asks for the status once a second, and hands it to each part of the page.

import * as api from "./api.js";
import { showIndexes, startBrowser } from "./browser.js";
import { drawBuckets } from "./buckets.js";
import { forgetChart } from "./chart.js";
import { drawFleet } from "./fleet.js";
import * as metrics from "./metrics.js";
import { UNKNOWN, byId, control, count, duration, number, setText, showFact, sleep } from "./page.js";
import { drawTraffic } from "./traffic.js";

const main = byId("main");

/** @typedef {"nothing" | "rows" | "everything"} Access How much a token may see. */

/** @type {Access | null} */
let access = null;

/**
 * Starts afresh if the token has lost a right, so that nothing stays of what it could see.
 * @param {Access} now
 */
async function setAccess(now) {
  if (now !== "everything") forgetChart();
  if (access !== null && access !== "nothing" && access !== now) {
    location.reload();
    await new Promise(() => {});
  }
  access = now;
  main.hidden = now === "nothing";
}

/** @param {ReplicaStatus} status @param {Overview} overview */
function showReplica(status, overview) {
  const { gatherer, snapshot } = status;
  setText("viewpoint", `as seen from ${status.name} in ${status.region}`);
  setText("health", status.ready ? "Taking writes" : "Not taking writes", !status.ready);
  const pulled = status.age_ms === null ? "not pulled yet" : `pulled ${duration(status.age_ms)} ago`;
  showFact("tide", number(status.tide), pulled);
  const standsIn = gatherer.role === "replica";
  const gathers = standsIn ? "a replica is standing in" : "joins segments into tides";
  showFact("gatherer", gatherer.name || "nobody", gathers, standsIn);
  // A replica knows only who made the last snapshot. If it or another must gather, no compactor may be left.
  const made = `snapshot at tide ${number(snapshot.tide)}`;
  if (standsIn && snapshot.compactor && snapshot.compactor !== gatherer.name) {
    showFact("compactor", UNKNOWN, `no compactor gathers; ${snapshot.compactor} made the ${made}`, true);
  } else showFact("compactor", snapshot.compactor || "nobody yet", made);
  drawBuckets(overview, snapshot.bytes, status.name);
  drawFleet(status, overview.logs);
  showIndexes(status.indexes);
  startBrowser();
}

/** @param {CompactorStatus} status @param {Overview} overview */
function showCompactor(status, overview) {
  /** @param {boolean} isThisOne */
  const who = (isThisOne) => (isThisOne ? status.name : "not this one");
  setText("viewpoint", `as seen from ${status.name}; a replica's console also has the fleet and the rows`);
  setText("health", status.gathering || status.compacting ? "At work" : "Standing by", false);
  showFact("tide", number(status.tide), `${count(Math.max(0, status.tide - status.snapshot_tide), "tide")} to fold`);
  showFact("gatherer", who(status.gathering), "joins segments into tides");
  showFact("compactor", who(status.compacting), `snapshot at tide ${number(status.snapshot_tide)}`);
  drawBuckets(overview, status.snapshot_bytes, status.name);
}

/** Shows what this process has found, and the logs at which the gatherer has had to stop. @param {Status} status */
function showAlarm(status) {
  const damaged = status.role === "replica" ? status.logs.filter((log) => log.damaged) : [];
  const findings = damaged.map((log) => `The log of ${log.name} has a lost or damaged segment.`);
  if (status.alarm) findings.push(`${status.alarm.object} is corrupt: ${status.alarm.reason}.`);
  byId("alarm").hidden = findings.length === 0;
  setText("alarm", `Alarm. ${findings.join(" ")} Run “tidemark verify” to see what is affected.`);
}

async function showEverything() {
  const status = await api.status();
  const [overview, text] = await Promise.all([api.overview(), api.metrics()]);
  await setAccess("everything");
  metrics.record(status.name, text);
  main.className = `of-${status.role}`;
  document.title = `Tidemark · ${status.name}`;
  showAlarm(status);
  drawTraffic(status);
  showFact("tidemark", number(status.tidemark), "all replicas have reported it");
  if (status.role === "replica") showReplica(status, overview);
  else showCompactor(status, overview);
}

/** A limited token may not see the status, but may browse its own rows. */
async function showOnlyRows() {
  await setAccess("rows");
  main.className = "only-rows";
  setText("health", "Limited token", false);
  startBrowser();
}

async function askForToken() {
  await setAccess("nothing");
  const [form, token] = [byId("sign-in"), control("token")];
  setText("health", "Locked", true);
  setText("refusal", api.hasToken() ? "This server does not know that token." : "");
  api.forgetToken();
  form.hidden = false;
  token.focus();
  await new Promise((submitted) => {
    form.onsubmit = (event) => submitted(event.preventDefault());
  });
  // A header cannot carry every character that a typing mistake can produce.
  api.setToken(token.value.trim().replace(/[^ -~]/g, "?"));
  token.value = "";
  form.hidden = true;
}

for (;;) {
  try {
    await showEverything();
  } catch (error) {
    const code = error instanceof api.Problem ? error.code : null;
    if (code === "unauthenticated") {
      await askForToken();
      continue;
    }
    if (code === "forbidden") {
      await showOnlyRows();
    } else {
      main.classList.add("out-of-date");
      setText("health", code === "not_ready" ? "Waiting for the bucket" : "Not answering", true);
    }
  }
  await sleep(1000);
  // No frame comes in a hidden tab, so one that was forgotten causes no work.
  await new Promise(requestAnimationFrame);
}
