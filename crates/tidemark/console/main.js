// The console: asks for the status once a second, and hands it to each part of the page.

import * as api from "./api.js";
import { drawChart } from "./chart.js";
import { drawFleet } from "./fleet.js";
import { byId, bytes, count, duration, number, setText, sleep } from "./page.js";
import { startBrowser, stopBrowser } from "./rows.js";

const main = document.querySelector("main");

function showHealth(text, isHealthy) {
  setText("health", text);
  byId("health").classList.toggle("warning", !isHealthy);
}

function showFact(id, value, note) {
  setText(id, value);
  setText(`${id}-note`, note);
}

function showSnapshot(status, { bytes: size, files }) {
  showFact("tidemark", number(status.tidemark), `${count(status.tide - status.tidemark, "tide")} behind`);
  showFact("size", bytes(size), `in ${count(files, "snapshot file")}, not counting recent tides`);
  drawChart(status.database ?? status.name, size);
}

function showReplica(status) {
  const { gatherer, snapshot } = status;
  setText("viewpoint", `as seen from ${status.name} in ${status.region}`);
  showHealth(status.ready ? "Taking writes" : "Not taking writes", status.ready);
  const pulled = status.age_ms === null ? "not pulled yet" : `pulled ${duration(status.age_ms)} ago`;
  showFact("tide", number(status.tide), pulled);
  const gathers = gatherer.role === "replica" ? "a replica is standing in" : "joins segments into tides";
  showFact("gatherer", gatherer.name || "nobody", gathers);
  byId("gatherer-note").classList.toggle("warning", gatherer.role === "replica");
  showFact("compactor", snapshot.compactor || "nobody yet", `snapshot at tide ${number(snapshot.tide)}`);
  showSnapshot(status, snapshot);
  drawFleet(status);
  startBrowser();
}

function showCompactor(status) {
  const who = (isThisOne) => (isThisOne ? status.name : "another process");
  setText("viewpoint", `as seen from ${status.name}; a replica's console also has the fleet and the rows`);
  showHealth(status.gathering || status.compacting ? "At work" : "Standing by", true);
  showFact("tide", number(status.tide), `${count(status.backlog, "tide")} to fold`);
  showFact("gatherer", who(status.gathering), "joins segments into tides");
  showFact("compactor", who(status.compacting), `snapshot at tide ${number(status.snapshot_tide)}`);
  showSnapshot(status, { bytes: status.snapshot_bytes, files: status.files });
}

/** Shows what this process has found, and the logs at which the gatherer has had to stop. */
function showAlarm({ alarm, logs = [] }) {
  const damaged = logs.filter((log) => log.damaged);
  const findings = damaged.map((log) => `The log of ${log.name} has a lost or damaged segment.`);
  if (alarm) findings.push(`${alarm.object} is corrupt: ${alarm.reason}.`);
  byId("alarm").hidden = findings.length === 0;
  setText("alarm", `Alarm. ${findings.join(" ")} Run “tidemark verify” to see what is affected.`);
}

function show(status) {
  const isReplica = status.role === "replica";
  main.hidden = false;
  main.classList.remove("out-of-date", "only-rows");
  byId("fleet").hidden = byId("browser").hidden = !isReplica;
  document.title = `Tidemark · ${status.name}`;
  showAlarm(status);
  (isReplica ? showReplica : showCompactor)(status);
}

/** A limited token may not see the status, but may browse its own rows. */
function showOnlyRows() {
  main.hidden = byId("browser").hidden = false;
  main.className = "only-rows";
  setText("viewpoint", "");
  showHealth("Limited token", true);
  startBrowser();
}

async function askForToken() {
  const form = byId("sign-in");
  stopBrowser();
  showHealth("Locked", false);
  setText("refusal", api.hasToken() ? "This server does not know that token." : "");
  api.forgetToken();
  main.hidden = true;
  form.hidden = false;
  byId("token").focus();
  await new Promise((submitted) => {
    form.onsubmit = (event) => {
      event.preventDefault();
      submitted();
    };
  });
  // A header cannot carry every character that a typing mistake can produce.
  api.setToken(byId("token").value.trim().replace(/[^ -~]/g, "?"));
  form.reset();
  form.hidden = true;
}

for (;;) {
  const answer = await api.status().catch((error) => error);
  if (answer.code === "unauthenticated") {
    await askForToken();
    continue;
  }
  if (answer.code === "forbidden") {
    showOnlyRows();
  } else if (answer instanceof Error) {
    main.classList.add("out-of-date");
    showHealth(answer.code === "not_ready" ? "Waiting for the bucket" : "Not answering", false);
  } else {
    show(answer);
  }
  await sleep(1000);
}
