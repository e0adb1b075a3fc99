import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import type { BankClient, Transfer } from "../../src/index.js";
import { createBankClient } from "../conformance/clients.js";
import type { Sandbox } from "../conformance/sandbox.js";

/** The regions of the default sandbox. Each is the home of two consecutive banks. */
export const REGIONS = ["frankfurt", "lagos", "sydney"];

export function openSampleBank(sandbox: Sandbox, bankId: number): BankClient {
  return createBankClient(sandbox, bankId, REGIONS[(bankId - 1) >> 1]!);
}

/** Returns a payment of 0.01 EUR between two sample banks. */
export function createPayment(bankId: number): Transfer {
  const payerAccount = BigInt(2 * bankId - 1);
  const payeeAccount = bankId === 1 ? 3n : 1n;
  return { id: randomUUID(), payerAccount, payeeAccount, amount: 1n, currency: "EUR" };
}

/** Sample banks that pay in turn, open loop. */
export class Load {
  private readonly clients: BankClient[];

  constructor(
    sandbox: Sandbox,
    private readonly bankIds: number[],
    private readonly transfersPerSecond: number,
  ) {
    this.clients = bankIds.map((bankId) => openSampleBank(sandbox, bankId));
  }

  /**
   * Pays until `activity` ends, and asserts that every payment settles. Returns the times from
   * each scheduled arrival to its verified receipt, in milliseconds.
   */
  async measureLatencies(activity: Promise<unknown>): Promise<number[]> {
    let isActive = true;
    void Promise.allSettled([activity]).then(() => (isActive = false));
    const payments = [];
    for (
      let dueMillis = performance.now();
      isActive;
      dueMillis += 1_000 / this.transfersPerSecond
    ) {
      if (dueMillis > performance.now()) {
        await sleep(dueMillis - performance.now());
      }
      payments.push(this.submitPayment(payments.length % this.clients.length, dueMillis));
    }
    const results = await Promise.all(payments);
    await activity;
    const failures = results
      .map(({ outcome }) => outcome)
      .filter((outcome) => outcome.status !== "saved" || outcome.resultCode !== 0);
    assert.deepEqual(failures.slice(0, 3), []);
    return results.map(({ latencyMillis }) => latencyMillis);
  }

  async close(): Promise<void> {
    await Promise.all(this.clients.map((client) => client.close()));
  }

  private async submitPayment(bankIndex: number, dueMillis: number) {
    const [outcome] = await this.clients[bankIndex]!.submitTransfers([
      createPayment(this.bankIds[bankIndex]!),
    ]);
    return { outcome: outcome!, latencyMillis: performance.now() - dueMillis };
  }
}

export function computeP99(latenciesMillis: number[]): number {
  const sorted = latenciesMillis.toSorted((left, right) => left - right);
  return Math.round(sorted[Math.ceil(0.99 * sorted.length) - 1]!);
}
