/** Timers and abort signals. */

/** A longer `setTimeout` fires at once. */
const MAX_TIMEOUT_MS = 2 ** 31 - 1;

type Signal = AbortSignal | undefined;

/** Calls `act` after `delayMs`, or once one of `signals` is aborted. The result cancels that. */
export function after(delayMs: number, signals: Signal[], act: () => void): () => void {
  const cancel = () => {
    clearTimeout(timer);
    for (const signal of signals) signal?.removeEventListener("abort", fire);
  };
  const fire = () => {
    cancel();
    act();
  };
  const timer = setTimeout(fire, Math.min(Math.max(delayMs, 0), MAX_TIMEOUT_MS));
  for (const signal of signals) signal?.addEventListener("abort", fire);
  if (signals.some((signal) => signal?.aborted)) fire();
  return cancel;
}

/** Ends after `delayMs`, or once one of `signals` is aborted. It never throws. */
export function sleep(delayMs: number, ...signals: Signal[]): Promise<void> {
  return new Promise((resolve) => after(delayMs, signals, resolve));
}

/** Waits up to `ms` for `work`, which others may share. Throws at once if `signal` aborts. */
export async function waitFor(work: Promise<void>, ms: number, signal: Signal): Promise<void> {
  const done = new AbortController();
  await Promise.race([work, sleep(ms, signal, done.signal)]);
  done.abort();
  signal?.throwIfAborted();
}
