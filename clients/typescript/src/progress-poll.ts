import { randomBytes } from "node:crypto";
import type { Cluster } from "./cluster.js";
import { requireValid } from "./codec.js";
import { getQuorumSize, type Configuration } from "./configuration.js";
import { Domain } from "./crypto.js";
import type { Session } from "./session.js";
import { createTimeout } from "./timing.js";

const NONCE_BYTES = 32;
/** A voter answers within 3 s. */
const POLL_TIMEOUT_MILLIS = 4_000;

/**
 * Finds a ledger size that includes every entry that the home had recorded when the poll began. One
 * liar and one lagging voter are f + 1 signers, so an absence counts only at such a size.
 */
export class ProgressPoll {
  /** On the clock of `performance.now`. */
  readonly startMillis = performance.now();
  /** If so, the size includes every entry that an earlier release will ever record. */
  readonly includesMigration: boolean;
  /** One for each voter that was asked. */
  readonly answers: Promise<void>[];
  private readonly configuration: Configuration;
  private readonly sizesByVoterIndex = new Map<number, bigint>();

  constructor(private readonly cluster: Cluster) {
    this.configuration = cluster.getConfiguration();
    this.includesMigration = cluster.isBankMigrated();
    const nonce = randomBytes(NONCE_BYTES);
    const signal = createTimeout(POLL_TIMEOUT_MILLIS);
    this.answers = cluster
      .listVoterStatuses()
      .filter(({ refusal }) => !refusal || refusal.code === "BANK_SUSPENDED")
      .map(({ session }) => this.askVoter(session, nonce, signal));
  }

  /** Returns the size once a quorum has answered. Later answers lower one that a liar has inflated. */
  findMinSize(): bigint | undefined {
    const sizes = [...this.sizesByVoterIndex.values()].sort((a, b) => Number(a - b));
    return sizes[getQuorumSize(this.configuration) - 1];
  }

  private async askVoter(session: Session, nonce: Buffer, signal: AbortSignal): Promise<void> {
    const { statement } = await session.makeCall(
      { confirmProgress: { nonce, awaitDrained: true } },
      signal,
    );
    requireValid(statement !== undefined, "the answer has no statement");
    const { fields, voterIndex } = this.cluster.verifyStatement(
      statement,
      Domain.ProgressStatement,
      (reader) => ({
        nonce: reader.readRaw(NONCE_BYTES),
        ledgerSize: reader.readU64(),
        isDrained: reader.readU8() === 1,
        isMonotonic: reader.readU8() === 1,
      }),
    );
    requireValid(
      fields.nonce.equals(nonce) &&
        fields.isDrained &&
        this.cluster.getConfiguration() === this.configuration,
      `the statement is not a drained one of the poll's nonce and epoch=${this.configuration.epoch}`,
    );
    this.sizesByVoterIndex.set(voterIndex, fields.ledgerSize);
  }
}
