import { isUint8Array } from "node:util/types";
import { ByteReader, requireValid } from "./codec.js";
import {
  getFaultTolerance,
  readEpochId,
  readVoterSignature,
  verifySignatures,
  type Configuration,
  type SignedMessage,
} from "./configuration.js";
import { computeHash, Domain, HASH_BYTES, type SigningContext } from "./crypto.js";

export interface Checkpoint extends SignedMessage {
  size: bigint;
  root: Buffer;
}

export interface ProvenRange {
  firstPosition: bigint;
  entries: Buffer[];
  proof: Buffer[];
}

export function decodeCheckpoint(bytes: Buffer): Checkpoint {
  return ByteReader.decode(bytes, (reader) => {
    const [fields, message] = reader.capture(() => readCheckpointFields(reader));
    const signatures = reader.readList(() => readVoterSignature(reader));
    return { ...fields, domain: Domain.Checkpoint, message, signatures };
  });
}

export function decodeRange(bytes: Buffer): ProvenRange {
  return ByteReader.decode(bytes, (reader) => {
    reader.expectVersion("proven range");
    return {
      firstPosition: reader.readU64(),
      entries: reader.readList(() => reader.readRaw(reader.readU32())),
      proof: reader.readList(() => reader.readRaw(HASH_BYTES)),
    };
  });
}

/**
 * Checks that f + 1 voters of `configuration` signed a ledger that holds `range`. No field of
 * `checkpoint` or `range` is trusted.
 */
export function verifyReceipt(
  context: SigningContext,
  configuration: Configuration,
  checkpoint: Checkpoint,
  range: ProvenRange,
): void {
  verifyCheckpoint(context, configuration, checkpoint);
  verifyRange(checkpoint, range);
}

/** Checks that the fields of `checkpoint` are those of its message, which f + 1 voters signed. */
export function verifyCheckpoint(
  context: SigningContext,
  configuration: Configuration,
  checkpoint: Checkpoint,
): void {
  const signed = ByteReader.decode(checkpoint.message, readCheckpointFields);
  requireValid(
    checkpoint.domain === Domain.Checkpoint &&
      checkpoint.clusterId === signed.clusterId &&
      checkpoint.epoch === signed.epoch &&
      checkpoint.size === signed.size &&
      signed.root.equals(checkpoint.root),
    `the checkpoint's fields differ from its signed message, which has size=${signed.size} ` +
      `root=${signed.root.toString("hex")}`,
  );
  verifySignatures(context, configuration, checkpoint, getFaultTolerance(configuration) + 1);
}

/**
 * Checks `range` against a verified checkpoint. Returns each entry with a proof of its own, which
 * discloses no other entry.
 */
export function verifyRange(checkpoint: Checkpoint, range: ProvenRange): ProvenRange[] {
  const { size } = checkpoint;
  const { firstPosition, entries } = range;
  requireValid(typeof firstPosition === "bigint", "firstPosition is not a bigint");
  requireValid(
    isByteArrayList(entries) && isByteArrayList(range.proof),
    "entries or proof is not a plain array of byte arrays",
  );
  const rangeEnd = firstPosition + BigInt(entries.length);
  requireValid(
    firstPosition >= 0n && firstPosition < rangeEnd && rangeEnd <= size,
    `positions ${firstPosition} to ${rangeEnd}, expected a range within size=${size}`,
  );
  const hashes = [...range.proof];
  const takeHash = (): Subtree => {
    const hash = hashes.shift();
    requireValid(hash !== undefined, `the proof has too few hashes for size=${size}`);
    return { hash, leaves: [] };
  };
  const hashSubtree = (start: bigint, end: bigint): Subtree => {
    if (end - start === 1n) {
      const entry = entries[Number(start - firstPosition)]!;
      return {
        hash: computeHash(Domain.MerkleLeaf, entry),
        leaves: [{ firstPosition: start, entries: [entry], proof: [] }],
      };
    }
    const split = start + (1n << BigInt((end - start - 1n).toString(2).length - 1));
    if (firstPosition >= split) {
      const right = hashSubtree(split, end);
      return joinSubtrees(takeHash(), right);
    }
    const left = hashSubtree(start, split);
    return joinSubtrees(left, rangeEnd <= split ? takeHash() : hashSubtree(split, end));
  };
  const { hash, leaves } = hashSubtree(0n, size);
  requireValid(hashes.length === 0, `the proof has ${hashes.length} hashes too many`);
  requireValid(
    hash.equals(checkpoint.root),
    `the entries at position=${firstPosition} do not hash to the checkpoint's root`,
  );
  return leaves;
}

interface Subtree {
  hash: Buffer;
  /** The range's entries in the subtree, each with its proof up to `hash`. */
  leaves: ProvenRange[];
}

function isByteArrayList(list: unknown): boolean {
  return (
    Array.isArray(list) &&
    Object.keys(list).length === list.length &&
    Array.from(list).every((element) => isUint8Array(element))
  );
}

function joinSubtrees(left: Subtree, right: Subtree): Subtree {
  left.leaves.forEach(({ proof }) => proof.push(right.hash));
  right.leaves.forEach(({ proof }) => proof.push(left.hash));
  return {
    hash: computeHash(Domain.MerkleNode, left.hash, right.hash),
    leaves: [...left.leaves, ...right.leaves],
  };
}

function readCheckpointFields(reader: ByteReader) {
  return {
    ...readEpochId(reader, "checkpoint"),
    size: reader.readU64(),
    root: reader.readRaw(HASH_BYTES),
  };
}
