import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { encodeI64, encodeUnsigned } from "./codec.js";
import { HASH_BYTES } from "./crypto.js";
import { ID_BYTES, Kind, type Item } from "./transfer.js";

const CONTENT_BYTES = 27;
const RECORD_BYTES = CONTENT_BYTES + 8 + ID_BYTES;
const CONFIRMATION_STEP = "for a new payment, pass confirmNew: true";

/**
 * Reads the file of a bank's payments from before its migration for which the ledger lacks the UETR
 * or the TxId (docs/upgrades.md). `kestrel bank migrate` decides which payments those are.
 */
export class ResendIndex {
  /** Read at first use, since the bank may migrate while its client runs. */
  private records?: Buffer;

  constructor(
    private readonly file: string | undefined,
    private readonly networkId: Buffer,
    private readonly bankId: number,
  ) {}

  /** Returns why `item`, whose keys lead to no payment, needs an explicit decision, if it does. */
  findRefusal(item: Item): string | undefined {
    if (item.confirmNew) {
      return undefined;
    }
    try {
      this.records ??= this.readRecords();
    } catch (error) {
      return (
        `ID_AMBIGUOUS: cannot compare the transfer with the bank's payments from before 0.4.0: ${String(error)}; ` +
        `run 'kestrel bank migrate' to write the resend index; or, ${CONFIRMATION_STEP}`
      );
    }
    const prefix = encodeContent(item);
    const endIndex = countPrecedingRecords(this.records, prefix, true);
    const matchCount = endIndex - countPrecedingRecords(this.records, prefix, false);
    if (matchCount === 0) {
      return undefined;
    }
    const last = this.records.subarray((endIndex - 1) * RECORD_BYTES, endIndex * RECORD_BYTES);
    return (
      `ID_AMBIGUOUS: the UETR may belong to the payment at position=${last.readBigInt64BE(CONTENT_BYTES)} ` +
      `with id=${last.subarray(-ID_BYTES).toString("hex")}${matchCount > 1 ? ` or one of ${matchCount - 1} others` : ""}, ` +
      `for which a release before 0.4.0 recorded only one identifier; for such a payment, pass only its id; ${CONFIRMATION_STEP}`
    );
  }

  private readRecords(): Buffer {
    if (this.file === undefined) {
      throw new Error("the option resendIndexFile is missing");
    }
    const content = readFileSync(this.file);
    const records = content.subarray(0, -HASH_BYTES);
    const hash = createHash("sha256").update(this.networkId).update(encodeUnsigned(this.bankId, 4));
    if (!hash.update(records).digest().equals(content.subarray(-HASH_BYTES))) {
      throw new Error(`${this.file} is corrupt, or belongs to another bank or network`);
    }
    return records;
  }
}

/** A cancellation has no content, so it matches all records. */
function encodeContent({ kind, payerAccount, payeeAccount, amount, currency }: Item): Buffer {
  return kind === Kind.Cancellation
    ? Buffer.of()
    : Buffer.concat([
        ...[payerAccount, payeeAccount, amount].map(encodeI64),
        Buffer.from(currency),
      ]);
}

function countPrecedingRecords(records: Buffer, prefix: Buffer, includesEqual: boolean): number {
  let [lowIndex, highIndex] = [0, records.length / RECORD_BYTES];
  while (lowIndex < highIndex) {
    const index = (lowIndex + highIndex) >>> 1;
    const offset = index * RECORD_BYTES;
    const order = records.subarray(offset, offset + prefix.length).compare(prefix);
    if (order < 0 || (order === 0 && includesEqual)) {
      lowIndex = index + 1;
    } else {
      highIndex = index;
    }
  }
  return lowIndex;
}
