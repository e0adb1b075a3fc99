import { existsSync, readFileSync } from "node:fs";
import { dirname } from "node:path";
import { Batcher } from "./batcher.js";
import { decodeTransferEntry } from "./entry.js";
import { useFile } from "./id-log.js";
import type { Outcome } from "./submission.js";
import { createItem, Kind, listKeys, NO_CONTENT, type Item } from "./transfer.js";

/** A recovery count, a bank ID, an added ID, whether it is a UETR, and the first entry's ID and position. */
const LINE = /^(\d+) (\d+) ([0-9a-f]{32}) (true|false) ([0-9a-f]{32}) (\d+);$/gm;

/**
 * Logs the IDs that resends add to earlier payments. A recovery can keep such a payment and void the
 * resend's entry, so afterwards the link is recorded again before that ID is sent.
 */
export class AddedIds {
  private readonly earlierLinks = new Map<string, { firstId: string; isUetr: boolean }>();
  private readonly writes = new Batcher((lines: string[]) => this.appendLines(lines));

  constructor(
    private readonly path: string,
    private readonly bankId: number,
    private readonly firstVoidPositions: bigint[],
  ) {
    const hasLinks = firstVoidPositions.length > 0 && existsSync(path);
    const text = hasLinks ? readFileSync(path, "latin1") : "";
    for (const [, count, bank, addedId, isUetr, firstId, position] of text.matchAll(LINE)) {
      const laterVoids = firstVoidPositions.slice(Number(count));
      const isKept = laterVoids.every((firstVoid) => BigInt(position!) < firstVoid);
      if (laterVoids.length > 0 && isKept && Number(bank) === bankId) {
        this.earlierLinks.set(addedId!, { firstId: firstId!, isUetr: isUetr === "true" });
      }
    }
  }

  /** Returns a resend for each added ID. Its alternate ID is recorded, so it moves no money. */
  listLinks(item: Item): Item[] {
    const keys = listKeys(item);
    return keys.flatMap((id) => {
      const link = this.earlierLinks.get(id);
      return link && !keys.includes(link.firstId)
        ? [
            {
              ...item,
              id,
              alternateId: link.firstId,
              hasDerivedId: !link.isUetr,
              reusedTxIdKey: undefined,
            },
          ]
        : [];
    });
  }

  /** Returns a cancellation for each added ID, which becomes a duplicate entry of its payment. */
  listLinkCancellations(): Item[] {
    return [...this.earlierLinks.keys()].flatMap((id) =>
      this.listLinks(createItem({ ...NO_CONTENT, id, confirmNew: true }, Kind.Cancellation)),
    );
  }

  /** Returns once the IDs that `items` have added, by their `outcomes`, are durable. */
  async recordLinks(items: Item[], outcomes: Outcome[]): Promise<void> {
    const lines = items.flatMap((item, index) => {
      const outcome = outcomes[index]!;
      if (outcome.status !== "saved" || item.alternateId === undefined) {
        return [];
      }
      const first = decodeTransferEntry(outcome.range.entries[0]!).item;
      return listKeys(item)
        .filter((key) => !listKeys(first).includes(key))
        .map(
          (key) =>
            `${key} ${key === item.id && !item.hasDerivedId} ${first.id} ${outcome.position};`,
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
