import { ByteReader, encodeI64, encodeUnsigned, requireValid, VERSION } from "./codec.js";
import {
  computeHash,
  Domain,
  HASH_BYTES,
  KEY_BYTES,
  SIGNATURE_BYTES,
  type SigningContext,
} from "./crypto.js";

export interface Voter {
  identityKey: Buffer;
  apiAddress: string;
  /** Absent for a voter that counts in n but cannot sign. */
  signingKey: Buffer | undefined;
  /** Whether it holds the whole history, and so may sign that an ID is absent. */
  complete?: boolean;
}

/** The cluster and the epoch whose voters sign a message. */
export interface EpochId {
  clusterId: number;
  epoch: bigint;
}

export interface Configuration extends EpochId {
  voters: Voter[];
}

export interface VoterSignature {
  voterIndex: number;
  signature: Buffer;
}

export interface SignedMessage extends EpochId {
  domain: Domain;
  message: Buffer;
  signatures: VoterSignature[];
}

const CHAIN_HEIGHT_BYTES = 10;
const MERGE_FIELDS_BYTES = 64;

export function getFaultTolerance(configuration: Configuration): number {
  return Math.floor((configuration.voters.length - 1) / 3);
}

export function getQuorumSize(configuration: Configuration): number {
  return configuration.voters.length - getFaultTolerance(configuration);
}

/** Reads the first fields of a configuration or a statement. */
export function readEpochId(reader: ByteReader, formatName: string): EpochId {
  reader.expectVersion(formatName);
  return { clusterId: reader.readU16(), epoch: reader.readU64() };
}

export function encodeEpochId(id: EpochId): Buffer {
  return Buffer.concat([VERSION, encodeUnsigned(id.clusterId, 2), encodeI64(id.epoch)]);
}

export function readVoterSignature(reader: ByteReader): VoterSignature {
  return { voterIndex: reader.readU16(), signature: reader.readRaw(SIGNATURE_BYTES) };
}

/** Checks that at least `threshold` distinct voters of exactly `configuration` signed. */
export function verifySignatures(
  context: SigningContext,
  configuration: Configuration,
  signed: SignedMessage,
  threshold: number,
): void {
  requireValid(
    Array.isArray(configuration.voters) && configuration.voters.length > 0,
    "the configuration's voters are not an array of at least one voter",
  );
  requireValid(Array.isArray(signed.signatures), "signatures is not an array");
  requireValid(
    signed.clusterId === configuration.clusterId && signed.epoch === configuration.epoch,
    `clusterId=${signed.clusterId} epoch=${signed.epoch}, ` +
      `expected clusterId=${configuration.clusterId} epoch=${configuration.epoch}`,
  );
  requireValid(
    signed.signatures.length >= threshold,
    `signatureCount=${signed.signatures.length}, expected at least ${threshold}`,
  );
  let previousIndex = -1;
  for (const { voterIndex, signature } of signed.signatures) {
    const key = configuration.voters[voterIndex]?.signingKey;
    requireValid(
      Number.isInteger(voterIndex) &&
        voterIndex > previousIndex &&
        key !== undefined &&
        context.isValidSignature(key, signed.domain, signed.message, signature),
      `the signature of voterIndex=${voterIndex} is repeated, out of order or invalid`,
    );
    previousIndex = voterIndex;
  }
}

/** Checks that a quorum of `configuration` handed over, and returns the next configuration. */
export function verifyConfigurationProof(
  context: SigningContext,
  configuration: Configuration,
  proof: Buffer,
): Configuration {
  return ByteReader.decode(proof, (reader) => {
    const [header, headerBytes] = reader.capture(() => readHeader(reader));
    const view = reader.readRaw(8);
    const signatures = reader.readList(() => readVoterSignature(reader));
    const [next, nextBytes] = reader.capture(() => readConfiguration(reader));
    requireValid(
      header.nextConfigurationHash?.equals(computeHash(Domain.Configuration, nextBytes)) === true,
      `the configuration of epoch=${next.epoch} does not have the header's nextConfigurationHash`,
    );
    const headerHash = computeHash(Domain.BatchHeader, headerBytes);
    const message = Buffer.concat([encodeEpochId(header), header.height, view, headerHash]);
    const vote = { ...header, domain: Domain.CommitVote, message, signatures };
    verifySignatures(context, configuration, vote, getQuorumSize(configuration));
    return next;
  });
}

function readHeader(reader: ByteReader) {
  reader.expectVersion("batch header");
  reader.readRaw(HASH_BYTES); // networkId, which the signatures cover
  const clusterId = reader.readU16();
  const epoch = reader.readU64();
  reader.readRaw(HASH_BYTES); // configurationHash
  const height = reader.readRaw(8);
  reader.readRaw(HASH_BYTES + 8 + HASH_BYTES); // parentHash, timestampMillis, payloadHash
  const nextConfigurationHash = reader.readOptionalRaw(HASH_BYTES);
  reader.readRaw(reader.readU16() * CHAIN_HEIGHT_BYTES + MERGE_FIELDS_BYTES);
  return { clusterId, epoch, height, nextConfigurationHash };
}

export function readConfiguration(reader: ByteReader): Configuration {
  const id = readEpochId(reader, "configuration");
  const voters = reader.readList(() => {
    reader.readString(); // name
    const identityKey = reader.readRaw(KEY_BYTES);
    reader.readString(); // peerAddress
    const apiAddress = reader.readString();
    const signingKey = reader.readOptionalRaw(KEY_BYTES);
    return { identityKey, apiAddress, signingKey, complete: reader.readU8() === 1 };
  });
  reader.readU16(); // firstLeaderIndex
  return { ...id, voters };
}
