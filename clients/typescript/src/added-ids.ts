import { existsSync, readFileSync } from "node:fs";
import { dirname } from "node:path";
import { Batcher } from "./batcher.js";
import { decodeTransferEntry } from "./entry.js";
import { useFile } from "./id-log.js";
import type { Outcome } from "./submission.js";
import { listKeys, type Item } from "./transfer.js";

/** A recovery count, a bank ID, an added ID, the first entry's ID, and whether a UETR was added. */
const LINE = /^(\d+) (\d+) ([0-9a-f]{32}) ([0-9a-f]{32}) (true|false)$/gm;

/**
 * Logs the IDs that resends add to earlier payments. A recovery can keep such a payment and void the
 * resend's entry, so afterwards that ID is sent only beside the payment's first one.
 */
export class AddedIds {
  private readonly earlierLinks = new Map<string, { firstId: string; isUetr: boolean }>();
  private readonly writes = new Batcher((lines: string[]) => this.appendLines(lines));

  constructor(
    private readonly path: string,
    private readonly bankId: number,
    private readonly recoveryCount: number,
  ) {
    const text = recoveryCount > 0 && existsSync(path) ? readFileSync(path, "latin1") : "";
    for (const [, count, bank, addedId, firstId, isUetr] of text.matchAll(LINE)) {
      if (Number(count) < recoveryCount && Number(bank) === bankId) {
        this.earlierLinks.set(addedId!, { firstId: firstId!, isUetr: isUetr === "true" });
      }
    }
  }

  restoreLink(item: Item): Item {
    const keys = listKeys(item);
    for (const key of keys) {
      const link = this.earlierLinks.get(key);
      if (link && !keys.includes(link.firstId)) {
        const hasDerivedId = key === item.id ? !link.isUetr : item.hasDerivedId;
        return { ...item, alternateId: link.firstId, hasDerivedId };
      }
    }
    return item;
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
        .map((key) => [key, first.id, key === item.id && !item.hasDerivedId].join(" "));
    });
    if (lines.length > 0) {
      await this.writes.addItems(lines);
    }
  }

  private async appendLines(lines: string[]): Promise<void> {
    // The first newline ends the partial line of an interrupted append.
    const text = lines.map((line) => `\n${this.recoveryCount} ${this.bankId} ${line}`).join("");
    await useFile(this.path, "a", async (file) => {
      await file.appendFile(`${text}\n`);
      await file.datasync();
    });
    await useFile(dirname(this.path), "r", (directory) => directory.sync());
  }
}
