package io.kestrel.client.internal.submission;

import io.kestrel.client.Outcome;
import io.kestrel.client.internal.callback.Callbacks;
import io.kestrel.client.state.AddedIdLog;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an ID that a resend has added linked to its payment across recoveries. It logs the link
 * before the resend's outcome, and after a recovery submits that ID only beside the payment's first
 * one. Thread-safe.
 */
public final class AddedIdLinker {
  private final @Nullable AddedIdLog log;
  private final Executor workerExecutor;
  private final Map<TransferKey, UUID> firstIdsByKey;

  public AddedIdLinker(@Nullable AddedIdLog log, Executor workerExecutor) {
    this.log = log;
    this.workerExecutor = workerExecutor;
    try {
      firstIdsByKey = log == null ? Map.of() : log.readEarlierLinks();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Passes {@code submit} the transfer, with any lost link restored, and its key policy. */
  public CompletableFuture<Outcome> submitLinked(
      int bankId,
      Transfer transfer,
      KeyPolicy keyPolicy,
      BiFunction<Transfer, KeyPolicy, CompletableFuture<Outcome>> submit) {
    if (log == null || (transfer.alternateId() == null && firstIdsByKey.isEmpty())) {
      return submit.apply(transfer, keyPolicy);
    }
    List<UUID> ids =
        keyPolicy == KeyPolicy.UETR_ONLY && transfer.hasUetr()
            ? List.of(transfer.id())
            : listIds(transfer);
    UUID firstId =
        ids.stream()
            .map(id -> firstIdsByKey.get(TransferKey.create(bankId, id)))
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
    CompletableFuture<Outcome> result =
        firstId == null || ids.contains(firstId) || !transfer.getKind().allowsAlternateId()
            ? submit.apply(transfer, keyPolicy)
            : submit.apply(transfer.withAlternateId(firstId), KeyPolicy.UETR_AND_TX_ID);
    return ids.size() == 1
        ? result
        : result.thenCompose(outcome -> recordLinks(log, bankId, ids, outcome));
  }

  private CompletableFuture<Outcome> recordLinks(
      AddedIdLog target, int bankId, List<UUID> ids, Outcome outcome) {
    List<UUID> firstIds =
        outcome instanceof Outcome.Saved saved ? listIds(saved.receipt().getTransfer()) : ids;
    if (firstIds.containsAll(ids)) {
      return CompletableFuture.completedFuture(outcome);
    }
    ids.stream()
        .filter(id -> !firstIds.contains(id))
        .forEach(id -> target.addLink(bankId, id, firstIds.get(0)));
    // The payment is saved whether or not this client can log the link.
    return CompletableFuture.completedFuture(target)
        .thenAcceptAsync(AddedIdLinker::flushLog, workerExecutor)
        .handle(
            (ignored, failure) -> {
              if (failure instanceof RuntimeException exception) {
                Callbacks.logException(exception);
              }
              return outcome;
            });
  }

  private static void flushLog(AddedIdLog target) {
    try {
      target.flushLinks();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static List<UUID> listIds(Transfer transfer) {
    return Stream.concat(Stream.of(transfer.id()), Stream.ofNullable(transfer.alternateId()))
        .toList();
  }
}
