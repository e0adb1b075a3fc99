import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { hostname } from "node:os";
import { crc32 } from "node:zlib";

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
 */
export class OwnerFile {
  /** Exists once two appends have overlapped. */
  readonly overlapPath: string;
  private readonly path: string;

  constructor(
    logPath: string,
    private readonly machineHash = hashMachineId(),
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
    await append().finally(() => {
      if (!this.readContent().equals(claim)) {
        writeFileSync(this.overlapPath, "", { flush: true });
        throw new Error("another machine wrote concurrently, expected one state file per machine");
      }
    });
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
