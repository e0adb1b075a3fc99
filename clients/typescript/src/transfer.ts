import type { KeyObject } from "node:crypto";
import { ByteReader, encodeI64, encodeUnsigned, requireValid, VERSION } from "./codec.js";
import { computeHash, Domain, type SigningContext } from "./crypto.js";

export interface Transfer {
  /** A UUID, unique for the bank. The ledger records each at most once. */
  id: string;
  payerAccount: bigint;
  payeeAccount: bigint;
  /** In minor units of `currency`. */
  amount: bigint;
  currency: string;
  /** Identifiers or a salted hash, never personal data. */
  reference?: Buffer;
}

export interface BankKey {
  bankId: number;
  keyId: number;
  privateKey: KeyObject;
}

export interface TransferEntry {
  bankId: number;
  /** The encoded transfer. */
  transfer: Buffer;
  resultCode: number;
}

export const MAX_TRANSFER_COUNT = 1024;
const MAX_REFERENCE_BYTES = 140;
export const ID_BYTES = 16;
const FIXED_TRANSFER_BYTES = 43;
const TRANSFER_ENTRY_KIND = 1;

export function encodeTransfer(transfer: Transfer): Buffer {
  const id = String(transfer.id).replaceAll("-", "");
  const reference = transfer.reference ?? Buffer.of();
  if (!/^[0-9a-f]{32}$/i.test(id)) {
    throw new RangeError(`id="${transfer.id}", expected a UUID`);
  }
  if (typeof transfer.currency !== "string" || !/^[A-Z]{3}$/.test(transfer.currency)) {
    throw new RangeError(`currency="${transfer.currency}", expected three letters A-Z such as EUR`);
  }
  if (reference.length > MAX_REFERENCE_BYTES) {
    throw new RangeError(
      `reference has ${reference.length} bytes, expected at most ${MAX_REFERENCE_BYTES}`,
    );
  }
  return Buffer.concat([
    Buffer.from(id, "hex"),
    ...[transfer.payerAccount, transfer.payeeAccount, transfer.amount].map(encodeI64),
    Buffer.from(transfer.currency),
    Buffer.of(reference.length),
    reference,
  ]);
}

/** Returns the ID of an encoded transfer, in hexadecimal. */
export function getTransferId(transfer: Buffer): string {
  return transfer.toString("hex", 0, ID_BYTES);
}

export function signRequest(
  context: SigningContext,
  key: BankKey,
  target: { clusterId: number; expiryMillis: bigint },
  transfers: Buffer[],
): Buffer {
  const header = Buffer.concat([
    VERSION,
    encodeUnsigned(target.clusterId, 2),
    encodeUnsigned(key.bankId, 4),
    encodeUnsigned(key.keyId, 4),
    encodeI64(target.expiryMillis),
    encodeUnsigned(transfers.length, 2),
  ]);
  const hashes = transfers.map((transfer) => computeHash(Domain.Transfer, transfer));
  const message = Buffer.concat([header, computeHash(Domain.TransferList, ...hashes)]);
  return Buffer.concat([
    header,
    ...transfers,
    context.sign(key.privateKey, Domain.Request, message),
  ]);
}

/** Returns the cluster and the chain time of the batch that recorded a transfer entry. */
export function readEntryHeader(reader: ByteReader): {
  clusterId: number;
  timestampMillis: bigint;
} {
  reader.expectVersion("entry");
  const kind = reader.readU8();
  requireValid(kind === TRANSFER_ENTRY_KIND, `entry kind=${kind}, expected a transfer`);
  const clusterId = reader.readU16();
  reader.readVarint(); // epoch
  return { clusterId, timestampMillis: reader.readVarint() };
}

/** Reads the fields of a proved entry that decide a submission's outcome. */
export function decodeTransferEntry(entry: Buffer): TransferEntry {
  const reader = new ByteReader(entry);
  readEntryHeader(reader);
  const bankId = reader.readU32();
  const [, transfer] = reader.capture(() => {
    reader.readRaw(FIXED_TRANSFER_BYTES);
    reader.readRaw(reader.readU8());
  });
  return { bankId, transfer, resultCode: reader.readU8() };
}
