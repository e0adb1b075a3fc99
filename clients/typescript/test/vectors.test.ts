import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { ByteReader, VerificationError } from "../src/codec.js";
import { readConfiguration, verifyConfigurationProof } from "../src/configuration.js";
import { computeHash, Domain, SigningContext } from "../src/crypto.js";
import { decodeTransferEntry } from "../src/entry.js";
import { parsePin } from "../src/genesis.js";
import { decodeCheckpoint, decodeRange, verifyRange, verifyReceipt } from "../src/receipt.js";
import { encodeItem } from "../src/transfer.js";

const vectorText = readFileSync(
  new URL("../../../../docs/format-vectors.txt", import.meta.url),
  "utf8",
);

function getVector(name: string): Buffer {
  const hex = new RegExp(`^${name}=(.+)$`, "m").exec(vectorText)?.[1];
  assert.ok(hex, `format-vectors.txt has no ${name}`);
  return Buffer.from(hex, "hex");
}

function* changeEachByte(bytes: Buffer): Generator<Buffer> {
  for (let offset = 0; offset < bytes.length; offset++) {
    const changed = Buffer.from(bytes);
    changed.writeUInt8(bytes.readUInt8(offset) ^ 2, offset);
    yield changed;
  }
}

const context = new SigningContext(getVector("network_id"));
const proof = getVector("configuration_proof");
const firstConfiguration = ByteReader.decode(getVector("configuration"), readConfiguration);
const configuration = verifyConfigurationProof(context, firstConfiguration, proof);
const checkpointBytes = getVector("certified_checkpoint");
const checkpoint = decodeCheckpoint(checkpointBytes);
// In the file the range lies between the checkpoint and a list of one configuration proof.
const file = getVector("receipt_file");
const rangeBytes = file.subarray(
  file.indexOf(checkpointBytes) + checkpointBytes.length,
  -4 - proof.length,
);
const range = decodeRange(rangeBytes);

test("verifies a receipt of the epoch that a configuration proof begins", () => {
  verifyReceipt(context, configuration, checkpoint, range);

  assert.equal(configuration.epoch, 1n);
  const { item, ...entry } = decodeTransferEntry(getVector("transfer_entry"));
  assert.deepEqual(
    { ...entry, transfer: encodeItem(item) },
    {
      bankId: 7,
      transfer: getVector("transfer"),
      resultCode: 0,
      isCreditCopy: false,
    },
  );
});

test("rejects a receipt of another epoch", () => {
  assert.throws(
    () => verifyReceipt(context, firstConfiguration, checkpoint, range),
    /expected.*epoch=0/,
  );
});

test("rejects a checkpoint that one voter signed once or twice", () => {
  const signature = checkpoint.signatures[0]!;
  for (const signatures of [[signature], [signature, signature]]) {
    assert.throws(
      () => verifyReceipt(context, configuration, { ...checkpoint, signatures }, range),
      VerificationError,
    );
  }
});

test("rejects every changed byte of a checkpoint, a range or a configuration proof", () => {
  for (const bytes of changeEachByte(checkpointBytes)) {
    assert.throws(
      () => verifyReceipt(context, configuration, decodeCheckpoint(bytes), range),
      VerificationError,
    );
  }
  for (const bytes of changeEachByte(rangeBytes)) {
    assert.throws(
      () => verifyReceipt(context, configuration, checkpoint, decodeRange(bytes)),
      VerificationError,
    );
  }
  for (const bytes of changeEachByte(proof)) {
    assert.throws(
      () => verifyConfigurationProof(context, firstConfiguration, bytes),
      VerificationError,
    );
  }
});

test("rejects a receipt whose size and root are not the signed ones", () => {
  const entry = Buffer.from("forged");
  const forged = { ...checkpoint, size: 1n, root: computeHash(Domain.MerkleLeaf, entry) };

  assert.throws(
    () =>
      verifyReceipt(context, configuration, forged, {
        firstPosition: 0n,
        entries: [entry],
        proof: [],
      }),
    /differ from its signed message/,
  );
});

test("rejects an entry at a negative position, which no proof covers", () => {
  const entries = [Buffer.from("forged"), Buffer.from("recorded")];
  const treeHead = { ...checkpoint, size: 1n, root: computeHash(Domain.MerkleLeaf, entries[1]!) };

  assert.throws(
    () => verifyRange(treeHead, { firstPosition: -1n, entries, proof: [] }),
    VerificationError,
  );
});

test("rejects an unsigned checkpoint under a configuration without voters", () => {
  assert.throws(
    () =>
      verifyReceipt(
        context,
        { ...configuration, voters: [] },
        { ...checkpoint, signatures: [] },
        range,
      ),
    VerificationError,
  );
});

test("rejects array-like entries with a hidden element, and array-like signatures", () => {
  const { length } = range.entries;
  const entries = { ...range.entries, length, [length]: Buffer.from("forged") };
  const signatures = Object.assign(new Set(), { length: 4 }) as unknown as [];

  assert.throws(
    () => verifyReceipt(context, configuration, checkpoint, { ...range, entries }),
    VerificationError,
  );
  assert.throws(
    () => verifyReceipt(context, configuration, { ...checkpoint, signatures }, range),
    VerificationError,
  );
});

test("reads the pin of its own network and region", () => {
  const genesis = { networkId: getVector("network_id"), regions: new Map() };
  const encoded = getVector("configuration").toString("base64");
  const text = `# comment\nlima 00 ${encoded}\nlagos ${genesis.networkId.toString("hex")} ${encoded}`;

  assert.deepEqual(parsePin(text, genesis, "lagos"), firstConfiguration);
  assert.equal(parsePin(text, genesis, "lima"), undefined);
});
