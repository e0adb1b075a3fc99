// The rules of docs/outcomes.md that turn the entries of an item's keys into its outcome.
import { hasContent, hasEqualHead, hasEqualReference, hasEqualTerms } from "./content.js";
import {
  deriveCorrectionId,
  deriveUetrLinkId,
  findDuplicateKey,
  hasTakenEffect,
  MAX_UETR_LINK_COUNT,
  ResultCode,
  type TransferEntry,
} from "./entry.js";
import { isPlain, Kind, listKeys, listUetrs, NO_CONTENT, type Item } from "./transfer.js";

export type Resolution<Entry> =
  | { status: "saved" | "conflict"; entry: Entry }
  /** A claim of an earlier release holds the ID, and names no payment. */
  | { status: "unusable" }
  /** An earlier release paid the reused TxId without a UETR, in `entry`. */
  | { status: "ambiguous"; entry: Entry }
  /** The entries of the keys of `next` are missing, and it is safe to submit it. */
  | { status: "send"; next: Item }
  | { status: "look up"; keys: string[] };

interface Path<Entry> {
  /** The duplicates and the first entry, without claims. */
  entries: Entry[];
  uetrs: string[];
  lastKey: string;
  /** The entry of a "recorded key" or a "claimed key" is not known yet. */
  end: "first entry" | "recorded key" | "claimed key" | "unusable" | "cycle";
}

const ALIAS_CLAIM = /^alias\/([0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12})$/;
/** The references that payment files derived: with a tag in 0.2.0 and 0.3.0, and without in 0.1.0. */
const TAGGED_REFERENCE = /^([0-9a-f]{32}\/)?file:[0-9a-f]{12}:[0-9a-f]{12}$/;
const HASH_REFERENCE = /^[0-9a-f]{32}$/;

export function resolveItem<Entry extends TransferEntry>(
  item: Item,
  entriesByKey: ReadonlyMap<string, Entry>,
  absentKeys: ReadonlySet<string>,
  mayHaveHistory = false,
): Resolution<Entry> {
  const keys = listKeys(item);
  if (!keys.every((key) => entriesByKey.has(key))) {
    return { status: "send", next: item };
  }
  // Files of earlier releases paid transactions that share a TxId.
  const own = entriesByKey.get(item.id)!;
  const paths = (
    mayHaveHistory && own.resultCode === ResultCode.Ok && mayBeLegacyFileRow(own.item)
      ? [item.id]
      : keys
  ).map((key) => followKey(item, key, entriesByKey));
  const recordedKey = paths.find(({ end }) => end === "recorded key")?.lastKey;
  if (recordedKey !== undefined) {
    // A duplicate proves that this key has an entry, so a request only fetches it.
    return { status: "send", next: { ...item, id: recordedKey, alternateId: undefined } };
  }
  const missingKeys = new Set(
    paths.flatMap(({ end, lastKey }) => (end === "claimed key" ? lastKey : [])),
  );
  const [id = item.id, alternateId] = missingKeys;
  if ([...missingKeys].some((key) => !absentKeys.has(key))) {
    return { status: "look up", keys: [...missingKeys] };
  }
  const entries = paths.flatMap((path) => path.entries);
  const hasOneUetr = new Set(paths.flatMap(({ uetrs }) => uetrs)).size <= 1;
  const firstEntries = paths.flatMap((path) =>
    path.end === "first entry" ? path.entries.slice(-1) : [],
  );
  const entry = firstEntries.find(hasTakenEffect) ?? firstEntries[0];
  if (entry === undefined) {
    if (missingKeys.size > 0 && (hasOneUetr || entries.length === 0)) {
      // An interrupted file recorded a claim, but not the payment that it names.
      return {
        status: "send",
        next: { ...item, id, alternateId, hasDerivedId: alternateId !== undefined },
      };
    }
    const isUnusable = missingKeys.size === 0 && paths.some(({ end }) => end === "cycle");
    return entries[0] && !isUnusable
      ? { status: "conflict", entry: entries[0] }
      : { status: "unusable" };
  }
  const duplicates = entries.filter((recorded) => !firstEntries.includes(recorded));
  const items = [item, ...duplicates.map((recorded) => recorded.item)];
  const content = items.find(hasContent);
  const isSamePayment =
    firstEntries.every((other) => other.item.id === entry.item.id) &&
    hasOneUetr &&
    (entry.item.kind === Kind.Cancellation ||
      content === undefined ||
      hasEqualContent(content, entry.item, mayHaveHistory));
  const corrections: Entry[] = [];
  for (const { item: recorded, uetrLinkIndex } of isSamePayment ? entries : []) {
    // A UETR with other content excludes no other, so its corrected resend needs a further link.
    if (
      uetrLinkIndex !== undefined &&
      !isResendOf(entry.item, recorded, recorded, mayHaveHistory)
    ) {
      const correctionId = deriveCorrectionId(recorded.id);
      const correction = entriesByKey.get(correctionId);
      if (correction !== undefined) {
        corrections.push(correction);
      } else if (item.kind !== Kind.Cancellation) {
        return {
          status: "send",
          next: {
            ...item,
            id: correctionId,
            alternateId: recorded.alternateId,
            hasDerivedId: false,
          },
        };
      } else {
        return absentKeys.has(correctionId)
          ? { status: "conflict", entry }
          : { status: "look up", keys: [correctionId] };
      }
    }
  }
  const earlier =
    isSamePayment &&
    findEarlierUetr([...entries, ...corrections], entry.item, entriesByKey, mayHaveHistory);
  if (earlier) {
    return earlier === "conflict"
      ? { status: "conflict", entry }
      : { status: "look up", keys: [earlier.missingId] };
  }
  for (const duplicate of isSamePayment && item.kind !== Kind.Cancellation ? duplicates : []) {
    // A look-up of an added key compares the duplicate's content, unless it finds a correction.
    const { item: recorded, uetrLinkIndex } = duplicate;
    const addedKey = listKeys(recorded).find((key) => key !== findDuplicateKey(duplicate));
    if (
      addedKey !== undefined &&
      uetrLinkIndex === undefined &&
      !isResendOf(entry.item, recorded, recorded, mayHaveHistory) &&
      !entriesByKey.has(deriveCorrectionId(addedKey))
    ) {
      const id = deriveCorrectionId(addedKey);
      return { status: "send", next: { ...item, id, alternateId: addedKey, hasDerivedId: true } };
    }
  }
  if (isSamePayment && missingKeys.size > 0) {
    // Recording the claimed key as a duplicate keeps a later submission from paying under it.
    return {
      status: "send",
      next: { ...item, id, alternateId: entry.item.id, hasDerivedId: true },
    };
  }
  return { status: isSamePayment ? "saved" : "conflict", entry };
}

/** Looks for a resend of `first` that added its UETR before one of `entries` did. */
function findEarlierUetr(
  entries: TransferEntry[],
  first: Item,
  entriesByKey: ReadonlyMap<string, TransferEntry>,
  mayHaveHistory: boolean,
): "conflict" | { missingId: string } | undefined {
  for (const { item, uetrLinkIndex = 0 } of entries) {
    if (uetrLinkIndex === MAX_UETR_LINK_COUNT) {
      return "conflict";
    }
    for (let linkIndex = 0; linkIndex < uetrLinkIndex; linkIndex++) {
      const linkId = deriveUetrLinkId(item.alternateId!, linkIndex);
      const resend = entriesByKey.get(linkId)?.item;
      if (resend === undefined) {
        return { missingId: linkId };
      }
      if (
        resend.alternateId === item.alternateId &&
        isResendOf(first, resend, item, mayHaveHistory)
      ) {
        return "conflict";
      }
    }
  }
  return undefined;
}

/** Only a payment file can tell which of two different resends is an earlier release's row. */
function isResendOf(first: Item, earlier: Item, later: Item, mayHaveHistory: boolean): boolean {
  return (
    first.kind === Kind.Cancellation ||
    !hasContent(earlier) ||
    (hasEqualContent(earlier, first, mayHaveHistory) &&
      (!mayHaveHistory ||
        !mayBeLegacyFileRow(first) ||
        later.kind === Kind.Cancellation ||
        hasEqualContent(earlier, later, false)))
  );
}

function followKey<Entry extends TransferEntry>(
  item: Item,
  firstKey: string,
  entriesByKey: ReadonlyMap<string, Entry>,
): Path<Entry> {
  const entries: Entry[] = [];
  const uetrs = listUetrs(item);
  const visitedKeys = new Set<string>();
  for (let lastKey = firstKey, source = item; ;) {
    visitedKeys.add(lastKey);
    const entry = entriesByKey.get(lastKey);
    if (entry === undefined) {
      return {
        entries,
        uetrs,
        lastKey,
        end: isLegacyClaim(source) ? "claimed key" : "recorded key",
      };
    }
    let nextKey;
    if (isLegacyClaim(entry.item) && !isLegacyClaim(item)) {
      nextKey = findClaimTarget(entry.item);
      // The claim of a TxId names a UETR.
      if (nextKey && source.alternateId === lastKey && !source.hasDerivedId) {
        uetrs.push(nextKey);
      }
    } else {
      entries.push(entry);
      uetrs.push(...listUetrs(entry.item));
      nextKey = findDuplicateKey(entry);
      if (nextKey === undefined) {
        return { entries, uetrs, lastKey, end: "first entry" };
      }
    }
    if (nextKey === undefined || visitedKeys.has(nextKey)) {
      return { entries, uetrs, lastKey, end: nextKey === undefined ? "unusable" : "cycle" };
    }
    lastKey = nextKey;
    source = entry.item;
  }
}

/**
 * A details hash or a reference that only one side states makes no difference. `mayBeLegacy` says
 * that `right` is an entry which a release before 0.4.0 may have made.
 */
function hasEqualContent(left: Item, right: Item, mayBeLegacy: boolean): boolean {
  return (
    hasEqualTerms(left, right) &&
    (hasEqualReference(left, right) || (mayBeLegacy && hasDerivedReference(right, left)))
  );
}

function hasDerivedReference(item: Item, other: Item): boolean {
  return other.reference.length === 0
    ? mayBeLegacyFileRow(item)
    : matchesReference(item, TAGGED_REFERENCE);
}

/** Returns the key for which the ID of `item` stands, if `item` is such a claim. */
export function findClaimTarget(item: Item): string | undefined {
  const alias = isLegacyClaim(item) ? ALIAS_CLAIM.exec(getReferenceText(item)) : undefined;
  return alias?.[1]!.replaceAll("-", "");
}

export function isLegacyClaim(item: Item): boolean {
  return isPlain(item) && hasEqualHead(item, NO_CONTENT) && item.reference.length > 0;
}

function mayBeLegacyFileRow(item: Item): boolean {
  return matchesReference(item, TAGGED_REFERENCE) || matchesReference(item, HASH_REFERENCE);
}

function matchesReference(item: Item, pattern: RegExp): boolean {
  return isPlain(item) && pattern.test(getReferenceText(item));
}

function getReferenceText({ reference }: Item): string {
  return reference.toString("latin1");
}
