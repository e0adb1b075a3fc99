import assert from "node:assert/strict";
import { generateKeyPairSync, randomBytes } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { open, type FileHandle } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, beforeEach, test, type TestContext } from "node:test";
import { Cluster } from "../src/cluster.js";
import { SigningContext } from "../src/crypto.js";
import type { Outcome, Transfer } from "../src/index.js";
import { createItem } from "../src/transfer.js";
import { ScriptedRegion } from "./scripted-region.js";

const OUTAGE = { code: "NO_QUORUM", message: "injected by the test" };
const SUSPENSION = { ...OUTAGE, code: "BANK_SUSPENDED" };
const WRONG_REGION = { ...OUTAGE, code: "WRONG_REGION" };
const directory = mkdtempSync(join(tmpdir(), "kestrel-bank-client-"));

beforeEach(() => void (process.env.XDG_STATE_HOME = mkdtempSync(join(directory, "test-"))));
after(() => rmSync(directory, { recursive: true }));

function createTransfer(): Transfer {
  const id = randomBytes(16).toString("hex");
  return { id, payerAccount: 1n, payeeAccount: 3n, amount: 1n, currency: "EUR" };
}

async function assertStatuses(outcomes: Promise<Outcome[]>, ...expected: string[]): Promise<void> {
  assert.deepEqual(
    (await outcomes).map(({ status }) => status),
    expected,
  );
}

async function mockSync(context: TestContext, datasync: () => Promise<void>) {
  const file = await open(directory);
  await file.close();
  return context.mock.method(Object.getPrototypeOf(file) as FileHandle, "datasync", datasync).mock;
}

for (const stateFile of [undefined, join(directory, "state")]) {
  test(`refuses only new IDs after a restart with ${stateFile ? "a" : "no"} stateFile`, async (context) => {
    const region = new ScriptedRegion(context);
    const [sent, found, resubmitted] = [createTransfer(), createTransfer(), createTransfer()];
    const client = region.openClient({ stateFile });
    await assertStatuses(client.submitTransfers([sent]), "saved");
    region.refusal = OUTAGE;
    region.recordItem(createItem(found));
    await assertStatuses(client.submitTransfers([found]), "saved");
    await assertStatuses(client.resubmitTransfers([resubmitted], 10), "unknown");
    await client.close();
    region.isSilent = true;

    const transfers = [sent, found, resubmitted, createTransfer()];
    const outcomes = region.openClient({ stateFile }).submitTransfers(transfers, 10);

    await assertStatuses(outcomes, "unknown", "unknown", "unknown", "refused");
  });
}

test("opens no client whose state file is unwritable", (context) => {
  const region = new ScriptedRegion(context);
  writeFileSync((process.env.XDG_STATE_HOME = join(directory, "regular-file")), "");

  for (const stateFile of [undefined, join(directory, "regular-file/state")]) {
    assert.throws(() => region.openClient({ stateFile }), /STATE_NOT_SAVED.*regular-file/);
  }
});

test("pays and finds receipts, but refuses nothing, with a damaged state file", async (context) => {
  const region = new ScriptedRegion(context);
  const [stateFile, sent] = [join(directory, "damaged"), createTransfer()];
  await assertStatuses(region.openClient({ stateFile }).submitTransfers([sent]), "saved");
  const bytes = readFileSync(stateFile);
  writeFileSync(stateFile, bytes.fill(0, bytes.indexOf("\n") + 1));
  const client = region.openClient({ stateFile });

  await assertStatuses(client.submitTransfers([createTransfer()]), "saved");
  region.refusal = OUTAGE;
  const outcomes = region.openClient({ stateFile }).submitTransfers([sent], 0);
  await assertStatuses(outcomes, "unknown");
  await assertStatuses(client.submitTransfers([sent]), "saved");
});

test("refuses no ID that another call of the client still holds", async (context) => {
  const region = new ScriptedRegion(context);
  const [client, transfer] = [region.openClient(), createTransfer()];
  region.refusal = OUTAGE;
  const earlier = client.submitTransfers([transfer], Infinity);

  await assertStatuses(client.submitTransfers([transfer], 10), "unknown");
  region.refusal = null;
  await assertStatuses(earlier, "saved");
});

test("sends no queued ID that another process of the state file has refused", async (context) => {
  const region = new ScriptedRegion(context);
  const [client, transfer] = [region.openClient(), createTransfer()];
  region.refusal = OUTAGE;
  const earlier = client.submitTransfers([transfer], Infinity);

  await assertStatuses(region.openClient().submitTransfers([transfer], 10), "refused");
  region.refusal = null;
  await assertStatuses(client.submitTransfers([createTransfer()]), "saved");
  await client.close();

  await assertStatuses(earlier, "unknown");
  assert.ok(!region.requests.flat().includes(transfer.id));
  await assertStatuses(region.openClient().submitTransfers([{ ...transfer, amount: 2n }]), "saved");
});

test(
  "ends a call once each of its IDs is saved or cancelled",
  { timeout: 60_000 },
  async (context) => {
    const region = new ScriptedRegion(context);
    const transfer = createTransfer();
    region.refusal = OUTAGE;
    const earlier = region.openClient().submitTransfers([transfer, createTransfer()], Infinity);
    await assertStatuses(region.openClient().submitTransfers([transfer], 10), "refused");

    region.refusal = null;

    await assertStatuses(earlier, "unknown", "saved");
  },
);

test("sends nothing while the sync fails, and recovers", async (context) => {
  const region = new ScriptedRegion(context);
  const sync = await mockSync(context, () => {
    region.emit("sync");
    return Promise.reject(new Error("EIO"));
  });
  const outcomes = region.openClient().submitTransfers([createTransfer()]);

  await Promise.race([outcomes, once(region, "sync").then(() => once(region, "sync"))]);

  assert.deepEqual(region.requests, []);
  sync.restore();
  await assertStatuses(outcomes, "saved");
});

test("ends a call whose sync hangs, and does not send its transfer afterwards", async (context) => {
  const region = new ScriptedRegion(context);
  const [client, later] = [region.openUnmodifiedClient(), createTransfer()];
  const resumption = once(region, "resume");
  await mockSync(context, async () => void (await resumption));

  await assertStatuses(client.resubmitTransfers([createTransfer()], 200), "unknown");
  region.emit("resume");

  await assertStatuses(client.submitTransfers([later]), "saved");
  assert.deepEqual(region.requests, [[later.id]]);
});

test("refuses a suspended bank's ID only after its own look-up", async (context) => {
  const region = new ScriptedRegion(context);
  const paid = Array.from({ length: 20 }, createTransfer);
  paid.forEach((transfer) => region.recordItem(createItem(transfer)));
  region.refusal = SUSPENSION;
  region.isSilent = true;
  await assertStatuses(region.openClient().submitTransfers([paid[0]!], 200), "unknown");

  region.isSilent = false;
  const client = region.openClient();
  const unpaid = client.submitTransfers([createTransfer()]);
  await assertStatuses(client.submitTransfers(paid), ...paid.map(() => "saved"));
  await client.close();
  await assertStatuses(unpaid, "refused");
});

test("shares look-ups and requests among the calls that wait in an outage", async (context) => {
  const region = new ScriptedRegion(context);
  const client = region.openClient();
  region.refusal = OUTAGE;
  const calls = Array.from({ length: 200 }, () => client.submitTransfers([createTransfer()]));
  await once(region, "lookup");

  region.refusal = null;

  await Promise.all(calls.map((outcomes) => assertStatuses(outcomes, "saved")));
  assert.ok(region.requests.length < 10, `requestCount=${region.requests.length}`);
  assert.ok(region.lookupCount < 10, `lookupCount=${region.lookupCount}`);
});

test("has at most 32 requests open, and recovers after they time out", async (context) => {
  const region = new ScriptedRegion(context);
  const client = region.openClient();
  const { mock } = context.mock.method(region, "startCall");
  const calls = [];
  region.isSilent = true;
  while (region.requests.length <= 32) {
    calls.push(client.submitTransfers([createTransfer()]));
    await once(region, "request");
  }

  assert.ok(mock.calls.filter(({ arguments: [, signal] }) => !signal.aborted).length <= 32);
  region.isSilent = false;
  await Promise.all(calls.map((outcomes) => assertStatuses(outcomes, "saved")));
});

test("gives concurrent calls of one ID its one entry", async (context) => {
  const region = new ScriptedRegion(context);
  const [client, transfer] = [region.openClient(), createTransfer()];

  await Promise.all([
    assertStatuses(client.submitTransfers([transfer]), "saved"),
    assertStatuses(client.submitTransfers([{ ...transfer, amount: 2n }]), "conflict"),
  ]);

  assert.deepEqual(region.requests, [[transfer.id]]);
});

test("rejects an invalid transfer in its own call alone", async (context) => {
  const client = new ScriptedRegion(context).openClient();
  const valid = client.submitTransfers([createTransfer()]);

  for (const fields of [{ id: null }, { currency: ["EUR"] }]) {
    const transfer = { ...createTransfer(), ...fields } as unknown as Transfer;
    await assert.rejects(client.submitTransfers([transfer]), RangeError);
  }

  await assertStatuses(valid, "saved");
  await assertStatuses(client.submitTransfers([]));
});

test("extends the timeout of a request by twice the extra delay, up to a limit", async (context) => {
  const region = new ScriptedRegion(context);
  const client = region.openClient();
  const { mock } = context.mock.method(AbortSignal, "timeout");
  const timeoutsMillis = [];
  for (const extraDelayMillis of [0, 1_500, 60_000]) {
    region.extraDelayMillis = extraDelayMillis;
    await assertStatuses(client.submitTransfers([createTransfer()]), "saved");
    timeoutsMillis.push(mock.calls.at(-1)!.arguments[0]);
  }

  assert.deepEqual(timeoutsMillis, [3_000, 6_000, 7_000]);
});

test("reports BEHIND until the new home has executed the move, and follows a move back", async (context) => {
  const configuration = new ScriptedRegion(context).openClient().getConfiguration();
  context.mock.restoreAll();
  const key = { bankId: 1, keyId: 0, ...generateKeyPairSync("ed25519") };
  const cluster = new Cluster(new SigningContext(Buffer.alloc(32)), key, [], configuration, [
    { ...configuration, clusterId: 1 },
  ]);
  const createStatus = (homeGeneration: number, homeClusterId?: number) => ({
    homeGeneration,
    refusal: homeClusterId === undefined ? null : { ...WRONG_REGION, homeClusterId },
  });
  let statusesByClusterId = [createStatus(0, 1), createStatus(0)];
  Object.assign(cluster, {
    pollConfirmations: () => Promise.resolve(),
    listVoterStatuses: () => [statusesByClusterId[cluster.getConfiguration().clusterId]],
  });
  const signal = new AbortController().signal;
  await cluster.confirmConfiguration(signal);
  assert.throws(() => cluster.requireWritable(), /WRONG_REGION/);

  statusesByClusterId = [createStatus(1, 1), createStatus(0, 0)];
  await cluster.confirmConfiguration(signal);
  assert.throws(() => cluster.requireWritable(), /BEHIND: clusterId=1 has homeGeneration=0/);

  statusesByClusterId = [createStatus(2), createStatus(2, 0)];
  await cluster.confirmConfiguration(signal);
  assert.equal(cluster.getConfiguration().clusterId, 0);
  assert.equal(cluster.requireWritable().sessions.length, 1);
});

test("takes the (f + 1)-th highest extra delay", (context) => {
  const configuration = new ScriptedRegion(context).openClient().getConfiguration();
  const key = { bankId: 1, keyId: 0, ...generateKeyPairSync("ed25519") };
  const cluster = new Cluster(new SigningContext(Buffer.alloc(32)), key, [], {
    ...configuration,
    voters: Array.from({ length: 4 }, () => configuration.voters[0]!),
  });
  const [status] = cluster.listVoterStatuses();
  cluster.listVoterStatuses = () =>
    [0, 1_900, 300, 40].map((extraDelayMillis) => ({ ...status!, extraDelayMillis }));

  assert.equal(cluster.getExtraDelayMillis(), 300);
});
