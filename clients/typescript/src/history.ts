// The rules for a bank that may have entries of a release before 0.4.0 (journal/former-keys.md).
import { createHash } from "node:crypto";
import { findDuplicateKey, hasTakenEffect, type TransferEntry } from "./entry.js";
import { findClaimTarget, isLegacyClaim, resolveItem, type Resolution } from "./resolution.js";
import { listKeys, type Item } from "./transfer.js";

/** Returns the keys to decide before `item` is sent. A sole key needs no look-up. */
function listHistoryKeys(item: Item): string[] {
  const keys = [...listKeys(item), findNameKey(item) ?? [], item.reusedTxIdKey ?? []].flat();
  return keys.length > 1 ? keys : [];
}

/** Does what `resolveItem` does, and covers the keys under which an earlier release may have paid. */
export function resolveItemWithHistory<Entry extends TransferEntry>(
  item: Item,
  entriesByKey: ReadonlyMap<string, Entry>,
  absentKeys: ReadonlySet<string>,
): Resolution<Entry> {
  const keys = listHistoryKeys(item).filter(
    (key) => !entriesByKey.has(key) && !absentKeys.has(key),
  );
  if (keys.length > 0) {
    return { status: "look up", keys };
  }
  const findEntry = (key?: string) => (key === undefined ? undefined : entriesByKey.get(key));
  const omitClaim = (entry?: Entry) => (entry && isLegacyClaim(entry.item) ? undefined : entry);
  const nameKey = findNameKey(item);
  const nameEntry = omitClaim(findEntry(nameKey));
  const txIdEntry = omitClaim(findEntry(item.reusedTxIdKey));
  // A TxId that leads to another UETR is the reuse that the key policy permits.
  const txIdPayment =
    txIdEntry && txIdEntry.item.id === item.reusedTxIdKey && !findDuplicateKey(txIdEntry)
      ? txIdEntry
      : undefined;

  if (entriesByKey.has(item.id)) {
    const resolution = resolveItem(item, entriesByKey, absentKeys, true);
    const payment = [nameEntry, txIdPayment].find((entry) => entry && hasTakenEffect(entry));
    // A failure or a cancellation must not hide money that moved under a former key.
    return payment && resolution.status === "saved" && !hasTakenEffect(resolution.entry)
      ? { status: "conflict", entry: payment }
      : resolution;
  }
  const targetId = findAliasTargetId(item, entriesByKey);
  if (targetId && !entriesByKey.has(targetId) && !absentKeys.has(targetId)) {
    return { status: "look up", keys: [targetId] };
  }
  // With an alias of its own ID, the item would be recorded as a duplicate of that alias, unpaid.
  const next = targetId === item.id ? { ...item, alternateId: undefined } : item;
  if (nameEntry) {
    const hasDerivedId = next.alternateId !== undefined;
    return resolveItem({ ...next, id: nameKey!, hasDerivedId }, entriesByKey, absentKeys, true);
  }
  return txIdPayment ? { status: "ambiguous", entry: txIdPayment } : { status: "send", next };
}

/** Returns whether `item` has a UETR and a TxId, and neither keeps it from being paid. */
export function needsResendCheck(
  item: Item,
  entriesByKey: ReadonlyMap<string, TransferEntry>,
): boolean {
  const alternateEntry = item.alternateId && entriesByKey.get(item.alternateId);
  const targetId = findAliasTargetId(item, entriesByKey);
  const targetEntry = targetId && entriesByKey.get(targetId);
  return (
    (item.alternateId ?? item.reusedTxIdKey) !== undefined &&
    !entriesByKey.has(item.id) &&
    (!alternateEntry || isLegacyClaim(alternateEntry.item)) &&
    // A conflict with an unpaid target could hide a payment of 0.1.0.
    !(targetEntry && hasTakenEffect(targetEntry))
  );
}

/**
 * Returns the keys under which a request may still record `item`. A claim is recorded for good, so
 * its target stands for it.
 */
export function listRecordableKeys(
  item: Item,
  entriesByKey: ReadonlyMap<string, TransferEntry>,
): string[] {
  const targetId = findAliasTargetId(item, entriesByKey);
  if (targetId === undefined) {
    return listKeys(item);
  }
  return entriesByKey.has(targetId) ? [item.id] : [item.id, targetId];
}

/** Returns the ID that the claim of `alternateId` names, if there is one. */
function findAliasTargetId(
  { alternateId }: Item,
  entriesByKey: ReadonlyMap<string, TransferEntry>,
): string | undefined {
  const entry = alternateId === undefined ? undefined : entriesByKey.get(alternateId);
  return entry && findClaimTarget(entry.item);
}

/** Release 0.1.0 hashed a CSV row's UUID without hyphens as a name, if it began with a letter. */
export function findNameKey({ id, alternateId }: Item): string | undefined {
  if (!/^[a-f]/.test(id)) {
    return undefined;
  }
  const hash = createHash("sha256").update(`kestrel/file/v1/id:${id.toUpperCase()}`);
  const key = hash.digest("hex").slice(0, id.length);
  return key === alternateId ? undefined : key;
}
