import assert from "node:assert/strict";
import {
  appendFileSync,
  mkdirSync,
  mkdtempSync,
  readdirSync,
  readFileSync,
  renameSync,
  rmSync,
  writeFileSync,
} from "node:fs";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { after, beforeEach, test } from "node:test";
import { AppendIntents } from "../src/append-intents.js";
import { IdLog } from "../src/id-log.js";
import { OwnerFile } from "../src/owner-file.js";
import { SentIds, type IdScope } from "../src/sent-ids.js";

const directory = mkdtempSync(join(tmpdir(), "kestrel-sent-ids-"));
let stateFile: string;

beforeEach(() => void (stateFile = join(mkdtempSync(join(directory, "test-")), "new/state")));
after(() => rmSync(directory, { recursive: true }));

function openSentIds(overrides: Partial<IdScope> = {}): SentIds {
  return new SentIds({ networkId: Buffer.of(1), bankId: 1, clusterId: 0, ...overrides }, stateFile);
}

function markSent(sentIds: SentIds, ids: string[], expiryMillis = 200n) {
  const logOffset = sentIds.getLogOffset();
  return sentIds.markSent(
    ids.map((id) => ({ id, logOffset })),
    expiryMillis,
  );
}

async function listRefused(sentIds: SentIds, ids: string[]): Promise<string[]> {
  return [...(await sentIds.refuseIds(ids))];
}

function createIds(prefix: string, length: number): string[] {
  return Array.from({ length }, (_, index) => prefix + index);
}

async function sendAndIndex(ids: string[], expiryMillis?: bigint): Promise<void> {
  const sentIds = openSentIds();
  await markSent(sentIds, ids, expiryMillis);
  await sentIds.close(Infinity);
}

function openOwnerFileOfOtherMachine(): OwnerFile {
  return new OwnerFile(stateFile, 1, new AppendIntents(stateFile, new Set()));
}

test("refuses nothing after another machine overwrote an append", async () => {
  const sentIds = openSentIds();
  const prefix = readFileSync(stateFile);
  let refusalFailure: unknown;

  const append = openOwnerFileOfOtherMachine().runAppend(async () => {
    await markSent(sentIds, ["a"]);
    // NFS writes at the offset that the other machine read at its start.
    const padding = Buffer.alloc(sentIds.getLogOffset() - prefix.length, "\n");
    writeFileSync(stateFile, Buffer.concat([prefix, padding]));
    // The other machine may die here.
    refusalFailure = await openSentIds()
      .refuseIds(["a"])
      .catch((error: unknown) => error);
  });

  await assert.rejects(append, /another machine/);
  assert.match(String(refusalFailure), /two machines/);
  await assert.rejects(sentIds.refuseIds(["a"]), /two machines/);
  await assert.rejects(openSentIds().refuseIds(["a"]), /two machines/);
});

test("refuses new IDs after machines have appended in turn", async () => {
  const sentIds = openSentIds();
  await markSent(sentIds, ["a"]);
  await openOwnerFileOfOtherMachine().runAppend(async () => {});
  await markSent(sentIds, ["b"]);

  assert.deepEqual(await listRefused(sentIds, ["a", "b", "c"]), ["c"]);
});

test("forgets an ID only by an absence after its latest expiry", async () => {
  const sentIds = openSentIds();
  await markSent(sentIds, ["a"], 200n);
  await markSent(sentIds, ["a"], 100n);

  sentIds.markAbsent("a", 200n);
  assert.deepEqual(await listRefused(sentIds, ["a"]), []);
  sentIds.markAbsent("a", 201n);
  assert.deepEqual(await listRefused(sentIds, ["a"]), ["a"]);
});

test("tells sent IDs from new ones exactly, after concurrent writers have merged runs", async () => {
  const batches = ["a", "b", "c"].map((prefix) => createIds(prefix, 40_000));
  await Promise.all(batches.map((ids) => sendAndIndex(ids)));
  await sendAndIndex(batches.flat().slice(0, 60_000), 100n);
  const sentIds = openSentIds();
  const newIds = createIds("new", 10_000);

  sentIds.markAbsent("a0", 101n);
  sentIds.markAbsent("a1", 201n);

  assert.deepEqual(readdirSync(join(`${stateFile}.index`, new IdLog(stateFile).logId)), [
    "0-32",
    "32-33",
  ]);
  assert.deepEqual(await listRefused(sentIds, [...batches.flat(), ...newIds]), ["a1", ...newIds]);
  await sentIds.close(Infinity);
});

test("applies no absence to a request that went to another home", async () => {
  const [oldHome, newHome] = [openSentIds({ clusterId: 1 }), openSentIds()];
  await markSent(oldHome, ["a"], 900n);
  oldHome.markAbsent("a", 901n);

  await markSent(newHome, ["a"], 100n);

  assert.deepEqual(await listRefused(oldHome, ["a"]), []);
  assert.deepEqual(await listRefused(newHome, ["a"]), []);
});

test("keeps the IDs of two banks apart", async () => {
  await markSent(openSentIds(), ["a"]);

  assert.deepEqual(await listRefused(openSentIds({ bankId: 2 }), ["a"]), ["a"]);
});

test("reads the records that follow a torn one of any length", async () => {
  const [sentIds, ids] = [openSentIds(), createIds("a", 49)];
  for (const [length, id] of ids.entries()) {
    appendFileSync(stateFile, "7".repeat(length));
    await markSent(sentIds, [id]);
  }

  assert.deepEqual(await listRefused(openSentIds(), [...ids, "new"]), ["new"]);
});

test("refuses no ID that another process sends between the search and the mark", async (context) => {
  const { mock } = context.mock.method(IdLog.prototype, "appendRecords");
  mock.mockImplementationOnce(async function (this: IdLog, records, options) {
    mock.restore();
    assert.deepEqual(await markSent(openSentIds(), ["a"]), []);
    await this.appendRecords(records, options);
  });

  assert.deepEqual(await listRefused(openSentIds(), ["a", "b"]), ["b"]);
});

test("refuses nothing while the file is missing, and keeps a mark that it could not write", async () => {
  const sentIds = openSentIds();
  renameSync(stateFile, `${stateFile}.moved`);
  await assert.rejects(sentIds.markUnrefusable(["a"]), /STATE_NOT_SAVED/);
  await assert.rejects(sentIds.refuseIds(["b"]), /ENOENT/);
  renameSync(`${stateFile}.moved`, stateFile);

  assert.deepEqual(await listRefused(sentIds, ["a", "b"]), ["b"]);
});

for (const isRestored of [false, true]) {
  test(`ignores the index of a ${isRestored ? "restored" : "deleted"} file`, async () => {
    openSentIds();
    const backup = readFileSync(stateFile);
    await sendAndIndex(createIds("old", 6_000));
    writeFileSync(stateFile, isRestored ? backup : "");
    rmSync(`${stateFile}.extent`);
    const ids = createIds("new", 6_000);

    await sendAndIndex(ids);

    assert.deepEqual(await listRefused(openSentIds(), ids), []);
  });

  test(`refuses nothing after the file alone was ${isRestored ? "restored" : "deleted"}`, async () => {
    openSentIds();
    const backup = readFileSync(stateFile);
    await markSent(openSentIds(), ["a"]);
    writeFileSync(stateFile, isRestored ? backup : "");

    await markSent(openSentIds(), createIds("new", 10));

    await assert.rejects(openSentIds().refuseIds(["a"]), /removed or shortened/);
  });
}

test("rejects a file of another format, and leaves it unchanged", () => {
  openSentIds();
  writeFileSync(stateFile, "other");

  assert.throws(() => openSentIds(), /expected a new path or a state file/);
  assert.equal(readFileSync(stateFile, "utf8"), "other");
});

test("sends nothing once another process has recreated its state file", async () => {
  const sentIds = openSentIds();
  rmSync(stateFile);
  openSentIds();

  await assert.rejects(markSent(sentIds, ["a"]), /was replaced/);
});

test("sends nothing once its state file has shrunk", async () => {
  const sentIds = openSentIds();
  const backup = readFileSync(stateFile);
  await markSent(sentIds, ["a"]);
  writeFileSync(stateFile, backup);

  await assert.rejects(sentIds.refuseIds(["a"]), /was truncated/);
  await markSent(openSentIds(), ["b", "c"]);
  await assert.rejects(markSent(sentIds, ["d"]), /was truncated/);
});

function flipBit(bytes: Buffer): Buffer {
  bytes[bytes.length >> 1]! ^= 1;
  return bytes;
}

const CORRUPTIONS: Record<string, (bytes: Buffer) => Buffer> = {
  "a zeroed sector": (bytes) => bytes.fill(0, 4096, 8192),
  "a zeroed end": (bytes) => bytes.fill(0, bytes.length - 100),
  "a flipped bit": flipBit,
};
const RUN_CORRUPTIONS: typeof CORRUPTIONS = {
  ...CORRUPTIONS,
  "only its first page": (bytes) => bytes.subarray(0, 1024 * 24 + 4),
  "no content": () => Buffer.alloc(0),
};

for (const [name, corruptBytes] of Object.entries(RUN_CORRUPTIONS)) {
  for (const isMerged of [false, true]) {
    test(`rebuilds a run with ${name} when it is ${isMerged ? "merged" : "searched"}`, async () => {
      const ids = createIds("a", 6_000);
      await sendAndIndex(ids);
      const runPath = join(`${stateFile}.index`, new IdLog(stateFile).logId, "0-1");
      const intactRun = readFileSync(runPath);
      writeFileSync(runPath, corruptBytes(Buffer.from(intactRun)));
      if (isMerged) {
        await sendAndIndex(createIds("b", 6_000));
      }
      const sentIds = openSentIds();

      assert.deepEqual(await listRefused(sentIds, [...ids, "new"]), ["new"]);

      await sentIds.close(Infinity);
      assert.deepEqual(readdirSync(dirname(runPath)), [isMerged ? "0-2" : "0-1"]);
      assert.ok(isMerged || readFileSync(runPath).equals(intactRun));
    });
  }
}

for (const [name, corruptBytes] of Object.entries(CORRUPTIONS)) {
  test(`refuses nothing from a log with ${name}, even after its block is full`, async () => {
    const ids = createIds("a", 1_000);
    await sendAndIndex(ids);
    writeFileSync(stateFile, corruptBytes(readFileSync(stateFile)));

    await assert.rejects(openSentIds().refuseIds(ids), /is damaged at offset/);
    await sendAndIndex(createIds("b", 6_000));
    await assert.rejects(openSentIds().refuseIds(ids), /is damaged at offset/);
  });
}

test("recovers after a directory has held the path of its state file", async () => {
  const sentIds = openSentIds();
  await markSent(sentIds, ["a"]);
  renameSync(stateFile, `${stateFile}.moved`);
  mkdirSync(stateFile);
  await assert.rejects(markSent(sentIds, ["b"]), /STATE_NOT_SAVED/);
  rmSync(stateFile, { recursive: true });
  renameSync(`${stateFile}.moved`, stateFile);

  await markSent(sentIds, ["c"]);

  assert.deepEqual(await listRefused(sentIds, ["a", "b", "c"]), ["b"]);
});
