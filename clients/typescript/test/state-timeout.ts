import type { BankClient } from "../src/index.js";

/** Keeps a slow sync of the state file from turning an expected "refused" into "unknown". */
export function extendStateTimeout(client: BankClient): BankClient {
  client["stateTimeoutMillis"] = 60_000;
  return client;
}
