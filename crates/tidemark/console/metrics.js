// Rates and quantiles of this process's metrics, as Prometheus would compute them.

import { UNKNOWN, duration, sum } from "./page.js";

const WINDOW_MS = 15_000;
/** A quantile in a wider bucket is given as its bounds, since interpolation could be far off. */
const MAX_BUCKET_SECONDS = 2;

/** @typedef {{at: number, values: Map<string, number>}} Scrape */
/** @typedef {(labels: Record<string, string>) => boolean} Filter */

/** The scrapes of the last window, oldest first. @type {Scrape[]} */
let scrapes = [];
let source = "";

/** Adds the `text` that the process `name` has just given. @param {string} name @param {string} text */
export function record(name, text) {
  const lines = text.matchAll(/^tidemark_(\w+(?:_total|_bucket|_count)(?:\{.*\})?) (\S+)$/gm);
  const values = new Map([...lines].map(([, series, value]) => [series, Number(value)]));
  const [at, last] = [performance.now(), scrapes.at(-1)];
  const hasRestarted = [...(last?.values ?? [])].some(([series, value]) => (values.get(series) ?? 0) < value);
  // A balancer may have chosen another process.
  if (hasRestarted || name !== source) scrapes = [];
  scrapes = [...scrapes.filter((it) => it === last || at - it.at < WINDOW_MS), { at, values }];
  source = name;
}

/** Whether there have been enough scrapes for a rate. */
export const areKnown = () => scrapes.length > 1 && scrapes[0].values.size > 0;

/** Why there is no rate. */
export const whyUnknown = () => (scrapes.at(-1)?.values.size === 0 ? "/metrics is not available" : "measuring");

/** @param {string} series @returns {Record<string, string>} */
function labelsOf(series) {
  const pairs = [...series.matchAll(/(\w+)="((?:[^"\\]|\\.)*)"/g)];
  return Object.fromEntries(pairs.map(([, name, value]) => [name, value.replace(/\\(.)/g, "$1")]));
}

/** How fast each series of the counter `name` rises. @param {string} name @param {Filter} filter */
function ratesOf(name, filter) {
  if (!areKnown()) return [];
  const [first, last] = [scrapes[0], scrapes[scrapes.length - 1]];
  const seconds = (last.at - first.at) / 1000;
  return [...last.values]
    .filter(([series]) => series.split("{", 1)[0] === name)
    .map(([series, value]) => ({ labels: labelsOf(series), rate: (value - (first.values.get(series) ?? 0)) / seconds }))
    .filter(({ labels }) => filter(labels));
}

/** The rise of a counter in a second. @param {string} name @param {Filter} [filter] */
export function perSecond(name, filter = () => true) {
  return sum(ratesOf(name, filter).map(({ rate }) => rate));
}

/**
 * A quantile of a histogram of seconds, in words. It is `UNKNOWN` if there are no recent samples.
 * @param {string} name @param {number} share @param {Filter} [filter]
 */
export function quantile(name, share, filter = () => true) {
  const byBound = Map.groupBy(ratesOf(`${name}_bucket`, filter), ({ labels }) => Number(labels.le));
  const wanted = share * perSecond(`${name}_count`, filter);
  if (wanted === 0) return UNKNOWN;
  let [lower, below] = [0, 0];
  for (const [upper, series] of [...byBound].filter(([it]) => isFinite(it)).sort(([a], [b]) => a - b)) {
    const upTo = sum(series.map(({ rate }) => rate));
    if (upTo >= wanted && upper - lower > MAX_BUCKET_SECONDS) return `${lower} s to ${duration(1000 * upper)}`;
    if (upTo >= wanted) return duration(1000 * (lower + ((upper - lower) * (wanted - below)) / (upTo - below)));
    [lower, below] = [upper, upTo];
  }
  return `over ${duration(1000 * lower)}`;
}
