/**
 * Making idempotency keys, and deciding when a write must keep its key. No I/O.
 *
 * A key is `tidemark:BORN.NAME@HOME`. `BORN` is when the call began, by the replicas' `clock`, and
 * `HOME` is the log of the replica that gets the first attempt. Both come from `/readyz` or from
 * earlier writes. A key with no home, or with a wrong one, is just as safe, and its write takes
 * longer.
 */

/** The most answers in a row that must agree on a home before it is used. */
const MAX_CONFIRMATIONS = 64;
/** The wall clock gains more than this on the monotonic one only if the machine sleeps, or it is set. */
const MAX_DRIFT_MS = 1000;
/** This machine's clocks may run fast, so the time is asked for again after this long. */
const MAX_READING_AGE_MS = 30_000;
/** A home takes a key by the fast path for 3 s. An attempt that came later would only wait for it. */
const MAX_AGE_FOR_HOME_MS = 2000;

/** What a replica adds to its answer to a keyed write. */
export interface Hints {
  readonly clock?: number;
  readonly home?: number;
}

/**
 * What is known of the log behind one URL. Behind a load balancer it keeps changing, and naming a
 * wrong home costs seconds. So each change makes the client wait for more answers that agree.
 */
export class Home {
  #log: number | undefined;
  #confirmations = 0;
  #needed = 0;

  observe(log: number): void {
    if (this.#log !== undefined && this.#log !== log) {
      this.#needed = Math.min(2 * this.#needed + 1, MAX_CONFIRMATIONS);
    }
    this.#confirmations = this.#log === log ? this.#confirmations + 1 : 0;
    if (this.#confirmations > MAX_CONFIRMATIONS) this.#needed = 0;
    this.#log = log;
  }

  /** Notes that the replica has failed, and will probably come back with another log. */
  forget(): void {
    this.#log = undefined;
  }

  suffix(): string {
    return this.#log !== undefined && this.#confirmations >= this.#needed ? `@${this.#log}` : "";
  }
}

/** Makes the keys of all the sessions of one client. */
export class Keys {
  /** A replica's `clock` minus the monotonic one, in milliseconds. */
  #offsetMs: number | undefined;
  /** This machine's wall clock minus the monotonic one, at that moment. */
  #wallOffsetMs = 0;
  /** That moment, by the monotonic clock. */
  #takenMs = -Infinity;

  /** How long the machine seems to have slept. The monotonic clock stands still meanwhile. */
  get #sleptMs(): number {
    const gainMs = Date.now() - performance.now() - this.#wallOffsetMs;
    return gainMs > MAX_DRIFT_MS ? gainMs : 0;
  }

  /** Whether a replica has told the time lately, and since this machine last slept. */
  get hasClock(): boolean {
    return performance.now() - this.#takenMs < MAX_READING_AGE_MS && this.#sleptMs === 0;
  }

  /** The replicas' time, or else this machine's. */
  get nowMs(): number {
    const offsetMs = this.#offsetMs;
    return offsetMs === undefined ? Date.now() : performance.now() + offsetMs + this.#sleptMs;
  }

  /** A new key for a call that began at `beganMs`. */
  make(beganMs: number, home: Home | undefined): string {
    const born = Math.max(Math.floor(beganMs / 1000), 0);
    const isYoung = this.nowMs - 1000 * born < MAX_AGE_FOR_HOME_MS;
    // A counter would be copied by a snapshot of the process.
    const bytes = crypto.getRandomValues(new Uint8Array(12));
    const name = Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
    return `tidemark:${born}.${name}${home && isYoung ? home.suffix() : ""}`;
  }

  /** Notes an answer from the replica with `home`. One that has no log may not know the time. */
  learn(home: Home, hints: Hints, sentMs: number): void {
    if (hints.clock === undefined) return;
    if (hints.home === undefined) {
      home.forget();
      return;
    }
    // The answer may have waited to be read, so keep a recent offset that it does not contradict.
    const lowestMs = 1000 * hints.clock - performance.now();
    const highestMs = 1000 * hints.clock - sentMs;
    const recentMs = sentMs - this.#takenMs < MAX_READING_AGE_MS ? this.#offsetMs : undefined;
    this.#offsetMs = Math.min(Math.max(recentMs ?? lowestMs, lowestMs), highestMs);
    this.#wallOffsetMs = Date.now() - performance.now();
    this.#takenMs = performance.now();
    home.observe(hints.home);
  }
}

/** What is known of the attempts at one write. */
export class Attempts {
  key: string;
  /** If the caller chose the key, another call may have sent it. */
  mayBeStored: boolean;
  readonly #beganMs = performance.now();
  /** That moment by the replicas' clock, once known. The monotonic clock would miss a sleep. */
  #dateMs = Infinity;
  #wasRedated = false;

  /** `mayRepeat` says that the transport may send a request twice, and show only the last answer. */
  constructor(
    private readonly keys: Keys,
    key: string | undefined,
    private readonly mayRepeat: boolean,
  ) {
    this.key = key ?? "";
    this.mayBeStored = key !== undefined;
  }

  /**
   * While no attempt may be stored, each gets a new key with its own replica as home. All have the
   * date of the call, so that none undoes a delete that came after it began.
   */
  keyFor(home: Home | undefined): string {
    if (this.mayBeStored) return this.key;
    const dateMs = Math.min(this.#dateMs, this.keys.nowMs - (performance.now() - this.#beganMs));
    if (this.keys.hasClock) this.#dateMs = dateMs;
    // A key that must go on to another replica would wait there for its home.
    this.key = this.keys.make(dateMs, this.mayRepeat ? undefined : home);
    return this.key;
  }

  /** Notes why the last attempt failed. Says whether a key with another time may do better. */
  failed(code: string, isRefused: boolean, hasClock: boolean, mayBeRepeat: boolean): boolean {
    // Every replica rejects such a request, before it looks at the key and adds its clock.
    const isMalformed = (code === "invalid" || code === "too_large") && !hasClock;
    this.mayBeStored ||= mayBeRepeat && !isMalformed;
    // Until the first answer, keys are dated by this machine's clock, which may be wrong.
    if ((code === "key_expired" || code === "invalid") && hasClock && !this.mayBeStored) {
      const isFirst = !this.#wasRedated;
      this.#wasRedated = true;
      this.#dateMs = Infinity;
      return isFirst;
    }
    this.mayBeStored ||= !isRefused;
    return false;
  }
}
