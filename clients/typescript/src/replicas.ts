/** Which replicas seem to work, and so the order in which to try them. No I/O. */

import { Home } from "./keys.js";

/** The interval at which an avoided replica is asked whether it is ready doubles between these. */
const MIN_PROBE_INTERVAL_MS = 1000;
const MAX_PROBE_INTERVAL_MS = 4000;
/** A write from the far side of the world takes well under this. */
const MIN_SHORT_TIMEOUT_MS = 1250;
/** After this a query searches again, since a nearer replica may have got the index. */
const INDEX_SEARCH_INTERVAL_MS = 60_000;

/** A `degraded` replica answers, but is stale or not ready. */
export type Health = "working" | "degraded" | "unresponsive";

const RANK = { working: 0, degraded: 1, unresponsive: 2 };
const ASK_AGAIN_AFTER_MS = {
  working: -Infinity,
  degraded: MIN_PROBE_INTERVAL_MS,
  unresponsive: MAX_PROBE_INTERVAL_MS,
};

/** What the sessions of one client know of one replica. */
export class Replica {
  readonly url: string;
  readonly home = new Home();
  health: Health = "working";
  /** When a call last showed the health, or set out to. */
  triedAt = 0;
  /** Until when a task waits for the silent replica to be ready again. */
  #awaitedUntil = 0;
  #probedAt = 0;
  #probeIntervalMs = MIN_PROBE_INTERVAL_MS;
  /** About how long its slower successful requests have taken lately. */
  #latencyMs = 0;

  constructor(url: string) {
    const parts = URL.canParse(url) && !/[?#]/.test(url) ? new URL(url) : undefined;
    if (!parts || !/^https?:$/.test(parts.protocol) || parts.username || parts.password) {
      throw new TypeError(`${JSON.stringify(url)} is not a URL such as http://127.0.0.1:7400`);
    }
    this.url = parts.href.replace(/\/+$/, "");
  }

  setHealth(health: Health): void {
    this.triedAt = performance.now();
    if (this.health === "working") {
      [this.#probedAt, this.#probeIntervalMs] = [this.triedAt, MIN_PROBE_INTERVAL_MS];
    }
    this.health = health;
    if (health === "working") this.#awaitedUntil = 0;
    else this.home.forget();
  }

  /** Until when the caller should wait for this replica, if it is silent and nobody else does. */
  takeWait(): number | undefined {
    if (this.health !== "unresponsive" || performance.now() < this.#awaitedUntil) return undefined;
    this.#awaitedUntil = performance.now() + MAX_PROBE_INTERVAL_MS;
    return this.#awaitedUntil;
  }

  /** Says whether a probe is due, and if so schedules the next. */
  takeProbe(): boolean {
    if (performance.now() < this.#probedAt + this.#probeIntervalMs) return false;
    this.#probedAt = performance.now();
    this.#probeIntervalMs = Math.min(2 * this.#probeIntervalMs, MAX_PROBE_INTERVAL_MS);
    return true;
  }

  /** Notes a request that succeeded. The estimate rises quickly and falls slowly. */
  noteLatency(elapsedMs: number): void {
    this.#latencyMs += (elapsedMs - this.#latencyMs) / (elapsedMs > this.#latencyMs ? 4 : 32);
  }

  /**
   * How long it gets before another replica is tried. That grows when it is slow, so that an
   * overloaded fleet is not sent everything twice.
   */
  get shortTimeoutMs(): number {
    return Math.max(MIN_SHORT_TIMEOUT_MS, 3 * this.#latencyMs);
  }
}

/** The replicas of `order`, which still holds among equals. */
export function betterFirst(order: readonly Replica[]): Replica[] {
  return [...order].sort((a, b) => RANK[a.health] - RANK[b.health]);
}

/** A client's replicas, nearest first. */
export class Replicas {
  readonly all: readonly Replica[];
  readonly #indexHosts = new Map<string, { replica: Replica; foundAt: number }>();

  constructor(urls: readonly string[]) {
    if (urls.length === 0) throw new TypeError("name at least one replica");
    this.all = urls.map((url) => new Replica(url));
  }

  /** Every replica: the better ones first, and among equals the nearer. */
  order(): Replica[] {
    return betterFirst(this.all);
  }

  /** As `order`, without those that are unresponsive and resting, unless none is left. */
  orderWithout(isResting: (replica: Replica) => boolean): Replica[] {
    const others = this.order().filter((it) => it.health !== "unresponsive" || !isResting(it));
    return others.length > 0 ? others : this.order();
  }

  /** Every replica as listed, beginning `skip` places after `first` and going round. */
  orderFrom(first: Replica, skip = 0): Replica[] {
    const at = this.all.indexOf(first) + skip;
    return [...this.all.slice(at), ...this.all.slice(0, at)];
  }

  /**
   * The best replica, besides those `asked`, that may give a fresher answer than they did. One that
   * failed a moment ago is left out, so that an outage does not multiply every read.
   */
  takeAlternative(asked: ReadonlySet<Replica>): Replica | undefined {
    const now = performance.now();
    const isDue = (it: Replica) => now >= it.triedAt + ASK_AGAIN_AFTER_MS[it.health];
    const found = this.order().find((replica) => !asked.has(replica) && isDue(replica));
    // Only one call waits for a replica that probably does not answer.
    if (found?.health === "unresponsive") found.triedAt = now;
    return found;
  }

  /** A replica that is nearer than the first working one, and due to be probed. */
  takeProbe(): Replica | undefined {
    const found = this.all.find((replica) => replica.health === "working" || replica.takeProbe());
    return found?.health === "working" || this.all.length === 1 ? undefined : found;
  }

  /** The replica that last answered for `index`, unless a search is due. */
  hostOf(index: string): Replica | undefined {
    const host = this.#indexHosts.get(index);
    const isRecent = host && performance.now() < host.foundAt + INDEX_SEARCH_INTERVAL_MS;
    return isRecent ? host.replica : undefined;
  }

  noteHost(index: string, replica: Replica): void {
    if (this.hostOf(index) === replica) return;
    this.#indexHosts.set(index, { replica, foundAt: performance.now() });
  }
}

/** The writers in a random order, which spreads the clients over them, and then the other replicas. */
export function inOrderOfUse(writers: readonly string[], replicas: readonly string[]): string[] {
  const drawn = writers
    .map((url) => ({ url, rank: Math.random() }))
    .sort((a, b) => a.rank - b.rank);
  const urls = [...drawn.map(({ url }) => url), ...replicas];
  return [...new Set(urls.map((url) => new Replica(url).url))];
}
