package io.kestrel.client.internal.lookup;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.EntryReceipt;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.client.internal.read.ReadBasis;
import io.kestrel.client.internal.session.CallContext;
import io.kestrel.client.internal.session.ClusterSession;
import io.kestrel.client.internal.session.ReplicaLink;
import io.kestrel.client.internal.session.VoterPoll;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.FindTransfers;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.api.TransferStatuses;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.receipt.AbsenceStatement;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Asks the voters of a bank's home cluster about some IDs. One proof shows that an ID is recorded;
 * f + 1 complete voters of one epoch must sign that it is absent.
 */
public final class TransferLookup implements VoterPoll.Counter {
  /** Receives each ID at most once. */
  public interface Listener {
    void onRecorded(UUID id, TransferReceipt entry);

    /** Reports that no request that expires before the look-up's time can ever record the ID. */
    void onAbsent(UUID id);
  }

  private final ClusterSession session;
  private final ReadBasis basis;
  private final int bankId;
  private final long beforeMillis;
  private final Listener listener;
  private final Map<UUID, Set<ReplicaLink>> signersByOpenId = new LinkedHashMap<>();
  private long signersEpoch = -1;
  private int replyCount;
  private int recordedCount;
  private int maxEntryCount;

  public TransferLookup(
      ClusterSession session,
      ReadBasis basis,
      int bankId,
      List<UUID> ids,
      long beforeMillis,
      Listener listener) {
    this.session = session;
    this.basis = basis;
    this.bankId = bankId;
    this.beforeMillis = beforeMillis;
    this.listener = listener;
    ids.forEach(id -> signersByOpenId.put(id, new HashSet<>()));
  }

  /** Returns the call; with {@code beforeMillis} 0 it asks for no statement of absence. */
  static ClientFrame.Builder createCall(int bankId, Collection<UUID> ids, long beforeMillis) {
    FindTransfers.Builder call =
        FindTransfers.newBuilder().setBankId(bankId).setAbsentBeforeMillis(beforeMillis);
    for (UUID id : ids) {
      call.addTransferIds(
          FrameBytes.encode(
              writer ->
                  writer
                      .writeLong(id.getMostSignificantBits())
                      .writeLong(id.getLeastSignificantBits())));
    }
    return ClientFrame.newBuilder().setFindTransfers(call);
  }

  /** Limits each reply to {@code count} entries, and ends the look-up once it has that many. */
  TransferLookup limitEntries(int count) {
    maxEntryCount = count;
    return this;
  }

  boolean hasReachedEntryLimit() {
    return maxEntryCount > 0 && recordedCount >= maxEntryCount;
  }

  /** Completes with whether every ID is decided, or f + 1 replies have reached the entry limit. */
  public CompletableFuture<Boolean> start(Scheduler scheduler, CallContext callContext) {
    ClientFrame.Builder call = createCall(bankId, signersByOpenId.keySet(), beforeMillis);
    call.getFindTransfersBuilder().setMaxEntryCount(maxEntryCount);
    return VoterPoll.start(
        scheduler,
        callContext,
        session,
        basis.addLimits(call, session),
        session.getConfiguration().getWeakQuorumSize(),
        this);
  }

  @Override
  public boolean hasLargeReplies() {
    return signersByOpenId.size() > 1;
  }

  @Override
  public boolean addReply(ReplicaLink link, ServerFrame reply) {
    TransferStatuses statuses = reply.getTransferStatuses();
    if (statuses.getRecorded().getRangesCount() > 0) {
      Verified<List<EntryReceipt>> entries = basis.verifyEntries(session, statuses.getRecorded());
      for (EntryReceipt entry : entries.value()) {
        if (entry instanceof TransferReceipt receipt) {
          for (UUID id : receipt.listRecordedIds(bankId)) {
            if (signersByOpenId.remove(id) != null) {
              recordedCount++;
              listener.onRecorded(id, receipt);
            }
          }
        }
      }
    }
    if (!statuses.getAbsence().isEmpty()) {
      addAbsence(
          link, session.verifyStatement(link, statuses.getAbsence(), AbsenceStatement::decode));
    }
    Configuration configuration = session.getConfiguration();
    int voterIndex = configuration.findVoterIndex(requireNonNull(link.getIdentityKey()));
    replyCount += voterIndex >= 0 && configuration.voters().get(voterIndex).complete() ? 1 : 0;
    return signersByOpenId.isEmpty()
        || (hasReachedEntryLimit() && replyCount >= configuration.getWeakQuorumSize());
  }

  /**
   * Returns whether f + 1 complete voters have neither proved {@code id} nor signed its absence, as
   * they do for an ID in a certified batch that has not executed.
   */
  public boolean isPending(UUID id) {
    Set<ReplicaLink> signers = signersByOpenId.get(id);
    return signers != null
        && replyCount - signers.size() >= session.getConfiguration().getWeakQuorumSize();
  }

  private void addAbsence(ReplicaLink link, AbsenceStatement statement) {
    if (statement.bankId() != bankId || statement.beforeMillis() < beforeMillis) {
      throw new VerificationException(
          "absence has bankId=%d beforeMillis=%d, expected bankId=%d and at least beforeMillis=%d"
              .formatted(statement.bankId(), statement.beforeMillis(), bankId, beforeMillis));
    }
    // Each epoch may have its own f liars, so signers of two epochs do not add up.
    if (statement.epoch() != signersEpoch) {
      signersEpoch = statement.epoch();
      signersByOpenId.values().forEach(Set::clear);
    }
    int threshold = statement.getThreshold(session.getConfiguration());
    for (UUID id : statement.transferIds()) {
      Set<ReplicaLink> signers = signersByOpenId.get(id);
      if (signers != null && signers.add(link) && signers.size() >= threshold) {
        signersByOpenId.remove(id);
        listener.onAbsent(id);
      }
    }
  }
}
