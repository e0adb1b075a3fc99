// Takes minutes, so `npm test` omits it. docs/process-tests.md has the command.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { createClients, type Client } from "../conformance/clients.js";
import { Sandbox } from "../conformance/sandbox.js";
import { computeP99, Load, REGIONS } from "./load.js";

const ROTATION_COUNT = 3;
const TRANSFERS_PER_SECOND = 100;

async function assertSettles(client: Client): Promise<void> {
  const outcome = await client.submitTransfer(randomUUID(), 1);
  assert.equal(outcome.status, "saved", JSON.stringify(outcome));
  assert.equal(outcome.transfer?.result, "ok");
}

test("clients pay at the first attempt after three replacements of every voter", async (context) => {
  const sandbox = new Sandbox();
  const clients: Client[] = [];
  context.after(async () => {
    await Promise.all(clients.map((client) => client.killProcess()));
    await sandbox.close();
  });
  await sandbox.runKestrel("dev up --directory .");
  const stoppedClients = createClients(sandbox, "stopped");
  clients.push(...createClients(sandbox, "idle"), ...stoppedClients);
  for (const client of clients) {
    await assertSettles(client);
  }
  await Promise.all(stoppedClients.map((client) => client.killProcess()));
  const load = new Load(sandbox, [2, 3, 5], TRANSFERS_PER_SECOND);
  context.after(() => load.close());

  for (let rotationIndex = 0; rotationIndex < ROTATION_COUNT; rotationIndex++) {
    for (const region of REGIONS) {
      const latencies = await load.measureLatencies(sandbox.replaceVoters(region, rotationIndex));
      console.log(
        `rotation=${rotationIndex + 1} region=${region} settled=${latencies.length} p99_ms=${computeP99(latencies)}`,
      );
    }
  }

  clients.push(...createClients(sandbox, "new"));
  for (const client of clients) {
    await context.test(client.name, () => assertSettles(client));
  }
});
