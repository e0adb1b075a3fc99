import type { Cluster } from "./cluster.js";
import { requireValid } from "./codec.js";
import { getFaultTolerance } from "./configuration.js";
import { Domain } from "./crypto.js";
import type { SentIds } from "./sent-ids.js";
import type { Session } from "./session.js";
import type { Submission } from "./submission.js";
import { ID_BYTES } from "./transfer.js";

/** Asks every connected voter for a receipt of each pending ID, or else to sign its absence. */
export async function lookUpTransfers(
  cluster: Cluster,
  submission: Submission,
  sentIds: SentIds,
  signal: AbortSignal,
): Promise<void> {
  const { bankId } = submission;
  const ids = [...submission.pending.keys()];
  const chainTimeMillis = cluster.getChainTimeMillis();
  const beforeMillis =
    1n +
    ids
      .map((id) => sentIds.getExpiryMillis(id))
      .filter((expiryMillis) => expiryMillis < chainTimeMillis)
      .reduce((a, b) => (a > b ? a : b), 0n);
  /** By epoch and ID: each epoch may have f liars of its own. */
  const signers = new Map<string, Set<number>>();

  /** How many voters hold each ID in a batch that has not executed. */
  const holderCounts = new Map<string, number>();

  const addAbsence = (statement: Buffer): string[] => {
    const configuration = cluster.getConfiguration();
    const { fields, voterIndex } = cluster.verifyStatement(
      statement,
      Domain.AbsenceStatement,
      (reader) => ({
        bankId: reader.readU32(),
        beforeMillis: reader.readU64(),
        ids: reader.readList(() => reader.readRaw(ID_BYTES).toString("hex")),
      }),
    );
    requireValid(
      fields.bankId === bankId &&
        fields.beforeMillis === beforeMillis &&
        configuration.voters[voterIndex]?.complete === true,
      `the absence is not that of bankId=${bankId} and beforeMillis=${beforeMillis} by a complete voter`,
    );
    for (const id of fields.ids) {
      const key = `${configuration.epoch}/${id}`;
      signers.set(key, (signers.get(key) ?? new Set<number>()).add(voterIndex));
      if (signers.get(key)!.size > getFaultTolerance(configuration)) {
        sentIds.markAbsent(id, beforeMillis);
      }
    }
    return fields.ids;
  };

  const askVoter = async (session: Session) => {
    const transferIds = ids.map((id) => Buffer.from(id, "hex"));
    const { transferStatuses } = await session.makeCall(
      { findTransfers: { bankId, transferIds, absentBeforeMillis: String(beforeMillis) } },
      signal,
    );
    requireValid(transferStatuses !== undefined, "the answer has no transfer statuses");
    const { recorded, absence } = transferStatuses;
    if (recorded?.ranges.length) {
      submission.addReceipts(await cluster.verifyEntries(session, recorded, signal));
    }
    const absentIds = new Set(absence.length > 0 ? addAbsence(absence) : []);
    for (const id of ids.filter((id) => !absentIds.has(id) && !sentIds.hasId(id))) {
      holderCounts.set(id, (holderCounts.get(id) ?? 0) + 1);
      if (holderCounts.get(id)! > getFaultTolerance(cluster.getConfiguration())) {
        sentIds.markUnrefusable(id);
      }
    }
  };

  await Promise.allSettled(cluster.listClaims().map(({ session }) => askVoter(session)));
}
