import { existsSync, readFileSync } from "node:fs";
import { dirname } from "node:path";
import { Batcher } from "./batcher.js";
import { decodeTransferEntry } from "./entry.js";
import { useFile } from "./id-log.js";
import type { Outcome } from "./submission.js";
import { createItem, Kind, listKeys, listUetrs, NO_CONTENT, type Item } from "./transfer.js";

/**
 * A recovery count, a bank ID, an added ID and the first entry's ID, each with whether it is a UETR,
 * and that entry's alternate ID and position.
 */
const LINE =
  /^(\d+) (\d+) ([0-9a-f]{32}) (true|false) ([0-9a-f]{32}) (true|false) ([0-9a-f]{32}) (\d+);$/gm;

interface Link {
  firstId: string;
  /** The first entry's alternate ID, or else its ID. */
  firstAlternateId: string;
  isKept: boolean;
}

/**
 * Logs the IDs that resends add to earlier payments. A recovery can void the resend's entry, with or
 * without the payment's, so afterwards the link is recorded again before that ID is sent.
 */
export class AddedIds {
  private readonly earlierLinks = new Map<string, Link>();
  private readonly idsByVoidId = new Map<string, string[]>();
  /** The other key of each void first entry that has two. */
  private readonly otherIdsByVoidId = new Map<string, string>();
  private readonly uetrs = new Set<string>();
  private readonly writes = new Batcher((lines: string[]) => this.appendLines(lines));

  constructor(
    private readonly path: string,
    private readonly bankId: number,
    private readonly firstVoidPositions: bigint[],
  ) {
    const hasLinks = firstVoidPositions.length > 0 && existsSync(path);
    const text = hasLinks ? readFileSync(path, "latin1") : "";
    for (const line of text.matchAll(LINE)) {
      const [, count, bank, addedId, isUetr, firstId, isFirstUetr, alternateId, position] = line;
      const laterVoids = firstVoidPositions.slice(Number(count));
      const isKept = laterVoids.every((firstVoid) => BigInt(position!) < firstVoid);
      if (laterVoids.length > 0 && Number(bank) === bankId) {
        this.earlierLinks.set(addedId!, {
          firstId: firstId!,
          firstAlternateId: alternateId!,
          isKept,
        });
        if (isUetr === "true") {
          this.uetrs.add(addedId!);
        }
        if (isFirstUetr === "true") {
          this.uetrs.add(firstId!);
        }
      }
    }
    for (const [id, { firstId, firstAlternateId, isKept }] of this.earlierLinks) {
      if (!isKept && firstId !== firstAlternateId) {
        this.otherIdsByVoidId.set(firstId, firstAlternateId).set(firstAlternateId, firstId);
      }
      for (const voidId of isKept ? [] : [firstId, firstAlternateId]) {
        const ids = this.idsByVoidId.get(voidId) ?? [];
        this.idsByVoidId.set(voidId, [...new Set([...ids, id, firstId, firstAlternateId])]);
      }
    }
  }

  /**
   * Returns a resend for each added ID, unless `item` has a key of the first entry. Its other key is
   * the payment's, so it moves money only if that is void and not yet repeated. A sole key of a void
   * first entry gets that entry's other key. Each request of a payment with three keys thus has two,
   * and any two requests share one.
   */
  listLinks(item: Item): Item[] {
    const keys = listKeys(item);
    return keys.flatMap((id) => {
      const link = this.earlierLinks.get(id);
      if (link && !keys.includes(link.firstId) && !keys.includes(link.firstAlternateId)) {
        return this.createLink(item, id, link.firstId);
      }
      const otherId = this.otherIdsByVoidId.get(id);
      return otherId !== undefined && keys.length === 1 ? this.createLink(item, id, otherId) : [];
    });
  }

  /**
   * Returns `item` under two keys of its payment. The logged UETR is the ID, so that it excludes
   * another UETR again, unless `item` has its own: the link could then pay an item whose outcome is
   * a conflict.
   */
  private createLink(item: Item, id: string, otherId: string): Item {
    const isUetr = this.uetrs.has(id);
    const isSwapped = !isUetr && listUetrs(item).length === 0 && this.uetrs.has(otherId);
    return {
      ...item,
      id: isSwapped ? otherId : id,
      alternateId: isSwapped ? id : otherId,
      hasDerivedId: !isUetr && !isSwapped,
      reusedTxIdKey: undefined,
      // A link has a key of a logged payment, so it is no unrecorded resend of an earlier release.
      confirmNew: true,
    };
  }

  /** Returns a cancellation for each ID that was added to a kept payment. It becomes a duplicate entry. */
  listKeptLinks(): Item[] {
    return [...this.earlierLinks]
      .filter(([, { isKept }]) => isKept)
      .map(([id, { firstId }]) => this.createCancellation(id, firstId));
  }

  /** Does the same for the other IDs of a void payment, which the saved `item` has repeated. */
  listRepeatedLinks(item: Item): Item[] {
    const keys = listKeys(item);
    return [...new Set(keys.map((key) => this.earlierLinks.get(key)?.firstId ?? key))]
      .flatMap((firstId) => this.idsByVoidId.get(firstId) ?? [])
      .filter((id) => !keys.includes(id))
      .map((id) => this.createCancellation(id, keys.at(-1)!));
  }

  private createCancellation(id: string, otherId: string): Item {
    return this.createLink(createItem({ ...NO_CONTENT, id }, Kind.Cancellation), id, otherId);
  }

  /** Returns once the IDs that `items` have added, by their `outcomes`, are durable. */
  async recordLinks(items: Item[], outcomes: Outcome[]): Promise<void> {
    const lines = items.flatMap((item, index) => {
      const outcome = outcomes[index]!;
      if (outcome.status !== "saved" || item.alternateId === undefined) {
        return [];
      }
      const first = decodeTransferEntry(outcome.range.entries[0]!).item;
      const uetrs = [...listUetrs(item), ...listUetrs(first)];
      return listKeys(item)
        .filter((key) => !listKeys(first).includes(key))
        .map(
          (key) =>
            `${key} ${uetrs.includes(key)} ${first.id} ${uetrs.includes(first.id)} ${first.alternateId ?? first.id} ${outcome.position};`,
        );
    });
    if (lines.length > 0) {
      await this.writes.addItems(lines);
    }
  }

  private async appendLines(lines: string[]): Promise<void> {
    // The first newline ends the partial line of an interrupted append.
    const text = lines
      .map((line) => `\n${this.firstVoidPositions.length} ${this.bankId} ${line}`)
      .join("");
    await useFile(this.path, "a", async (file) => {
      await file.appendFile(`${text}\n`);
      await file.datasync();
    });
    await useFile(dirname(this.path), "r", (directory) => directory.sync());
  }
}
