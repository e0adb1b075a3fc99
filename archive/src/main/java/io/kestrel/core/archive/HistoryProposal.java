package io.kestrel.core.archive;

import static java.util.Objects.requireNonNull;

import io.kestrel.core.runtime.Workers;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.trust.SignatureCollector;
import io.kestrel.ledger.Archive;
import io.kestrel.protocol.command.ArchivedRange;
import io.kestrel.protocol.command.HistoryStatement;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.ReplicaOperation;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Uploads one range if the region has an archive, and collects f + 1 other voters' signatures on
 * it. No replica can delete an upload, so it is given up only if it is damaged. Used on the
 * execution stage.
 */
final class HistoryProposal {
  private static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final long BASE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final long OBJECT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final ArchiveContext context;
  private final @Nullable Archive archive;
  private final ArchivedRange range;
  private final @Nullable RangeUpload upload;
  private final long timeoutNanos;
  private final int firstSignerIndex;
  private ReplicaOperation.@Nullable CertifyHistory operation;
  private long roundCount;
  private long nextRoundNanos = Long.MIN_VALUE;
  private boolean isVerifying;
  private String damage = "";

  HistoryProposal(
      ArchiveContext context,
      ArchiveFetcher fetcher,
      ArchivedRange range,
      List<ArchiveObject> objects) {
    this.context = context;
    this.range = range;
    archive = context.getHistory().archive();
    upload =
        archive == null
            ? null
            : new RangeUpload(context, fetcher, archive.location(), range, objects);
    timeoutNanos = computeTimeoutNanos(objects.size());
    firstSignerIndex = context.environment().random().nextInt(Configuration.MAX_VOTER_COUNT);
  }

  /** Returns the time after which the next voter makes its own proposal. */
  static long computeTimeoutNanos(int objectCount) {
    return BASE_TIMEOUT_NANOS + objectCount * OBJECT_TIMEOUT_NANOS;
  }

  /** Stops a proposal that can no longer be recorded, and returns whether it did. */
  boolean cancelIfObsolete() {
    Archive current = context.getHistory().archive();
    boolean hasSameTarget =
        (archive == null && current == null)
            || (archive != null
                && current != null
                && archive.location().equals(current.location())
                && Objects.equals(
                    archive.findRange(range.start()), current.findRange(range.start())));
    boolean isObsolete =
        !damage.isEmpty() || !hasSameTarget || !new RangePolicy(context).acceptsRange(range);
    if (isObsolete && upload != null) {
      upload.cancel();
    }
    return isObsolete;
  }

  /** Returns why the read-back of the finished upload failed; empty unless it did. */
  String getDamage() {
    return damage;
  }

  String getUploadProblem() {
    return upload == null ? "" : upload.getProblem();
  }

  @Nullable ArchivedRange findUploadedRange() {
    return upload == null ? null : upload.findUploadedRange();
  }

  boolean awaitsRetry() {
    return upload != null && upload.awaitsRetry();
  }

  @Nullable Operation findOperation(Configuration configuration) {
    return operation != null
            && operation.statement().matchesConfiguration(configuration)
            && operation.statement().sequence() == context.getHistory().sequence()
        ? operation
        : null;
  }

  void continueProposal(Configuration configuration) {
    ArchivedRange uploaded = upload == null ? range : upload.findUploadedRange();
    if (uploaded == null) {
      requireNonNull(upload).startObjects();
    } else if (findOperation(configuration) == null && context.getNowNanos() >= nextRoundNanos) {
      nextRoundNanos = context.getNowNanos() + ROUND_NANOS;
      roundCount++;
      long sequence = context.getHistory().sequence();
      context.submitTask(
          Workers.Pool.MAINTENANCE,
          () ->
              new HistoryStatement(
                  configuration.clusterId(),
                  configuration.epoch(),
                  sequence,
                  uploaded,
                  context.loadTreeHead(range.end()).root()),
          outcome -> {
            if (outcome.value() != null) {
              collectSignatures(configuration, outcome.value());
            }
          });
      if (roundCount % (timeoutNanos / ROUND_NANOS) == 0) {
        verifyUpload(uploaded);
      }
    }
  }

  /** Each signer reads the whole range, so all are asked only if the first f + 1 take too long. */
  private void collectSignatures(Configuration configuration, HistoryStatement statement) {
    SignatureCollector collector =
        new SignatureCollector(
            configuration,
            statement,
            signatures -> operation = new ReplicaOperation.CertifyHistory(statement, signatures));
    List<PublicKey> signers =
        configuration.voters().stream()
            .map(Voter::getIdentityKey)
            .filter(key -> !key.equals(context.signer().identityKey()))
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.rotate(signers, firstSignerIndex);
    boolean asksAll = roundCount * ROUND_NANOS > timeoutNanos / 4;
    signers.stream()
        .filter(key -> asksAll || context.isAvailableVoter(key))
        .limit(asksAll ? signers.size() : configuration.getWeakQuorumSize())
        .forEach(
            key ->
                collector.requestSignature(
                    context.client(),
                    context.signer().signing(),
                    key,
                    new SyncRequest.SignHistory(statement)));
  }

  private void verifyUpload(ArchivedRange uploaded) {
    if (archive != null && !isVerifying) {
      isVerifying = true;
      new RangeVerifier(context, archive.location())
          .verifyRange(
              uploaded,
              outcome -> {
                isVerifying = false;
                damage = outcome.isDamaged() ? outcome.problem() : "";
              });
    }
  }
}
