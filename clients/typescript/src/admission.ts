/**
 * Admission control: limits the calls that a client has in flight. Further calls wait.
 *
 * Each call in flight needs a connection, and without a limit a paused replica makes the client open
 * thousands. The newest call goes first, since otherwise a backlog would delay every call.
 */

import { sleep } from "./timers.js";

/** Calls that share a limit. With several lanes, quick calls do not wait for slow ones. */
export class Lane {
  readonly #waiting: AbortController[] = [];

  constructor(private free: number) {}

  /** Waits for a permit, and says whether it has come in time. */
  async enter(timeoutMs: number, signal: AbortSignal | undefined): Promise<boolean> {
    if (this.free > 0) {
      this.free -= 1;
      return true;
    }
    const turn = new AbortController();
    this.#waiting.push(turn);
    await sleep(timeoutMs, turn.signal, signal);
    if (!turn.signal.aborted) this.#waiting.splice(this.#waiting.indexOf(turn), 1);
    return turn.signal.aborted;
  }

  leave(): void {
    const next = this.#waiting.pop();
    if (next) next.abort();
    else this.free += 1;
  }
}

/** The permit that one call holds, if any. */
export class Permit {
  #lane: Lane | undefined;

  /** Releases the permit, and waits for one in `lane`. Holds none if the time runs out. */
  async move(lane: Lane, timeoutMs: number, signal: AbortSignal | undefined): Promise<boolean> {
    this.release();
    if (await lane.enter(timeoutMs, signal)) this.#lane = lane;
    signal?.throwIfAborted();
    return this.#lane !== undefined;
  }

  release(): void {
    this.#lane?.leave();
    this.#lane = undefined;
  }
}
