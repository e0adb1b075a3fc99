package io.kestrel.client.internal.submission;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.kestrel.client.Outcome;
import io.kestrel.client.internal.callback.Callbacks;
import io.kestrel.client.state.AddedIdLog;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.protocol.transfer.TransferKind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an ID that a resend has added linked to its payment across recoveries. It logs the link
 * before the resend's outcome, and after a recovery records it again before it submits that ID.
 * Thread-safe.
 */
public final class AddedIdLinker {
  private final @Nullable AddedIdLog log;
  private final Executor workerExecutor;
  private final Map<TransferKey, AddedIdLog.Link> linksByKey;

  /** All keys of each void payment that a resend added to, by each key of its first entry. */
  private final Map<TransferKey, List<TransferKey>> keysByVoidKey = new HashMap<>();

  public AddedIdLinker(@Nullable AddedIdLog log, Executor workerExecutor) {
    this.log = log;
    this.workerExecutor = workerExecutor;
    try {
      linksByKey = log == null ? Map.of() : log.readEarlierLinks();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    linksByKey.forEach(
        (key, link) -> {
          if (link.firstPosition() == Entry.NO_POSITION) {
            TransferKey firstKey = TransferKey.create(key.bankId(), link.firstId());
            TransferKey alternateKey = TransferKey.create(key.bankId(), link.firstAlternateId());
            for (TransferKey voidKey : List.of(firstKey, alternateKey)) {
              keysByVoidKey
                  .computeIfAbsent(voidKey, ignored -> new ArrayList<>())
                  .addAll(List.of(key, firstKey, alternateKey));
            }
          }
        });
  }

  /** Returns the first ID of the payment to which a resend added {@code id}, or null. */
  public @Nullable UUID findFirstId(int bankId, UUID id) {
    AddedIdLog.Link link = linksByKey.get(TransferKey.create(bankId, id));
    return link == null ? null : link.firstId();
  }

  /**
   * Returns a cancellation for each added ID. Its alternate ID is the payment's, so it becomes a
   * duplicate entry if that is recorded.
   */
  public List<Transfer> listLinkCancellations(int bankId) {
    return linksByKey.keySet().stream()
        .filter(key -> key.bankId() == bankId)
        .map(key -> createCancellation(key, requireNonNull(linksByKey.get(key)).firstId()))
        .toList();
  }

  private Transfer createCancellation(TransferKey addedKey, UUID paymentId) {
    AddedIdLog.Link link = linksByKey.get(addedKey);
    return Transfer.createCancellation(new UUID(addedKey.idHigh(), addedKey.idLow()), paymentId)
        .withDerivedId(link == null || !link.isUetr());
  }

  /** Passes {@code submit} each lost link of the transfer, and then the transfer itself. */
  public CompletableFuture<Outcome> submitLinked(
      int bankId,
      Transfer transfer,
      KeyPolicy keyPolicy,
      BiFunction<Transfer, KeyPolicy, CompletableFuture<Outcome>> submit) {
    // A cancellation with a reference is a record, such as a follow-up's binding, and no payment.
    boolean isRecord =
        transfer.getKind() == TransferKind.CANCELLATION && transfer.reference().length > 0;
    if (log == null || isRecord || (transfer.alternateId() == null && linksByKey.isEmpty())) {
      return submit.apply(transfer, keyPolicy);
    }
    List<UUID> ids =
        keyPolicy == KeyPolicy.UETR_ONLY && transfer.hasUetr()
            ? List.of(transfer.id())
            : listIds(transfer);
    CompletableFuture<Outcome> result =
        submitAfterLinks(
            listLinks(bankId, transfer, ids), submit, () -> submit.apply(transfer, keyPolicy));
    if (!keysByVoidKey.isEmpty()) {
      result = result.thenCompose(outcome -> restoreAddedKeys(bankId, ids, outcome, submit));
    }
    return ids.size() == 1
        ? result
        : result.thenCompose(outcome -> recordLinks(log, bankId, transfer, outcome));
  }

  /**
   * Once a void payment is recorded again, so are its other IDs, for the bank's other machines. The
   * payment is saved whether or not they are.
   */
  private CompletableFuture<Outcome> restoreAddedKeys(
      int bankId,
      List<UUID> ids,
      Outcome outcome,
      BiFunction<Transfer, KeyPolicy, CompletableFuture<Outcome>> submit) {
    if (!(outcome instanceof Outcome.Saved)) {
      return CompletableFuture.completedFuture(outcome);
    }
    List<Transfer> links =
        ids.stream()
            .map(id -> requireNonNullElse(findFirstId(bankId, id), id))
            .distinct()
            .flatMap(
                id ->
                    keysByVoidKey.getOrDefault(TransferKey.create(bankId, id), List.of()).stream())
            .distinct()
            .filter(key -> !ids.contains(new UUID(key.idHigh(), key.idLow())))
            .map(key -> createCancellation(key, ids.get(ids.size() - 1)))
            .toList();
    return submitAfterLinks(links, submit, () -> CompletableFuture.completedFuture(outcome))
        .thenApply(ignored -> outcome);
  }

  private static CompletableFuture<Outcome> submitAfterLinks(
      List<Transfer> links,
      BiFunction<Transfer, KeyPolicy, CompletableFuture<Outcome>> submit,
      Supplier<CompletableFuture<Outcome>> submitTransfer) {
    if (links.isEmpty()) {
      return submitTransfer.get();
    }
    return submit
        .apply(links.get(0), KeyPolicy.UETR_AND_TX_ID)
        .thenCompose(
            outcome ->
                outcome instanceof Outcome.Saved || outcome instanceof Outcome.Conflict
                    ? submitAfterLinks(links.subList(1, links.size()), submit, submitTransfer)
                    : CompletableFuture.completedFuture(
                        new Outcome.Unknown(
                            "the ID belongs to a payment from before the recovery, and was not"
                                + " linked to it again: "
                                + outcome)));
  }

  /**
   * Returns a resend for each added ID, unless the transfer has a key of the first entry. Its
   * alternate ID is the payment's, so it moves money only if that is void and not yet repeated.
   */
  private List<Transfer> listLinks(int bankId, Transfer transfer, List<UUID> ids) {
    List<Transfer> links = new ArrayList<>(0);
    for (UUID id : ids) {
      AddedIdLog.Link link = linksByKey.get(TransferKey.create(bankId, id));
      if (link != null
          && !ids.contains(link.firstId())
          && !ids.contains(link.firstAlternateId())
          && transfer.getKind().allowsAlternateId()) {
        links.add(
            transfer
                .withAlternateId(null)
                .withId(id)
                .withAlternateId(link.firstId())
                .withDerivedId(!link.isUetr()));
      }
    }
    return links;
  }

  private CompletableFuture<Outcome> recordLinks(
      AddedIdLog target, int bankId, Transfer transfer, Outcome outcome) {
    if (!(outcome instanceof Outcome.Saved saved)) {
      return CompletableFuture.completedFuture(outcome);
    }
    Transfer first = saved.receipt().getTransfer();
    List<UUID> addedIds = new ArrayList<>(listIds(transfer));
    addedIds.removeAll(listIds(first));
    if (addedIds.isEmpty()) {
      return CompletableFuture.completedFuture(outcome);
    }
    for (UUID id : addedIds) {
      boolean isUetr = transfer.hasUetr() && id.equals(transfer.id());
      target.addLink(
          bankId,
          id,
          new AddedIdLog.Link(
              first.id(),
              requireNonNullElse(first.alternateId(), first.id()),
              isUetr,
              saved.receipt().getPosition()));
    }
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
