// A measurement that needs idle cores, so `npm test` omits it. docs/process-tests.md has the command.
import assert from "node:assert/strict";
import { availableParallelism, constants, setPriority } from "node:os";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { killProcess, Sandbox } from "../conformance/sandbox.js";
import { computeP99, createPayment, Load, openSampleBank, REGIONS } from "./load.js";

const HOLDER_BANK_ID = 2;
const HOLDER_SCRIPT = fileURLToPath(new URL("resource-holder.js", import.meta.url));
const TRANSFERS_PER_SECOND = 100;
const SESSION_COUNT = 32;
const PAGE_BYTES = 256 << 10;
/** With fewer, the four replicas of each region would delay the other regions' replicas. */
const CORES_PER_REGION = 8;
const ROUND_COUNT = 3;
const WARMUP_MILLIS = 30_000;
const RECOVERY_MILLIS = 5_000;
/** With the onset, less than the 30 s after which a replica closes an unread session. */
const PHASE_MILLIS = 15_000;
const MAX_P99_RATIO = 1.2;

/** Records a full page of the holder's entries, and returns its first position. */
async function recordPage(sandbox: Sandbox): Promise<bigint> {
  const client = openSampleBank(sandbox, HOLDER_BANK_ID);
  const [first] = await client.submitTransfers(
    Array.from({ length: 1024 }, () => ({
      ...createPayment(HOLDER_BANK_ID),
      reference: Buffer.alloc(140),
    })),
  );
  await client.close();
  assert.equal(first?.status, "saved");
  return first.position;
}

async function startHolder(sandbox: Sandbox, firstPosition: bigint) {
  const holder = sandbox.startProcess(
    process.execPath,
    [HOLDER_SCRIPT, HOLDER_BANK_ID, firstPosition].map(String),
  );
  // A real bank's client takes no CPU time from the replicas.
  setPriority(holder.pid!, constants.priority.PRIORITY_LOW);
  const line = await createInterface(holder.stdout)[Symbol.asyncIterator]().next();
  assert.equal(line.value, "sent");
  return holder;
}

async function assertHoldsResources(sandbox: Sandbox): Promise<void> {
  const [, address] = /metrics_listen_address = "(.+)"/.exec(
    sandbox.readFile("frankfurt-1/replica.toml"),
  )!;
  const metrics = await (await fetch(`http://${address}/metrics`)).text();
  const getValue = (name: string) => Number(new RegExp(`^${name} (.+)`, "m").exec(metrics)![1]);
  assert.ok(getValue("kestrel_api_connections") > SESSION_COUNT);
  assert.ok(getValue("kestrel_api_buffer_bytes") > SESSION_COUNT * PAGE_BYTES);
}

test("a bank at its limits delays no other bank, and its key can be revoked", async (context) => {
  const sandbox = new Sandbox();
  context.after(() => sandbox.close());
  const regions = REGIONS.slice(
    0,
    Math.max(1, Math.floor(availableParallelism() / CORES_PER_REGION)),
  );
  console.log(`regions=${regions.join()}`);
  await sandbox.runKestrel(`dev up --directory . --replicas ${regions.join("=4,")}=4`);
  const firstPosition = await recordPage(sandbox);
  const load = new Load(
    sandbox,
    regions.map((_, index) => 2 * index + 1),
    TRANSFERS_PER_SECOND,
  );
  context.after(() => load.close());
  await load.measureLatencies(sleep(WARMUP_MILLIS));

  const undisturbedLatencies: number[] = [];
  const holdLatencies: number[] = [];
  for (let round = 1; round <= ROUND_COUNT; round++) {
    const undisturbed = await load.measureLatencies(sleep(PHASE_MILLIS));
    const holder = startHolder(sandbox, firstPosition);
    const onset = await load.measureLatencies(holder);
    const hold = await load.measureLatencies(sleep(PHASE_MILLIS));
    console.log(
      `round=${round} p99_ms: undisturbed=${computeP99(undisturbed)} onset=${computeP99(onset)} hold=${computeP99(hold)}`,
    );
    await assertHoldsResources(sandbox);
    undisturbedLatencies.push(...undisturbed);
    holdLatencies.push(...hold);
    if (round < ROUND_COUNT) {
      await killProcess(await holder);
      await load.measureLatencies(sleep(RECOVERY_MILLIS));
    }
  }

  await load.measureLatencies(
    sandbox.runAsOperators("network", `bank revoke-key ${HOLDER_BANK_ID} --key-id 0`),
  );
  await assert.rejects(
    sandbox.runKestrel(`account balance 3 --profile clients/bank-${HOLDER_BANK_ID}.toml`),
    /KEY_REVOKED/,
  );
  const undisturbedP99 = computeP99(undisturbedLatencies);
  const holdP99 = computeP99(holdLatencies);
  console.log(
    `all rounds p99_ms: undisturbed=${undisturbedP99} hold=${holdP99}; the key is revoked`,
  );
  assert.ok(
    holdP99 <= MAX_P99_RATIO * undisturbedP99,
    `holdP99=${holdP99}, expected at most ${MAX_P99_RATIO} * ${undisturbedP99}`,
  );
});
