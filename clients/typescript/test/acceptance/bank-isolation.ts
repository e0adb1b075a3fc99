// A measurement that needs idle cores, so `npm test` omits it. docs/testing.md has the command.
import assert from "node:assert/strict";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { killProcess, Sandbox } from "../conformance/sandbox.js";
import { computeP99, createPayment, Load, openSampleBank } from "./load.js";

const HOLDER_BANK_ID = 2;
const HOLDER_SCRIPT = fileURLToPath(new URL("resource-holder.js", import.meta.url));
const TRANSFERS_PER_SECOND = 100;
const ROUND_COUNT = 3;
const WARMUP_MILLIS = 30_000;
const ONSET_MILLIS = 5_000;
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
  const sessionCount = await createInterface(holder.stdout)[Symbol.asyncIterator]().next();
  assert.equal(sessionCount.value, String(12 * 32));
  return holder;
}

test("a bank at its limits delays no other bank, and its key can be revoked", async (context) => {
  const sandbox = new Sandbox();
  context.after(() => sandbox.close());
  await sandbox.runKestrel("dev up --directory .");
  const firstPosition = await recordPage(sandbox);
  const load = new Load(sandbox, [1, 3, 5], TRANSFERS_PER_SECOND);
  context.after(() => load.close());
  await load.measureLatencies(sleep(WARMUP_MILLIS));

  const undisturbedLatencies: number[] = [];
  const holdLatencies: number[] = [];
  for (let round = 1; round <= ROUND_COUNT; round++) {
    const undisturbed = await load.measureLatencies(sleep(PHASE_MILLIS));
    const holder = startHolder(sandbox, firstPosition);
    const onset = await load.measureLatencies(holder.then(() => sleep(ONSET_MILLIS)));
    const hold = await load.measureLatencies(sleep(PHASE_MILLIS));
    console.log(
      `round=${round} p99_ms: undisturbed=${computeP99(undisturbed)} onset=${computeP99(onset)} hold=${computeP99(hold)}`,
    );
    undisturbedLatencies.push(...undisturbed);
    holdLatencies.push(...hold);
    if (round < ROUND_COUNT) {
      await killProcess(await holder);
      await load.measureLatencies(sleep(ONSET_MILLIS));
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
