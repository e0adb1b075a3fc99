import { existsSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { hostname } from "node:os";
import { crc32 } from "node:zlib";
import { AppendIntents } from "./append-intents.js";

/** Containers share their kernel's ID, and so the atomicity of its appends. */
const BOOT_ID_PATH = "/proc/sys/kernel/random/boot_id";
const CONTENT_BYTES = 8;

function hashMachineId(): number {
  return crc32(existsSync(BOOT_ID_PATH) ? readFileSync(BOOT_ID_PATH) : hostname());
}

/**
 * Detects concurrent appends of two machines to a log, which can overwrite each other on a network
 * file system. The file has the hash of the machine that appended last, and the number of changes of
 * that machine. It is read before and after each append, which needs only close-to-open consistency.
 * A process that dies or pauses between the two leaves one of the `AppendIntents`.
 */
export class OwnerFile {
  /** Exists once two appends have overlapped. */
  readonly overlapPath: string;
  private readonly path: string;
  /** The latest claim under which no append of an earlier claim was open. */
  private checkedClaim: Buffer | undefined;

  constructor(
    logPath: string,
    private readonly machineHash = hashMachineId(),
    private readonly intents = new AppendIntents(logPath),
  ) {
    this.path = `${logPath}.owner`;
    this.overlapPath = `${logPath}.overlap`;
  }

  hasOverlap(): boolean {
    return existsSync(this.overlapPath);
  }

  /** Runs `append`, and throws if another machine has appended meanwhile. */
  async runAppend(append: () => Promise<void>): Promise<void> {
    const claim = this.claimOwnership();
    if (!this.checkedClaim?.equals(claim)) {
      this.intents.removeOtherIntents(claim, () => this.recordOverlap());
      this.checkedClaim = claim;
    }
    const intentPath = this.intents.createIntent(claim);
    try {
      // A machine that claims the log after this read finds the intent.
      if (intentPath === undefined || this.readContent().equals(claim)) {
        await append();
      }
    } finally {
      this.requireOwnership(claim);
      if (intentPath !== undefined) {
        rmSync(intentPath, { force: true });
      }
    }
  }

  private requireOwnership(claim: Buffer): void {
    if (!this.readContent().equals(claim)) {
      this.recordOverlap();
      throw new Error("another machine wrote concurrently, expected one state file per machine");
    }
  }

  private recordOverlap(): void {
    writeFileSync(this.overlapPath, "", { flush: true });
  }

  /** Processes of one machine that claim concurrently write the same content. */
  private claimOwnership(): Buffer {
    const content = this.readContent();
    if (content.readUInt32BE(0) !== this.machineHash) {
      content.writeUInt32BE(this.machineHash, 0);
      content.writeUInt32BE((content.readUInt32BE(4) + 1) >>> 0, 4);
      writeFileSync(this.path, content, { flag: "r+" });
    }
    return content;
  }

  private readContent(): Buffer {
    // Unlike a test for existence, an open bypasses the attribute cache of NFS.
    return Buffer.concat([readFileSync(this.path, { flag: "a+" })], CONTENT_BYTES);
  }
}
