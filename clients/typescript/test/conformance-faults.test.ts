// The scenarios of docs/outcomes.md that need a fault of the file system or the clock, against the
// same four clients as conformance.test.ts. They run in order, on one sandbox.
import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { randomUUID } from "node:crypto";
import {
  appendFileSync,
  existsSync,
  mkdirSync,
  readFileSync,
  rmdirSync,
  rmSync,
  statSync,
  truncateSync,
} from "node:fs";
import { join } from "node:path";
import { after, before, describe, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { BLOCK_BYTES } from "../src/id-log.js";
import { awaitWithTimeout } from "../src/timing.js";
import { createClients, HOME_REGION, type Client } from "./conformance/clients.js";
import { CHECKOUT, Sandbox } from "./conformance/sandbox.js";
import { assertStatus, findByName, killProcesses, runForClients } from "./conformance/scenario.js";

const hasCompiler = process.platform === "linux" && spawnSync("gcc", ["--version"]).status === 0;
const options = { skip: !hasCompiler && "needs Linux and gcc", timeout: 900_000 };
const LIBRARY_PATH = join(CHECKOUT, "clients/typescript/dist/test/faults.so");
const JAVA_RECORD_BYTES = 16;
const OTHER_REGIONS = ["lagos", "nairobi"];
/** The IDs that count as sent to the home, although their requests never left. */
const absentIds = new Map<Client, string>();
const rotatedIds = new Map<Client, string>();
let sandbox: Sandbox;
let clients: Client[];

function createFaultEnvironment(faults: NodeJS.ProcessEnv = {}): NodeJS.ProcessEnv {
  // With io_uring, Node.js would bypass the C library.
  return { LD_PRELOAD: LIBRARY_PATH, UV_USE_IO_URING: "0", ...faults };
}

/** Returns another process of the state file of `client`. */
function createFaultyProcess(client: Client, faults: NodeJS.ProcessEnv): Client {
  const environment = createFaultEnvironment(faults);
  return findByName(createClients(sandbox, "payer", { environment }), client);
}

async function waitUntil(context: TestContext, isDone: () => boolean | Promise<boolean>) {
  while (!(await isDone())) {
    await sleep(20, undefined, { signal: context.signal });
  }
}

/** Repeats a submission until it has `status`. Any other final status fails the test. */
function submitUntil(context: TestContext, client: Client, status: string, id: string, euros = 1) {
  return waitUntil(context, async () => {
    const outcome = client.submitTransfer(id, euros);
    return (await assertStatus(outcome, status, "refused", "unknown")).status === status;
  });
}

/** Returns the offset of the first record from `start` on that holds the expiry of a request. */
function findSentRecord(client: Client, start: number): number | undefined {
  const bytes = readFileSync(client.sentIdsFile);
  for (
    let offset = start;
    offset + JAVA_RECORD_BYTES <= bytes.length;
    offset += JAVA_RECORD_BYTES
  ) {
    // The SDK first records that a transfer waits for its connection, with a small counter.
    const value = Number(bytes.readBigInt64BE(offset + 8));
    if (!client.readBalance || (value > Date.now() && value < 4 * Date.now())) {
      return offset;
    }
  }
  return undefined;
}

/** Kills a process that has written `id` as sent, but not synced it. Returns that record's offset. */
async function killBeforeSync(context: TestContext, client: Client, id: string): Promise<number> {
  const { sentIdsFile } = client;
  const resumeSync = () => rmSync(`${sentIdsFile}.paused`, { recursive: true, force: true });
  const faulty = createFaultyProcess(client, { FAULT_PAUSED_SYNC_FILE: sentIdsFile });
  await client.killProcess();
  const { size } = statSync(sentIdsFile);
  const { outcome } = await submitUntilFault(context, faulty, id, () => {
    const isPaused = existsSync(`${sentIdsFile}.paused`);
    const isWritten = findSentRecord(client, size) !== undefined;
    if (isPaused && !isWritten) {
      resumeSync();
    }
    return isWritten;
  });
  // A client that does not wait for the sync sends its request in this time.
  await awaitWithTimeout(outcome, 1_000);
  await faulty.killProcess();
  resumeSync();
  return findSentRecord(client, size)!;
}

/** Keeps a submission of `id` open until `hasFault` is true. */
async function submitUntilFault(
  context: TestContext,
  client: Client,
  id: string,
  hasFault: () => boolean,
): Promise<{ outcome: Promise<unknown> }> {
  let outcome: Promise<unknown> = Promise.resolve();
  let isOpen = false;
  await waitUntil(context, () => {
    if (hasFault()) {
      return true;
    }
    if (!isOpen) {
      isOpen = true;
      outcome = Promise.allSettled([client.submitTransfer(id, 1)]).then(() => (isOpen = false));
    }
    return false;
  });
  return { outcome };
}

/** Appends so much that the next write rotates the SDK's file, or indexes the TypeScript client's. */
function fillSentIdsFile(client: Client): void {
  const javaRecord = Buffer.alloc(JAVA_RECORD_BYTES).fill(2, JAVA_RECORD_BYTES - 1);
  appendFileSync(
    client.sentIdsFile,
    client.readBalance ? Buffer.alloc(4 << 20, javaRecord) : Buffer.alloc(2 * BLOCK_BYTES, "\n"),
  );
}

void describe("under injected faults", options, () => {
  before(async () => {
    sandbox = new Sandbox();
    const source = join(CHECKOUT, "clients/typescript/test/conformance/faults.c");
    execFileSync("gcc", ["-shared", "-fPIC", "-o", LIBRARY_PATH, source]);
    await sandbox.startNetwork(
      [HOME_REGION, ...OTHER_REGIONS],
      createFaultEnvironment({ FAULT_FAST_CLOCK_ARGUMENT: `/${HOME_REGION}-` }),
    );
    const environment = createFaultEnvironment({ FAULT_NO_HARD_LINKS: "1" });
    clients = createClients(sandbox, "payer", { timeoutSeconds: 5, environment });
  });

  after(() => sandbox.close());

  test("a client needs no hard links", (context) =>
    runForClients(context, clients, async (client) => {
      rotatedIds.set(client, randomUUID());
      await submitUntil(context, client, "saved", rotatedIds.get(client)!);
    }));

  test("a power loss forgets no ID whose request has left", (context) =>
    runForClients(context, clients, async (client) => {
      // This record survives its crash, and expires during the next scenarios.
      absentIds.set(client, randomUUID());
      await killBeforeSync(context, client, absentIds.get(client)!);
      const id = randomUUID();

      truncateSync(client.sentIdsFile, await killBeforeSync(context, client, id));

      // A conflict would show that the forgotten ID is recorded.
      await submitUntil(context, client, "saved", id, 2);
    }));

  test("a process pays while another is paused in the rotation of a full file", (context) =>
    runForClients(context, clients, async (client) => {
      const { sentIdsFile } = client;
      const paused = createFaultyProcess(client, { FAULT_PAUSED_RENAME_PREFIX: sentIdsFile });
      // Every save of the SDK's state fails, so its receipts rely on the file of sent IDs too.
      const temporaryStateFile = sentIdsFile.replace(/(\.sent)?$/, ".tmp");
      await client.killProcess();
      rmSync(temporaryStateFile, { force: true });
      mkdirSync(temporaryStateFile);
      fillSentIdsFile(client);
      const { outcome } = await submitUntilFault(context, paused, randomUUID(), () =>
        existsSync(`${sentIdsFile}.paused`),
      );

      await submitUntil(context, client, "saved", randomUUID());
      await submitUntil(context, client, "saved", randomUUID());

      rmdirSync(`${sentIdsFile}.paused`);
      await outcome;
      await submitUntil(context, paused, "saved", randomUUID());
      await killProcesses([paused, client]);
      rmdirSync(temporaryStateFile);
    }));

  test("a proof of absence makes a sent ID refused", async (context) => {
    await sandbox.runAsOperators("network", "bank suspend 1");
    await runForClients(context, clients, async (client) => {
      // Some voters may execute the suspension after its receipt.
      await waitUntil(
        context,
        async () => (await client.submitTransfer(randomUUID(), 1)).status === "refused",
      );
      await submitUntil(context, client, "refused", absentIds.get(client)!);
    });
    await sandbox.runAsOperators("network", "bank resume 1");
  });

  test("no read is current from the moment that a retired home resumes", async (context) => {
    const readers = createClients(sandbox, "reader").filter((client) => "readBalance" in client);
    await Promise.all(readers.map((client) => client.readBalance!()));
    await killProcesses(readers);
    await sandbox.signalReplicas(HOME_REGION, "SIGSTOP");
    let resumption: Promise<void> | undefined;
    try {
      await sandbox.runKestrel("status --wait 2m --region lagos --profile clients/operator.toml");
      await sandbox.runAsOperators(
        "network",
        `region retire ${HOME_REGION} --successor lagos --region lagos`,
      );
      const movedClients = createClients(sandbox, "payer", { region: "lagos" });
      await runForClients(context, clients, (client) =>
        submitUntil(context, findByName(movedClients, client), "saved", absentIds.get(client)!),
      );
      await killProcesses(movedClients);
      await Promise.all(OTHER_REGIONS.map((region) => sandbox.signalReplicas(region, "SIGKILL")));
      // The readers have started by then, and wait for the first answer.
      resumption = sleep(4_000);
    } finally {
      resumption = Promise.resolve(resumption).then(() =>
        sandbox.signalReplicas(HOME_REGION, "SIGCONT"),
      );
    }
    await runForClients(context, readers, async (client) => {
      let endMillis = Infinity;
      await waitUntil(context, async () => {
        const { stale } = await client.readBalance!();
        assert.notEqual(stale, false);
        endMillis = Math.min(endMillis, stale ? performance.now() + 2_000 : Infinity);
        return performance.now() > endMillis;
      });
    });
    await Promise.all([resumption, killProcesses(readers)]);
  });

  test("an outage refuses no ID that was rotated, or saved after its absence", async (context) => {
    await sandbox.signalReplicas(HOME_REGION, "SIGKILL");
    const restarted = createClients(sandbox, "payer", { timeoutSeconds: 5 });
    await runForClients(context, clients, async (client) => {
      const [rotated, absent] = await Promise.all([
        findByName(restarted, client).submitTransfer(rotatedIds.get(client)!, 1),
        client.submitTransfer(absentIds.get(client)!, 1),
      ]);
      assert.deepEqual(
        { rotated: rotated.status, absent: absent.status },
        { rotated: "unknown", absent: "unknown" },
      );
      assert.doesNotMatch(rotated.detail ?? "", /damaged/);
    });
  });
});
