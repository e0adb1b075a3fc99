// Compares the content of items that share a key. A field that only one side states makes no
// difference. The details hash of a cancellation is a content digest (docs/transfer-formats.md).
import { createHash } from "node:crypto";
import { encodeI64 } from "./codec.js";
import { HASH_BYTES } from "./crypto.js";
import { Kind, type Item, type NO_CONTENT } from "./transfer.js";

const DETAILS_OFFSET = 16;
const REFERENCE_OFFSET = 24;
const UNSTATED = Buffer.alloc(HASH_BYTES);

/** Returns false for a cancellation by keys alone. */
export function hasContent({ kind, detailsHash }: Item): boolean {
  return kind !== Kind.Cancellation || detailsHash !== undefined;
}

/** Compares everything but the references. Both items must pass `hasContent`. */
export function hasEqualTerms(left: Item, right: Item): boolean {
  if (hasCancellation(left, right)) {
    return (
      hasEqualDigestPart(left, right, 0, DETAILS_OFFSET) &&
      hasEqualDigestPart(left, right, DETAILS_OFFSET, REFERENCE_OFFSET)
    );
  }
  const hasEqualDetails =
    left.exactHash !== undefined && right.exactHash !== undefined
      ? left.exactHash === right.exactHash
      : !left.detailsHash || !right.detailsHash || left.detailsHash.equals(right.detailsHash);
  return left.kind === right.kind && hasEqualHead(left, right) && hasEqualDetails;
}

/** Both items must pass `hasContent`. */
export function hasEqualReference(left: Item, right: Item): boolean {
  return hasCancellation(left, right)
    ? hasEqualDigestPart(left, right, REFERENCE_OFFSET, HASH_BYTES)
    : left.reference.equals(right.reference) || statesNoReference(left) || statesNoReference(right);
}

export function hasEqualHead(left: Item, right: typeof NO_CONTENT): boolean {
  return (
    left.payerAccount === right.payerAccount &&
    left.payeeAccount === right.payeeAccount &&
    left.amount === right.amount &&
    left.currency === right.currency
  );
}

function hasCancellation(left: Item, right: Item): boolean {
  return [left.kind, right.kind].includes(Kind.Cancellation);
}

/** Returns whether `item` is a row of a payment file without a reference of the user's. */
function statesNoReference(item: Item): boolean {
  return item.reference.length === 0 && item.hasFileHash;
}

function hasEqualDigestPart(left: Item, right: Item, start: number, end: number): boolean {
  const parts = [left, right].map((item) => computeContentDigest(item).subarray(start, end));
  return parts[0]!.equals(parts[1]!) || parts.some((part) => part.every((byte) => byte === 0));
}

export function computeContentDigest(item: Item): Buffer {
  const details = item.detailsHash ?? UNSTATED;
  if (item.kind === Kind.Cancellation) {
    return details;
  }
  const head = [item.payerAccount, item.payeeAccount, item.amount].map(encodeI64);
  const hashBytes = (bytes: Buffer) => createHash("sha256").update(bytes).digest();
  return Buffer.concat([
    hashBytes(Buffer.concat([...head, Buffer.from(item.currency)])).subarray(0, DETAILS_OFFSET),
    details.subarray(0, REFERENCE_OFFSET - DETAILS_OFFSET),
    (statesNoReference(item) ? UNSTATED : hashBytes(item.reference)).subarray(
      0,
      HASH_BYTES - REFERENCE_OFFSET,
    ),
  ]);
}
