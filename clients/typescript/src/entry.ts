import { createHash } from "node:crypto";
import { ByteReader, requireValid } from "./codec.js";
import { Kind, LINK_ID_PREFIX, listKeys, readItem, type Item } from "./transfer.js";

/** The result codes that this client acts on. docs/result-codes.md has all of them. */
export const ResultCode = {
  /** The only result with which money moves. */
  Ok: 0,
  DuplicateId: 24,
  DuplicateAlternateId: 25,
  Cancelled: 160,
} as const;

export interface TransferEntry {
  bankId: number;
  item: Item;
  resultCode: number;
  /** Whether it repeats the previous entry, for a payee's bank that has not migrated. */
  isCreditCopy: boolean;
  /** Of a duplicate that adds a UETR to its alternate ID: how many did so before. */
  uetrLinkIndex?: number;
}

export const MAX_UETR_LINK_COUNT = 16;

const LAST_SUCCESS_CODE = 166;
const TRANSFER_ENTRY_KIND = 1;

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
  const [bankId, item, resultCode] = [reader.readU32(), readItem(reader), reader.readU8()];
  const payerAccountDistance = reader.readVarint();
  const isCreditCopy = resultCode === ResultCode.Ok && payerAccountDistance === 0n;
  const fields = { bankId, item, resultCode, isCreditCopy };
  if (resultCode !== ResultCode.DuplicateAlternateId || item.hasDerivedId) {
    return fields;
  }
  // Three more distances, of which a duplicate has none for the payee's bank, and the network time.
  for (let count = item.kind === Kind.Reservation ? 4 : 3; count > 0; count--) {
    reader.readVarint();
  }
  return { ...fields, uetrLinkIndex: reader.readU8() };
}

/** Returns the ID that records the corrected resend of an added key whose entry has other content. */
export function deriveCorrectionId(key: string): string {
  return createHash("sha256").update(`${LINK_ID_PREFIX}00${key}`, "hex").digest("hex").slice(0, 32);
}

/** Returns the ID under which a look-up finds one of the entries that added a UETR to `key`. */
export function deriveUetrLinkId(key: string, linkIndex: number): string {
  const hash = createHash("sha256").update(key, "hex").digest("hex");
  return `${LINK_ID_PREFIX}${linkIndex.toString(16).padStart(2, "0")}${hash.slice(0, 16)}`;
}

/** Returns whether the entry is a payment, a reservation or another operation that succeeded. */
export function hasTakenEffect({ resultCode }: TransferEntry): boolean {
  return (
    resultCode === ResultCode.Ok ||
    (resultCode > ResultCode.Cancelled && resultCode <= LAST_SUCCESS_CODE)
  );
}

/** Returns the key that an earlier entry recorded, if `entry` is a duplicate. */
export function findDuplicateKey({ item, resultCode }: TransferEntry): string | undefined {
  if (resultCode === ResultCode.DuplicateId) {
    return item.id;
  }
  return resultCode === ResultCode.DuplicateAlternateId ? item.alternateId : undefined;
}

/** Returns the keys whose one entry this is. An expiry repeats the ID of its reservation. */
export function listRecordedKeys(entry: TransferEntry): string[] {
  const { item, uetrLinkIndex = MAX_UETR_LINK_COUNT } = entry;
  if (uetrLinkIndex < MAX_UETR_LINK_COUNT) {
    return [item.id, deriveUetrLinkId(item.alternateId!, uetrLinkIndex)];
  }
  return entry.isCreditCopy || item.kind === Kind.Expiry || item.kind === Kind.Leg
    ? []
    : listKeys(item).filter((key) => key !== findDuplicateKey(entry));
}
