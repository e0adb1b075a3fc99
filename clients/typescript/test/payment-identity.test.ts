import assert from "node:assert/strict";
import { createHash, generateKeyPairSync, randomUUID } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, beforeEach, test, type TestContext } from "node:test";
import { AddedIds } from "../src/added-ids.js";
import { Cluster } from "../src/cluster.js";
import { encodeI64, encodeUnsigned } from "../src/codec.js";
import { computeContentDigest } from "../src/content.js";
import { SigningContext } from "../src/crypto.js";
import { deriveCorrectionId } from "../src/entry.js";
import type { BankClient, Outcome, Transfer } from "../src/index.js";
import { SentIds } from "../src/sent-ids.js";
import { createItem, encodeItem, Kind, NO_CONTENT } from "../src/transfer.js";
import { ScriptedRegion } from "./scripted-region.js";

const UNKNOWN_PAYER_ACCOUNT = 6;
const RESERVED = 163;
const OUTAGE = { code: "NO_QUORUM", message: "injected by the test" };
const CONTENT = { payerAccount: 1n, payeeAccount: 3n, amount: 5n, currency: "EUR" };
const [first, second, third] = [randomUUID(), randomUUID(), randomUUID()];
const directory = mkdtempSync(join(tmpdir(), "kestrel-payment-identity-"));
let region: ScriptedRegion;
let client: BankClient;

beforeEach((context) => {
  process.env.XDG_STATE_HOME = mkdtempSync(join(directory, "test-"));
  region = new ScriptedRegion(context as TestContext);
  client = region.openClient({ resendIndexFile: writeResendIndex([]) });
});
after(() => rmSync(directory, { recursive: true }));

function formatOutcome(outcome: Outcome): string {
  return `${outcome.status} ${"position" in outcome ? outcome.resultCode : /[A-Z_]{4,}/.exec(outcome.detail)?.[0]}`;
}

async function submitPayment(id: string, fields: Partial<Transfer> = {}): Promise<string> {
  const [outcome] = await client.submitTransfers([{ ...CONTENT, id, ...fields }], Infinity);
  return formatOutcome(outcome!);
}

async function cancelPayment(id: string, alternateId?: string): Promise<string> {
  return formatOutcome(await client.cancelTransfer({ id, alternateId }, Infinity));
}

/** Writes an index with one payment under the ID `third` for each of the ascending `amounts`. */
function writeResendIndex(amounts: bigint[], bankId = 1): string {
  const records = Buffer.concat(
    amounts.flatMap((amount) => [
      ...[CONTENT.payerAccount, CONTENT.payeeAccount, amount].map(encodeI64),
      Buffer.from(CONTENT.currency),
      encodeI64(7n),
      Buffer.from(third.replaceAll("-", ""), "hex"),
    ]),
  );
  const hash = createHash("sha256").update(Buffer.alloc(32)).update(encodeUnsigned(bankId, 4));
  const file = join(directory, randomUUID());
  writeFileSync(file, Buffer.concat([records, hash.update(records).digest()]));
  return file;
}

function recordClaim(id: string, reference: string): void {
  const claim = createItem({ ...NO_CONTENT, id, reference: Buffer.from(reference) });
  region.recordItem(claim, UNKNOWN_PAYER_ACCOUNT);
}

for (const [keptId, addedId] of [
  [first, second],
  [second, first],
] as const) {
  test(`a retry by a void added ${addedId === first ? "UETR" : "TxId"} pays nothing`, async () => {
    assert.equal(await submitPayment(keptId), "saved 0");
    const keptKeys = new Set(region.ledger.keys());
    assert.equal(await submitPayment(first, { alternateId: second }), "saved 0");
    await client.close();
    for (const key of [...region.ledger.keys()].filter((key) => !keptKeys.has(key))) {
      region.ledger.delete(key);
    }
    client = region.openRecoveredClient();

    assert.equal(await submitPayment(addedId), "saved 0");
    assert.equal(await submitPayment(first, { alternateId: second }), "saved 0");
    assert.equal(region.paymentCount, 1);
  });
}

for (const ids of [
  [first, second],
  [second, first],
]) {
  test(`pays a void payment once, by its ${ids[0] === first ? "first" : "added"} ID first`, async () => {
    assert.equal(await submitPayment(first), "saved 0");
    assert.equal(await submitPayment(first, { alternateId: second }), "saved 0");
    await client.close();
    region.ledger.clear();
    client = region.openRecoveredClient();
    await client.restoreAddedIds();
    assert.equal(region.ledger.size, 0);

    assert.equal(await submitPayment(ids[0]!), "saved 0");

    assert.deepEqual(
      [...region.ledger.keys()].sort(),
      ids.map((id) => id.replaceAll("-", "")).sort(),
    );
    assert.equal(await submitPayment(ids[1]!), "saved 0");
    assert.equal(region.paymentCount, 2);
  });
}

for (const isAddedFirst of [false, true]) {
  test(`pays a void payment once by its alternate and added IDs, isAddedFirst=${isAddedFirst}`, async () => {
    const added = "0c".repeat(16);
    assert.equal(await submitPayment(first, { alternateId: second }), "saved 0");
    assert.equal(await submitPayment(first, { alternateId: added }), "saved 0");
    await client.close();
    region.ledger.clear();
    client = region.openRecoveredClient();

    for (const id of isAddedFirst ? [added, second] : [second, added]) {
      assert.equal(await submitPayment(id), "saved 0");
    }

    assert.equal(region.paymentCount, 2);
  });
}

/** Records the UETR `first` with two alternate IDs, and voids both entries. */
async function voidPaymentWithThreeIds(): Promise<void> {
  for (const alternateId of [second, third]) {
    assert.equal(await submitPayment(first, { alternateId }), "saved 0");
  }
  await client.close();
  region.ledger.clear();
  region.paymentCount = 0;
  client = region.openRecoveredClient();
}

const KEY_SETS = [[first], [second], [third], [first, second], [first, third]] as const;
for (const [firstIndex, firstKeys] of KEY_SETS.entries()) {
  for (const [secondIndex, secondKeys] of KEY_SETS.entries()) {
    test(`pays a void payment once if key set ${firstIndex} is interrupted before key set ${secondIndex}`, async (context) => {
      await voidPaymentWithThreeIds();
      context.mock.method(AddedIds.prototype, "listRepeatedLinks", () => []);

      for (const [id, alternateId] of [firstKeys, secondKeys]) {
        assert.equal(await submitPayment(id, { alternateId }), "saved 0");
      }

      assert.equal(region.paymentCount, 1);
    });
  }
}

for (const isAdded of [false, true]) {
  test(`the restored UETR of a void payment excludes another, isAdded=${isAdded}`, async () => {
    await voidPaymentWithThreeIds();
    assert.equal(await submitPayment(isAdded ? third : second), "saved 0");

    for (const alternateId of [second, third]) {
      assert.equal(await submitPayment(randomUUID(), { alternateId }), "conflict 0");
    }
  });
}

test("reports no conflict for a new UETR whose link has paid a void payment", async () => {
  await voidPaymentWithThreeIds();

  assert.equal(await submitPayment(randomUUID(), { alternateId: third }), "saved 0");
  assert.equal(region.paymentCount, 1);
});

test("repeats a void payment of a bank with history by one ID without a resend index", async () => {
  await voidPaymentWithThreeIds();
  region.hasBankStartedMigrated = false;

  assert.equal(await submitPayment(first), "saved 0");
  assert.equal(region.paymentCount, 1);
});

test("restores the void added IDs of one payment in the ledger", async () => {
  const addedIds = [second, "0c".repeat(16)];
  assert.equal(await submitPayment(first), "saved 0");
  const keptKeys = new Set(region.ledger.keys());
  for (const alternateId of addedIds) {
    assert.equal(await submitPayment(first, { alternateId }), "saved 0");
  }
  const keys = [...region.ledger.keys()];
  await client.close();
  keys.filter((key) => !keptKeys.has(key)).forEach((key) => region.ledger.delete(key));
  client = region.openRecoveredClient();

  await client.restoreAddedIds();

  assert.deepEqual([...region.ledger.keys()], keys);
  for (const id of addedIds) {
    assert.equal(await submitPayment(id), "saved 0");
  }
  assert.equal(region.paymentCount, 1);
});

test("cancelling the keys of a conflict is a conflict, in either order", async () => {
  assert.equal(await submitPayment(first), "saved 0");
  assert.equal(await submitPayment(first, { alternateId: second, amount: 900n }), "conflict 0");
  assert.equal(await cancelPayment(first, second), "conflict 0");
  assert.equal(await cancelPayment(second, first), "conflict 0");
  assert.equal(await cancelPayment(first), "saved 0");
});

test("compares a submission's reference of 32 hexadecimal digits", async () => {
  assert.equal(await submitPayment(first), "saved 0");
  assert.equal(
    await submitPayment(first, { reference: Buffer.from("a".repeat(32)) }),
    "conflict 0",
  );
});

test("the keys of a cancellation with other content are a conflict", async () => {
  assert.equal(await submitPayment(second), "saved 0");
  const detailsHash = computeContentDigest(createItem({ ...CONTENT, id: first, amount: 6n }));
  region.recordItem(
    createItem({ ...NO_CONTENT, id: first, alternateId: second, detailsHash }, Kind.Cancellation),
  );

  assert.equal(await cancelPayment(first), "conflict 0");
  assert.equal(await submitPayment(third, { alternateId: second }), "saved 0");
});

test("rejects the ID of a link", async () => {
  const linkId = "FF554554-524c-4b0f-9a41-5fe74b795b8e";
  await assert.rejects(submitPayment(linkId), /reserved prefix/);
  await assert.rejects(cancelPayment(first, linkId), /reserved prefix/);
});

test("pays once under every combination and spelling of a payment's keys", async () => {
  assert.equal(await submitPayment(second), "saved 0");
  assert.equal(await submitPayment(first, { alternateId: second }), "saved 0");
  assert.equal(await submitPayment(first, { alternateId: third }), "saved 0");
  assert.equal(await submitPayment(third.toUpperCase().replaceAll("-", "")), "saved 0");
  assert.equal(await cancelPayment(third), "saved 0");
  region.refusal = OUTAGE;
  assert.equal(await submitPayment(third), "saved 0");
  assert.equal(region.paymentCount, 1);
});

test("reports other content, a second UETR and keys of two payments as conflicts", async () => {
  const detailsHash = Buffer.alloc(32, 1);
  assert.equal(await submitPayment(first, { alternateId: second, detailsHash }), "saved 0");
  assert.equal(await submitPayment(third), "saved 0");

  assert.equal(await submitPayment(second), "saved 0");
  assert.equal(await submitPayment(second, { detailsHash: Buffer.alloc(32) }), "conflict 0");
  assert.equal(await submitPayment(second, { reference: Buffer.from("rent") }), "conflict 0");
  assert.equal(await submitPayment(randomUUID(), { alternateId: second }), "conflict 0");
  assert.equal(await submitPayment(first, { alternateId: third }), "conflict 0");
  assert.equal(region.paymentCount, 2);
});

test("reports the second UETR that is added to a TxId as a conflict", async () => {
  assert.equal(await submitPayment(second), "saved 0");
  assert.equal(await cancelPayment(first, second), "saved 0");

  assert.equal(await submitPayment(third, { alternateId: second }), "conflict 0");
  assert.equal(await submitPayment(third), "conflict 0");
  assert.equal(await submitPayment(first, { alternateId: second }), "saved 0");
  assert.equal(region.paymentCount, 1);
});

test("lets a corrected UETR exclude a later one", async () => {
  assert.equal(await submitPayment(second), "saved 0");
  assert.equal(await submitPayment(first, { alternateId: second, amount: 6n }), "conflict 0");

  assert.equal(await submitPayment(first, { alternateId: second }), "saved 0");
  assert.equal(await submitPayment(third, { alternateId: second }), "conflict 0");
  assert.equal(await submitPayment(first), "saved 0");
  assert.equal(region.paymentCount, 1);
});

test("records the correction of an added alternate ID, which a look-up follows", async () => {
  assert.equal(await submitPayment(first), "saved 0");
  assert.equal(await submitPayment(first, { alternateId: second, amount: 6n }), "conflict 0");

  assert.equal(await submitPayment(first, { alternateId: second }), "saved 0");

  // An unrecorded ID would be paid.
  const correctionId = deriveCorrectionId(second.replaceAll("-", ""));
  const uuid = correctionId.replace(/(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
  assert.equal(await submitPayment(uuid), "saved 0");
  assert.equal(region.paymentCount, 1);
});

test("reports a UETR that is corrected after another was added as a conflict", async () => {
  assert.equal(await submitPayment(second), "saved 0");
  assert.equal(await submitPayment(first, { alternateId: second, amount: 6n }), "conflict 0");

  assert.equal(await submitPayment(third, { alternateId: second }), "saved 0");
  assert.equal(await submitPayment(first, { alternateId: second }), "conflict 0");
  assert.equal(region.paymentCount, 1);
});

test("pays nothing under either key of a cancelled payment", async () => {
  assert.equal(await cancelPayment(first, second), "saved 160");

  assert.equal(await submitPayment(first), "saved 160");
  assert.equal(await submitPayment(second), "saved 160");
  assert.equal(await submitPayment(first, { alternateId: third }), "saved 160");
  assert.equal(region.paymentCount, 0);
});

test("answers a claim of an earlier release with the payment that it names", async () => {
  region.hasBankStartedMigrated = false;
  const reference = Buffer.from(`${"a".repeat(32)}/file:0123456789ab:0123456789ab`);
  recordClaim(second, `alias/${first}`);
  region.recordItem(createItem({ ...CONTENT, id: first, reference }));
  region.isBankMigrated = false;

  assert.equal(await submitPayment(second), "saved 0");
  assert.equal(await submitPayment(second, { amount: 6n }), "conflict 0");
  region.isBankMigrated = true;
  recordClaim(third, `alias/${first}`);
  assert.match(await submitPayment(second, { alternateId: third }), / 0$/);
  assert.equal(region.paymentCount, 1);
});

test("pays under the ID that an interrupted file claimed, but not beside another key", async () => {
  const unrecordedId = randomUUID();
  recordClaim(second, `alias/${first}`);
  recordClaim(third, `alias/${unrecordedId}`);

  assert.equal(await submitPayment(second), "saved 0");
  assert.equal(await submitPayment(randomUUID(), { alternateId: third }), "conflict 25");
  assert.equal(await submitPayment(third, { alternateId: first }), "saved 0");
  assert.equal(await submitPayment(unrecordedId), "saved 0");
  assert.equal(region.paymentCount, 1);
});

test("records no refusal for a key that a conflict only looked up", async (context) => {
  const refuseIds = context.mock.method(SentIds.prototype, "refuseIds");
  recordClaim(second, `alias/${third}`);

  assert.equal(await submitPayment(first, { alternateId: second }), "conflict 25");
  assert.equal(refuseIds.mock.callCount(), 0);
});

test("never gives a claim as an outcome", async () => {
  recordClaim(first, `alias/${second}`);
  recordClaim(second, `alias/${first}`);
  recordClaim(third, "conflict");

  assert.equal(await submitPayment(first), "refused ID_UNUSABLE");
  assert.equal(await submitPayment(third), "refused ID_UNUSABLE");
});

test("pays under both keys after an interrupted claim", async () => {
  region.hasBankStartedMigrated = false;
  recordClaim(second, `alias/${first}`);

  assert.equal(await submitPayment(first, { alternateId: second }), "saved 0");
  assert.equal(await cancelPayment(first, second), "saved 0");
  assert.equal(region.paymentCount, 1);
});

test("reports a recorded cycle as unusable", async () => {
  recordClaim(second, `alias/${first}`);
  region.recordItem(createItem({ ...CONTENT, id: first, alternateId: second }));

  assert.equal(await submitPayment(first, { alternateId: second }), "refused ID_UNUSABLE");
});

test("does not pay a UUID that release 0.1.0 paid without hyphens", async () => {
  region.hasBankStartedMigrated = false;
  const id = "a0000000-0000-4000-8000-00000000000b";
  region.recordItem(createItem({ ...CONTENT, id: "211423045471dea4456aac4c4c132142" }));

  assert.equal(await submitPayment(id), "saved 0");
  assert.equal(await submitPayment(id, { amount: 6n }), "conflict 0");
  assert.equal(await cancelPayment(id), "saved 0");
  assert.equal(await submitPayment(id, { alternateId: second }), "saved 0");
  assert.equal(await submitPayment(second), "saved 0");
  assert.equal(region.paymentCount, 1);
});

for (const isBankMigrated of [false, true]) {
  test(`a lagging voter does not hide a former key, isBankMigrated=${isBankMigrated}`, async () => {
    Object.assign(region, { isBankMigrated, hasBankStartedMigrated: false, isLagging: true });
    if (!isBankMigrated) {
      assert.equal(await submitPayment("b0000000-0000-4000-8000-000000000001"), "saved 0");
    }
    region.recordItem(createItem({ ...CONTENT, id: "211423045471dea4456aac4c4c132142" }));
    const { paymentCount } = region;

    assert.equal(await submitPayment("a0000000-0000-4000-8000-00000000000b"), "saved 0");
    assert.equal(region.paymentCount, paymentCount);
  });
}

test("refuses a new UETR beside a reused TxId that an earlier release paid alone", async () => {
  region.hasBankStartedMigrated = false;
  client = region.openClient({ keyPolicy: "uetr_only", resendIndexFile: writeResendIndex([]) });
  region.recordItem(createItem({ ...CONTENT, id: second }));

  assert.equal(await submitPayment(first, { alternateId: second }), "refused ID_AMBIGUOUS");
  assert.equal(await cancelPayment(first), "saved 160");
  assert.equal(await cancelPayment(first, second), "conflict 0");
  assert.equal(await submitPayment(randomUUID(), { alternateId: third }), "saved 0");
  assert.equal(await submitPayment(randomUUID(), { alternateId: third }), "saved 0");
  assert.equal(region.paymentCount, 3);
});

test("refuses a possible resend of a payment whose TxId is unrecorded", async () => {
  region.hasBankStartedMigrated = false;
  client = region.openClient({ resendIndexFile: writeResendIndex([4n, 5n, 200n]) });

  assert.equal(await submitPayment(first, { alternateId: second }), "refused ID_AMBIGUOUS");
  assert.equal(await cancelPayment(first, second), "refused ID_AMBIGUOUS");
  assert.equal(region.paymentCount, 0);
  assert.equal(await submitPayment(randomUUID()), "saved 0");
  assert.equal(
    await submitPayment(randomUUID(), { alternateId: randomUUID(), amount: 6n }),
    "saved 0",
  );
  assert.equal(await submitPayment(first, { alternateId: second, confirmNew: true }), "saved 0");
  assert.equal(await submitPayment(first, { alternateId: second }), "saved 0");
  assert.equal(region.paymentCount, 3);
});

test("a TxId's claim skips the resend check only if its target is paid", async () => {
  region.hasBankStartedMigrated = false;
  client = region.openClient({ resendIndexFile: writeResendIndex([5n]) });
  const submitWithKeys = (id: string, alternateId: string) => submitPayment(id, { alternateId });
  for (const sendKeys of [cancelPayment, submitWithKeys]) {
    for (const resultCode of [0, UNKNOWN_PAYER_ACCOUNT, undefined]) {
      const [targetId, alternateId] = [randomUUID(), randomUUID()];
      recordClaim(alternateId, `alias/${targetId}`);
      if (resultCode !== undefined) {
        region.recordItem(createItem({ ...CONTENT, id: targetId }), resultCode);
      }
      const expected = resultCode === 0 ? /^conflict 0$/ : /^refused ID_AMBIGUOUS$/;

      assert.match(await sendKeys(randomUUID(), alternateId), expected);
    }
  }
});

test("refuses a new UETR and TxId without this bank's resend index", async () => {
  region.hasBankStartedMigrated = false;
  for (const resendIndexFile of [undefined, join(directory, "missing"), writeResendIndex([], 2)]) {
    client = region.openClient({ resendIndexFile });
    assert.equal(await submitPayment(first, { alternateId: second }), "refused ID_AMBIGUOUS");
  }
});

test("consults the bank's history until f + 1 voters say that it has none", () => {
  const configuration = client.getConfiguration();
  const voters = Array.from({ length: 4 }, () => configuration.voters[0]!);
  const key = { bankId: 1, keyId: 0, ...generateKeyPairSync("ed25519") };
  const cluster = new Cluster(new SigningContext(Buffer.alloc(32)), key, [], {
    ...configuration,
    voters,
  });
  const [status] = cluster.listVoterStatuses();
  assert.equal(cluster.mayHaveHistory(), true);

  cluster.listVoterStatuses = () => [status!, status!];
  assert.equal(cluster.mayHaveHistory(), false);
});

test("does not take a reservation with equal accounts and amount for the payment", async () => {
  const item = createItem({ ...CONTENT, id: first }, Kind.Reservation);
  region.ledger.set(
    item.id,
    Buffer.concat([encodeItem(item), Buffer.alloc(8), Buffer.of(RESERVED, 1)]),
  );

  assert.equal(await submitPayment(first), `conflict ${RESERVED}`);
});

test("takes no credit copy for the payment's receipt", async () => {
  const item = createItem({ ...CONTENT, id: first });
  region.ledger.set(item.id, Buffer.concat([encodeItem(item), Buffer.of(0, 0)]));
  const outcome = submitPayment(first);

  await Promise.race([outcome, once(region, "lookup")]);
  await client.close();

  assert.match(await outcome, /^unknown/);
});

test("signs the old format until the bank migrates, and refuses what that cannot hold", async () => {
  region.isBankMigrated = false;
  assert.equal(await submitPayment(first), "saved 0");
  assert.equal(await cancelPayment(second), "refused NOT_MIGRATED");

  region.isBankMigrated = true;
  assert.equal(await cancelPayment(second), "saved 160");
  assert.equal(await submitPayment(third), "saved 0");
});

test("refuses no transfer whose other key it has sent", async () => {
  await submitPayment(second);
  region.refusal = OUTAGE;
  region.isSilent = true;

  const [outcome] = await client.submitTransfers(
    [{ ...CONTENT, id: first, alternateId: second }],
    10,
  );

  assert.equal(outcome!.status, "unknown");
});
