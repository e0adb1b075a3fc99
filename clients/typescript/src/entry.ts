import { ByteReader, requireValid } from "./codec.js";
import { Kind, listKeys, readItem, type Item } from "./transfer.js";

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
}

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
  return { bankId, item, resultCode, isCreditCopy };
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
  const { item } = entry;
  return entry.isCreditCopy || item.kind === Kind.Expiry || item.kind === Kind.Leg
    ? []
    : listKeys(item).filter((key) => key !== findDuplicateKey(entry));
}
