import { setMaxListeners } from "node:events";

const MAX_TIMER_MILLIS = 2 ** 31 - 1;

/** Returns a signal to which one call per voter may listen. */
export function createTimeout(timeoutMillis: number): AbortSignal {
  const signal = AbortSignal.timeout(timeoutMillis);
  setMaxListeners(0, signal);
  return signal;
}

/** Returns the result of `promise`, or undefined after `timeoutMillis` or 24 days. */
export async function awaitWithTimeout<T>(
  promise: Promise<T>,
  timeoutMillis: number,
): Promise<T | undefined> {
  let timer: NodeJS.Timeout | undefined;
  const timeout = new Promise<undefined>((resolve) => {
    timer = setTimeout(() => resolve(undefined), Math.min(timeoutMillis, MAX_TIMER_MILLIS));
  });
  try {
    return await Promise.race([promise, timeout]);
  } finally {
    clearTimeout(timer);
  }
}
