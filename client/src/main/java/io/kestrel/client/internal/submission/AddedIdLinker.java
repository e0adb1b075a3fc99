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
  private final Map<TransferKey, AddedIdLog.Link> linksByKey;

  public AddedIdLinker(@Nullable AddedIdLog log, Executor workerExecutor) {
    this.log = log;
    this.workerExecutor = workerExecutor;
    try {
      linksByKey = log == null ? Map.of() : log.readEarlierLinks();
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
    if (log == null || (transfer.alternateId() == null && linksByKey.isEmpty())) {
      return submit.apply(transfer, keyPolicy);
    }
    List<UUID> ids =
        keyPolicy == KeyPolicy.UETR_ONLY && transfer.hasUetr()
            ? List.of(transfer.id())
            : listIds(transfer);
    Transfer linked = restoreLink(bankId, transfer, ids);
    CompletableFuture<Outcome> result =
        linked == null
            ? submit.apply(transfer, keyPolicy)
            : submit.apply(linked, KeyPolicy.UETR_AND_TX_ID);
    return ids.size() == 1
        ? result
        : result.thenCompose(outcome -> recordLinks(log, bankId, transfer, outcome));
  }

  /** Returns null unless {@code ids} have an added ID without the first one of its payment. */
  private @Nullable Transfer restoreLink(int bankId, Transfer transfer, List<UUID> ids) {
    for (UUID id : ids) {
      AddedIdLog.Link link = linksByKey.get(TransferKey.create(bankId, id));
      if (link != null && !ids.contains(link.firstId()) && transfer.getKind().allowsAlternateId()) {
        Transfer linked = transfer.withAlternateId(link.firstId());
        return id.equals(transfer.id()) ? linked.withDerivedId(!link.isUetr()) : linked;
      }
    }
    return null;
  }

  private CompletableFuture<Outcome> recordLinks(
      AddedIdLog target, int bankId, Transfer transfer, Outcome outcome) {
    List<UUID> ids = listIds(transfer);
    List<UUID> firstIds =
        outcome instanceof Outcome.Saved saved ? listIds(saved.receipt().getTransfer()) : ids;
    if (firstIds.containsAll(ids)) {
      return CompletableFuture.completedFuture(outcome);
    }
    ids.stream()
        .filter(id -> !firstIds.contains(id))
        .forEach(
            id ->
                target.addLink(
                    bankId,
                    id,
                    new AddedIdLog.Link(
                        firstIds.get(0), transfer.hasUetr() && id.equals(transfer.id()))));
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
