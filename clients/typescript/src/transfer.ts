import type { KeyObject } from "node:crypto";
import { encodeI64, encodeUnsigned, requireValid, type ByteReader } from "./codec.js";
import { computeHash, Domain, HASH_BYTES, type SigningContext } from "./crypto.js";

export interface PaymentKeys {
  /** A UUID, unique for the bank. The ledger records each at most once. */
  id: string;
  /** A second UUID of the same payment. No money moves if either is recorded already. */
  alternateId?: string;
  /** States that these two keys resend no payment from before the bank's migration. */
  confirmNew?: boolean;
}

export interface Transfer extends PaymentKeys {
  payerAccount: bigint;
  payeeAccount: bigint;
  /** In minor units of `currency`. */
  amount: bigint;
  currency: string;
  /** Identifiers or a salted hash, never personal data. */
  reference?: Buffer;
  /** 32 bytes that commit to the details that stay off the ledger. */
  detailsHash?: Buffer;
}

export enum Kind {
  Payment,
  Cancellation,
  Migration,
  Reservation,
  Commit,
  Rejection,
  Expiry,
  Return,
  Group,
  Leg,
}

/** An item of a request or of an entry. Its keys are 32 lower-case hexadecimal digits. */
export interface Item extends Transfer {
  kind: Kind;
  reference: Buffer;
  /** Whether a payment file ordered it. */
  hasFileHash: boolean;
  /** The exact hash of the details of an ISO 20022 transaction. */
  exactHash?: bigint;
  /** Whether `id` is no UETR. */
  hasDerivedId: boolean;
  /** The alternate ID that the key policy "uetr_only" omits. No request or entry has it. */
  reusedTxIdKey?: string;
}

export interface BankKey {
  bankId: number;
  keyId: number;
  privateKey: KeyObject;
}

export const MAX_TRANSFER_COUNT = 1024;
export const MAX_KEY_COUNT = 2 * MAX_TRANSFER_COUNT;
export const ID_BYTES = 16;
export const NO_CONTENT = { payerAccount: 0n, payeeAccount: 0n, amount: 0n, currency: "XXX" };
const MAX_REFERENCE_BYTES = 140;
/** In place of the reference's length, this introduces the kind and the flags. */
const EXTENSION_MARKER = 0xff;
const Flag = { AlternateId: 1, DetailsHash: 2, FileHash: 4, DerivedId: 8 };
/** The size of the action's fields, by kind. A group's fields start with their size. */
export const LINK_ID_PREFIX = "ff554554524c4b";
const ACTION_BYTES = [0, 0, 1, 8, 32, 32, 32, 28, 0, 24];
/** Starts the file hash of an ISO 20022 transaction. */
const TRANSACTION_MARKER = "69736";
/** Follows the home generation in a request. */
const RESERVED_FIELD = Buffer.alloc(4);

/** Validates and copies `transfer`. */
export function createItem(transfer: Transfer, kind = Kind.Payment): Item {
  const { payerAccount, payeeAccount, amount, currency, detailsHash } = transfer;
  const id = parseKey("id", transfer.id);
  const alternateId =
    transfer.alternateId === undefined ? undefined : parseKey("alternateId", transfer.alternateId);
  const reference = Buffer.concat([transfer.reference ?? Buffer.of()]);
  if (id === alternateId) {
    throw new RangeError(`alternateId="${transfer.alternateId}", expected another UUID than id`);
  }
  if (typeof currency !== "string" || !/^[A-Z]{3}$/.test(currency)) {
    throw new RangeError(`currency="${currency}", expected three letters A-Z such as EUR`);
  }
  if (reference.length > MAX_REFERENCE_BYTES) {
    throw new RangeError(
      `reference has ${reference.length} bytes, expected at most ${MAX_REFERENCE_BYTES}`,
    );
  }
  if (detailsHash !== undefined && detailsHash.length !== HASH_BYTES) {
    throw new RangeError(`detailsHash has ${detailsHash.length} bytes, expected ${HASH_BYTES}`);
  }
  for (const [name, value] of Object.entries({ payerAccount, payeeAccount, amount })) {
    if (typeof value !== "bigint" || BigInt.asIntN(64, value) !== value) {
      throw new RangeError(`${name}=${value}, expected a bigint of 64 bits`);
    }
  }
  return {
    kind,
    id,
    alternateId,
    payerAccount,
    payeeAccount,
    amount,
    currency,
    reference,
    detailsHash: detailsHash && Buffer.concat([detailsHash]),
    ...(transfer.confirmNew === true && { confirmNew: true }),
    hasFileHash: false,
    hasDerivedId: false,
  };
}

function parseKey(name: string, uuid: string): string {
  const key = String(uuid).replaceAll("-", "").toLowerCase();
  if (!/^[0-9a-f]{32}$/.test(key)) {
    throw new RangeError(`${name}="${uuid}", expected a UUID`);
  }
  if (key.startsWith(`${LINK_ID_PREFIX}0`)) {
    throw new RangeError(
      `${name}="${uuid}" has the reserved prefix of links, expected another UUID`,
    );
  }
  return key;
}

export function listKeys({ id, alternateId }: Item): string[] {
  return alternateId === undefined ? [id] : [id, alternateId];
}

export function listUetrs({ id, alternateId, hasDerivedId }: Item): string[] {
  return alternateId === undefined || hasDerivedId ? [] : [id];
}

/** Returns whether a bank that has not migrated can submit `item`. */
export function isPlain(item: Item): boolean {
  return item.kind === Kind.Payment && !item.hasFileHash && computeFlags(item) === 0;
}

function computeFlags({ alternateId, detailsHash, hasDerivedId }: Item): number {
  return (
    (alternateId ? Flag.AlternateId : 0) |
    (detailsHash ? Flag.DetailsHash : 0) |
    (hasDerivedId ? Flag.DerivedId : 0)
  );
}

/** Encodes a payment or a cancellation of this client. */
export function encodeItem(item: Item): Buffer {
  return Buffer.concat([
    Buffer.from(item.id, "hex"),
    ...[item.payerAccount, item.payeeAccount, item.amount].map(encodeI64),
    Buffer.from(item.currency),
    isPlain(item) ? Buffer.of() : Buffer.of(EXTENSION_MARKER, item.kind, computeFlags(item)),
    Buffer.of(item.reference.length),
    Buffer.from(item.alternateId ?? "", "hex"),
    item.detailsHash ?? Buffer.of(),
    item.reference,
  ]);
}

/** Reads an item of any kind, and skips the fields of its action. */
export function readItem(reader: ByteReader): Item {
  const readKey = () => reader.readText(ID_BYTES, "hex");
  const readI64 = () => BigInt.asIntN(64, reader.readU64());
  const [id, payerAccount, payeeAccount, amount] = [readKey(), readI64(), readI64(), readI64()];
  const currency = reader.readText(3, "utf8");
  const marker = reader.readU8();
  const [kind, flags, referenceBytes]: [Kind, number, number] =
    marker === EXTENSION_MARKER
      ? [reader.readU8(), reader.readU8(), reader.readU8()]
      : [Kind.Payment, 0, marker];
  requireValid(
    kind in ACTION_BYTES && flags < 2 * Flag.DerivedId,
    `the entry has kind=${kind} and flags=${flags}, expected those of rules version 4`,
  );
  const alternateId = flags & Flag.AlternateId ? readKey() : undefined;
  const detailsHash = flags & Flag.DetailsHash ? reader.readRaw(HASH_BYTES) : undefined;
  const hasFileHash = (flags & Flag.FileHash) !== 0;
  const exactHash = hasFileHash ? findExactHash(reader.readRaw(ID_BYTES)) : undefined;
  const reference = reader.readRaw(referenceBytes);
  reader.skipBytes(kind === Kind.Group ? reader.readU32() : ACTION_BYTES[kind]!);
  const hasDerivedId = (flags & Flag.DerivedId) !== 0;
  return {
    kind,
    id,
    alternateId,
    payerAccount,
    payeeAccount,
    amount,
    currency,
    reference,
    detailsHash,
    hasFileHash,
    ...(exactHash !== undefined && { exactHash }),
    hasDerivedId,
  };
}

function findExactHash(fileHash: Buffer): bigint | undefined {
  const hash = fileHash.readBigUInt64BE(ID_BYTES / 2);
  return fileHash.toString("hex").startsWith(TRANSACTION_MARKER) && hash !== 0n ? hash : undefined;
}

/** The header has version 2 if the bank has migrated, and otherwise version 1. */
export function signRequest(
  context: SigningContext,
  key: BankKey,
  target: {
    clusterId: number;
    expiryMillis: bigint;
    isBankMigrated: boolean;
    homeGeneration?: number;
  },
  items: Item[],
): Buffer {
  const header = Buffer.concat([
    Buffer.of(target.isBankMigrated ? 2 : 1),
    encodeUnsigned(target.clusterId, 2),
    encodeUnsigned(key.bankId, 4),
    encodeUnsigned(key.keyId, 4),
    encodeI64(target.expiryMillis),
    encodeUnsigned(items.length, 2),
    ...(target.isBankMigrated
      ? [encodeUnsigned(target.homeGeneration ?? 0, 4), RESERVED_FIELD]
      : []),
  ]);
  const transfers = items.map(encodeItem);
  const hashes = transfers.map((transfer) => computeHash(Domain.Transfer, transfer));
  const message = Buffer.concat([header, computeHash(Domain.TransferList, ...hashes)]);
  return Buffer.concat([
    header,
    ...transfers,
    context.sign(key.privateKey, Domain.Request, message),
  ]);
}
