import { randomUUID } from "node:crypto";
import { mkdirSync, readdirSync, rmSync, statfsSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";

/** One kernel orders all appends to these file systems, so none of its own overwrites another. */
const LOCAL_TYPES: ReadonlySet<number> = new Set(
  Object.values({
    btrfs: 0x9123683e,
    ext: 0xef53,
    f2fs: 0xf2f52010,
    overlay: 0x794c7630,
    tmpfs: 0x01021994,
    xfs: 0x58465342,
    zfs: 0x2fc12fc1,
  }),
);

/**
 * A directory with one empty file for each open append that may overwrite another machine's. Its
 * name starts with the append's claim of the `OwnerFile`.
 */
export class AppendIntents {
  private readonly directory: string;
  private readonly isLocal: boolean;

  constructor(logPath: string, localTypes = LOCAL_TYPES) {
    this.directory = `${logPath}.intents`;
    this.isLocal = localTypes.has(statfsSync(dirname(logPath)).type);
  }

  /** Returns the file to delete after the append, or `undefined` on a local file system. */
  createIntent(claim: Buffer): string | undefined {
    if (this.isLocal) {
      return undefined;
    }
    const path = join(this.directory, `${claim.toString("hex")}-${randomUUID()}`);
    mkdirSync(this.directory, { recursive: true });
    writeFileSync(path, "");
    return path;
  }

  /** If other claims than `claim` have intents, calls `recordOverlap` and deletes them. */
  removeOtherIntents(claim: Buffer, recordOverlap: () => void): void {
    const names = this.listNames().filter((name) => !name.startsWith(claim.toString("hex")));
    if (names.length > 0) {
      recordOverlap();
    }
    names.forEach((name) => rmSync(join(this.directory, name), { force: true }));
  }

  private listNames(): string[] {
    try {
      return readdirSync(this.directory);
    } catch (error) {
      if ((error as NodeJS.ErrnoException).code === "ENOENT") {
        return [];
      }
      throw error;
    }
  }
}
