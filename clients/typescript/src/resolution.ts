// The rules of docs/outcomes.md that turn the entries of an item's keys into its outcome.
import { findDuplicateKey, ResultCode, type TransferEntry } from "./entry.js";
import { isPlain, Kind, listKeys, NO_CONTENT, type Item } from "./transfer.js";

export type Resolution<Entry> =
  | { status: "saved" | "conflict"; entry: Entry }
  /** A claim of an earlier release holds the ID, and names no payment. */
  | { status: "unusable" }
  /** The answer to the request item `next` has further entries. */
  | { status: "incomplete"; next: Item };

interface Path<Entry> {
  /** The duplicates and the first entry, without claims. */
  entries: Entry[];
  lastKey: string;
  end: "first entry" | "missing" | "unusable";
}

const ALIAS_CLAIM = /^alias\/([0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12})$/;
const FILE_TAG = /\/?file:[0-9a-f]{12}:[0-9a-f]{12}$/;
const DERIVED_REFERENCE = /^[0-9a-f]{32}$/;

export function resolveItem<Entry extends TransferEntry>(
  item: Item,
  entriesByKey: ReadonlyMap<string, Entry>,
): Resolution<Entry> {
  const keys = listKeys(item);
  if (!keys.every((key) => entriesByKey.has(key))) {
    return { status: "incomplete", next: item };
  }
  // Files of earlier releases paid transactions that share a TxId.
  const paths = (isLegacyFilePayment(entriesByKey.get(item.id)!.item) ? [item.id] : keys).map(
    (key) => followKey(key, entriesByKey),
  );
  if (paths.some(({ end }) => end === "missing")) {
    // Both last keys share one item, so it pays only if an interrupted file left both unrecorded.
    const [id, alternateId] = new Set(paths.map(({ lastKey }) => lastKey));
    const next = { ...item, id: id!, alternateId, hasDerivedId: alternateId !== undefined };
    return { status: "incomplete", next };
  }
  const entries = paths.flatMap((path) => path.entries);
  const firstEntries = paths.flatMap((path) =>
    path.end === "first entry" ? path.entries.slice(-1) : [],
  );
  const entry =
    firstEntries.find(({ resultCode }) => resultCode === ResultCode.Ok) ?? firstEntries[0];
  if (entry === undefined) {
    return entries[0] ? { status: "conflict", entry: entries[0] } : { status: "unusable" };
  }
  const items = [item, ...entries.map((recorded) => recorded.item)];
  const content = items.find(({ kind }) => kind !== Kind.Cancellation);
  const isSamePayment =
    firstEntries.every((other) => other.item.id === entry.item.id) &&
    new Set(items.flatMap(listUetrs)).size <= 1 &&
    (entry.item.kind === Kind.Cancellation || hasEqualContent(content!, entry.item));
  return { status: isSamePayment ? "saved" : "conflict", entry };
}

function followKey<Entry extends TransferEntry>(
  firstKey: string,
  entriesByKey: ReadonlyMap<string, Entry>,
): Path<Entry> {
  const entries: Entry[] = [];
  const visitedKeys = new Set<string>();
  for (let lastKey = firstKey; ;) {
    visitedKeys.add(lastKey);
    const entry = entriesByKey.get(lastKey);
    if (entry === undefined) {
      return { entries, lastKey, end: "missing" };
    }
    let nextKey;
    if (isLegacyClaim(entry.item)) {
      nextKey = ALIAS_CLAIM.exec(getReferenceText(entry.item))?.[1]!.replaceAll("-", "");
    } else {
      entries.push(entry);
      nextKey = findDuplicateKey(entry);
      if (nextKey === undefined) {
        return { entries, lastKey, end: "first entry" };
      }
    }
    if (nextKey === undefined || visitedKeys.has(nextKey)) {
      return { entries, lastKey, end: "unusable" };
    }
    lastKey = nextKey;
  }
}

function listUetrs({ id, alternateId, hasDerivedId }: Item): string[] {
  return alternateId === undefined || hasDerivedId ? [] : [id];
}

/** A details hash or a reference that only one side states makes no difference. */
function hasEqualContent(left: Item, right: Item): boolean {
  return (
    left.kind === right.kind &&
    hasEqualHead(left, right) &&
    (!left.detailsHash || !right.detailsHash || left.detailsHash.equals(right.detailsHash)) &&
    hasEqualReference(left, right)
  );
}

function hasEqualHead(left: Item, right: typeof NO_CONTENT): boolean {
  return (
    left.payerAccount === right.payerAccount &&
    left.payeeAccount === right.payeeAccount &&
    left.amount === right.amount &&
    left.currency === right.currency
  );
}

function hasEqualReference(left: Item, right: Item): boolean {
  const [leftText, rightText] = [left, right].map(findStatedReference);
  const isDerived = (item: Item) =>
    !item.detailsHash && DERIVED_REFERENCE.test(getReferenceText(item));
  return (
    leftText === undefined ||
    rightText === undefined ||
    leftText === rightText ||
    (leftText === "" && isDerived(right)) ||
    (rightText === "" && isDerived(left))
  );
}

/** Returns undefined for a row of a payment file that has no reference of the user's. */
function findStatedReference(item: Item): string | undefined {
  const text = getReferenceText(item);
  if (FILE_TAG.test(text)) {
    return text.replace(FILE_TAG, "").replace(DERIVED_REFERENCE, "") || undefined;
  }
  return item.hasFileHash && text === "" ? undefined : text;
}

function isLegacyClaim(item: Item): boolean {
  return isPlain(item) && hasEqualHead(item, NO_CONTENT);
}

function isLegacyFilePayment(item: Item): boolean {
  const text = getReferenceText(item);
  return (
    isPlain(item) && !isLegacyClaim(item) && (FILE_TAG.test(text) || DERIVED_REFERENCE.test(text))
  );
}

function getReferenceText({ reference }: Item): string {
  return reference.toString("latin1");
}
