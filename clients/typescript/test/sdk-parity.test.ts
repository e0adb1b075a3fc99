// Sends each of many seeded submissions through this client and through the gateway, which runs the
// Java SDK. Both implement the rules of docs/outcomes.md, so their outcomes must be equal.
import assert from "node:assert/strict";
import { createHash, randomUUID } from "node:crypto";
import { once } from "node:events";
import { after, before, test } from "node:test";
import type { BankClient, Outcome, PaymentKeys, Transfer } from "../src/index.js";
import { NO_CONTENT } from "../src/transfer.js";
import { createBankClient, HOME_REGION } from "./conformance/clients.js";
import { findFreeAddress, LAUNCHER, Sandbox } from "./conformance/sandbox.js";

const SEED_COUNT = 150;
const STEP_COUNT = 8;
const FILE_TAG = "file:0123456789ab:0123456789ab";
const REFERENCES = ["", "", "", "", "rent", FILE_TAG, "a".repeat(32)];
const sandbox = new Sandbox();
let client: BankClient;
let gatewayAddress: string;

before(async () => {
  await sandbox.startNetwork([HOME_REGION]);
  client = createBankClient(sandbox, 1, HOME_REGION);
  gatewayAddress = await findFreeAddress();
  const command = `gateway --profile clients/bank-1.toml --listen ${gatewayAddress}`;
  await once(sandbox.startProcess(LAUNCHER, command.split(" ")).stdout, "data");
});

after(async () => {
  await client.close();
  await sandbox.close();
});

/** Submits a transfer or cancels keys, until the outcome is final. */
async function callGateway(item: Transfer | PaymentKeys): Promise<string> {
  const content = "amount" in item && {
    ...{ payer_account: 1, payee_account: 3, amount: `0.0${item.amount}`, currency: "EUR" },
    reference: item.reference?.toString(),
    details_hash: item.detailsHash?.toString("hex"),
  };
  const response = await fetch(
    `http://${gatewayAddress}/v1/${content ? "transfers" : "cancellations"}`,
    {
      method: "POST",
      headers: { Authorization: `Bearer ${sandbox.readFile("clients/bank-1.key.token").trim()}` },
      body: JSON.stringify({ transfer_id: item.id, alternate_id: item.alternateId, ...content }),
    },
  );
  const { status, transfer } = (await response.json()) as {
    status: string;
    transfer?: { position: number };
  };
  return [429, 503, 504].includes(response.status)
    ? callGateway(item)
    : `${status} ${transfer?.position}`;
}

async function callClient(item: Transfer | PaymentKeys): Promise<string> {
  const outcome: Outcome =
    "amount" in item
      ? (await client.submitTransfers([item], Infinity))[0]!
      : await client.cancelTransfer(item, Infinity);
  return `${outcome.status} ${"position" in outcome ? outcome.position : undefined}`;
}

/** Returns the statuses of a sequence of operations on four keys. */
async function runSeed(seed: number): Promise<string[]> {
  let drawCount = 0;
  const drawInteger = (bound: number) =>
    createHash("sha256").update(`${seed}/${drawCount++}`).digest().readUInt32BE() % bound;
  const keys = Array.from({ length: 4 }, () => randomUUID());
  const history: string[] = [];
  const statuses: string[] = [];
  for (let index = drawInteger(4) - 2; index >= 0; index--) {
    const target = drawInteger(5);
    const reference = Buffer.from(target < keys.length ? `alias/${keys[target]}` : "conflict");
    history.push(`claim ${index} -> ${target}`);
    await callClient({ ...NO_CONTENT, id: keys[index]!, reference });
  }
  while (statuses.length < STEP_COUNT) {
    const [index, otherIndex] = [drawInteger(4), drawInteger(6)];
    const paymentKeys = {
      id: keys[index]!,
      alternateId: index === otherIndex ? undefined : keys[otherIndex],
    };
    const [isCancellation, hashByte] = [drawInteger(5) === 0, drawInteger(8)];
    const content = {
      ...{ payerAccount: 1n, payeeAccount: 3n, currency: "EUR" },
      amount: drawInteger(6) === 0 ? 2n : 1n,
      reference: Buffer.from(REFERENCES[drawInteger(REFERENCES.length)]!),
      detailsHash: hashByte < 2 ? Buffer.alloc(32, hashByte) : undefined,
    };
    const item = isCancellation ? paymentKeys : { ...paymentKeys, ...content };
    const [callFirst, callSecond] = drawInteger(2)
      ? [callClient, callGateway]
      : [callGateway, callClient];
    const expected = await callFirst(item);
    history.push(
      `${isCancellation ? "cancel" : "submit"} ${index},${otherIndex}: ${callFirst.name} ${expected}`,
    );
    const actual = await callSecond(item);
    assert.equal(actual, expected, `${history.join("; ")}, but ${callSecond.name} ${actual}`);
    statuses.push(expected.split(" ")[0]!);
  }
  return statuses;
}

test("gives every submission and cancellation the outcome that the SDK gives", async () => {
  const results = await Promise.allSettled(
    Array.from({ length: SEED_COUNT }, (_, seed) => runSeed(seed)),
  );

  const failures = results.flatMap((result, seed) =>
    result.status === "rejected" ? [`seed=${seed}: ${String(result.reason)}`] : [],
  );
  assert.equal(failures.length, 0, failures.join("\n"));
  const statuses = results.flatMap((result) => (result.status === "fulfilled" ? result.value : []));
  assert.deepEqual(new Set(statuses), new Set(["saved", "conflict", "refused"]));
});
