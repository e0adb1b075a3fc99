import assert from "node:assert/strict";
import type { TestContext } from "node:test";
import type { Client, Outcome } from "./clients.js";

/** Runs `scenario` for all `selected` clients at once, each as a subtest. */
export async function runForClients(
  context: TestContext,
  selected: Client[],
  scenario: (client: Client) => Promise<void>,
): Promise<void> {
  const results = await Promise.allSettled(selected.map(scenario));
  for (const [index, result] of results.entries()) {
    await context.test(selected[index]!.name, () => {
      assert.ifError(result.status === "rejected" ? result.reason : undefined);
    });
  }
}

export async function assertStatus(
  outcome: Promise<Outcome>,
  ...expected: string[]
): Promise<Outcome> {
  const actual = await outcome;
  assert.ok(
    expected.includes(actual.status),
    `${JSON.stringify(actual)}, expected ${expected.join()}`,
  );
  assert.doesNotMatch(actual.detail ?? "", /not recorded/i);
  return actual;
}

export function findByName(selected: Client[], { name }: Client): Client {
  return selected.find((client) => client.name === name)!;
}

export async function killProcesses(selected: Client[]): Promise<void> {
  await Promise.all(selected.map((client) => client.killProcess()));
}
