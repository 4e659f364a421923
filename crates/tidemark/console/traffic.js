// The rates, times and cost at the top of the page.

import { isCutOff } from "./fleet.js";
import { areKnown, perSecond, quantile, whyUnknown } from "./metrics.js";
import { UNKNOWN, dollars, number, rate, showFact } from "./page.js";

const SECONDS_PER_DAY = 86_400;
const READS = ["get", "fields", "read", "scan", "query"];
/** The problems that are the database's. The others are answers to what the caller asked. */
const FAILURES = ["overloaded", "not_ready", "bucket_unreachable", "behind_session", "unavailable", "timeout", "corrupt"];

/** @param {Status} status */
function showCost(status) {
  const perDay = perSecond("store_dollars_total") * SECONDS_PER_DAY;
  const replicas = status.role === "replica" ? status.logs.filter((log) => log.region).length : 0;
  const requests = `${rate(perSecond("store_requests_total"))} requests a second`;
  const note = replicas > 1 ? `${dollars(perDay * replicas)} for ${number(replicas)} like it, plus compactors` : requests;
  showFact("cost", dollars(perDay), note);
}

/** @param {ReplicaStatus} status */
function showReplica(status) {
  /** @param {string[]} calls @param {string[]} [codes] */
  const calls = (calls, codes) =>
    perSecond("http_requests_total", ({ call, code }) => calls.includes(call) && (!codes || codes.includes(code)));

  const [writes, failed] = [perSecond("visible_seconds_count"), calls([...READS, "write"], FAILURES)];
  const here = `${rate(calls(["write"]))} at this replica`;
  if (isCutOff(status)) {
    showFact("writes", UNKNOWN, here);
    showFact("visible", UNKNOWN, "this replica is not current", true);
  } else {
    showFact("writes", rate(writes), `in all regions; ${here}`);
    const [median, saved] = [quantile("visible_seconds", 0.5), quantile("save_seconds", 0.99)];
    const note = `median ${median}${saved === UNKNOWN ? "" : `; saved in ${saved}`}`;
    showFact("visible", quantile("visible_seconds", 0.99), writes ? note : "no recent writes");
  }
  showFact("reads", rate(calls(READS)), failed ? `${rate(failed)} calls a second fail` : "no calls fail", failed > 0);
}

/** @param {Status} status */
export function drawTraffic(status) {
  if (!areKnown()) {
    for (const id of ["writes", "visible", "reads", "cost"]) showFact(id, UNKNOWN, whyUnknown());
    return;
  }
  showCost(status);
  if (status.role === "replica") showReplica(status);
  else showFact("writes", rate(perSecond("gathered_writes_total")), "gathered by this process");
}
