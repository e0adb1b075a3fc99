package io.kestrel.client.internal.submission;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.kestrel.client.Outcome;
import io.kestrel.client.internal.callback.Callbacks;
import io.kestrel.client.internal.legacy.ResendCheck;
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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an ID that a resend has added linked to its payment across recoveries. It logs the link
 * before the resend's outcome, and after a recovery records it again before it submits that ID.
 * Thread-safe.
 */
public final class AddedIdLinker {
  /** Submits or cancels one transfer, within the deadline of the application's call. */
  public interface Sender {
    CompletableFuture<Outcome> sendTransfer(
        Transfer transfer, KeyPolicy keyPolicy, ResendCheck resendCheck);
  }

  /** A link has a key of a logged payment, so it is no unrecorded resend of an earlier release. */
  private static final ResendCheck LINK_RESEND_CHECK =
      new ResendCheck(null, /* isConfirmedNew= */ true);

  private final @Nullable AddedIdLog log;
  private final Executor workerExecutor;
  private final Map<TransferKey, AddedIdLog.Link> linksByKey;

  /** All keys of each void payment that a resend added to, by each key of its first entry. */
  private final Map<TransferKey, List<TransferKey>> keysByVoidKey = new HashMap<>();

  /** The other key of each such first entry that has two. */
  private final Map<TransferKey, UUID> otherIdsByVoidKey = new HashMap<>();

  private final Set<TransferKey> uetrKeys = new HashSet<>();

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
          TransferKey firstKey = TransferKey.create(key.bankId(), link.firstId());
          if (link.isUetr()) {
            uetrKeys.add(key);
          }
          if (link.isFirstIdUetr()) {
            uetrKeys.add(firstKey);
          }
          if (link.firstPosition() == Entry.NO_POSITION) {
            TransferKey alternateKey = TransferKey.create(key.bankId(), link.firstAlternateId());
            if (!alternateKey.equals(firstKey)) {
              otherIdsByVoidKey.put(firstKey, link.firstAlternateId());
              otherIdsByVoidKey.put(alternateKey, link.firstId());
            }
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
   * Returns a cancellation for each added ID. Its other key is the payment's, so it becomes a
   * duplicate entry if that is recorded.
   */
  public List<Transfer> listLinkCancellations(int bankId) {
    return linksByKey.keySet().stream()
        .filter(key -> key.bankId() == bankId)
        .map(key -> createCancellation(key, requireNonNull(linksByKey.get(key)).firstId()))
        .toList();
  }

  private Transfer createCancellation(TransferKey addedKey, UUID paymentId) {
    UUID addedId = new UUID(addedKey.idHigh(), addedKey.idLow());
    return createLink(
        addedKey.bankId(), Transfer.createCancellation(addedId, null), addedId, paymentId);
  }

  /**
   * Returns {@code transfer} under two keys of its payment. The logged UETR is the ID, so that it
   * excludes another UETR again, unless {@code transfer} has its own: the link could then pay a
   * transfer whose outcome is a conflict.
   */
  private Transfer createLink(int bankId, Transfer transfer, UUID id, UUID otherId) {
    boolean isUetr = uetrKeys.contains(TransferKey.create(bankId, id));
    boolean isSwapped =
        !isUetr && !transfer.hasUetr() && uetrKeys.contains(TransferKey.create(bankId, otherId));
    return transfer
        .withAlternateId(null)
        .withId(isSwapped ? otherId : id)
        .withAlternateId(isSwapped ? id : otherId)
        .withDerivedId(!isUetr && !isSwapped);
  }

  /** Passes {@code sender} each lost link of the transfer, and then the transfer itself. */
  public CompletableFuture<Outcome> submitLinked(
      int bankId, Transfer transfer, KeyPolicy keyPolicy, ResendCheck resendCheck, Sender sender) {
    // A cancellation with a reference is a record, such as a follow-up's binding, and no payment.
    boolean isRecord =
        transfer.getKind() == TransferKind.CANCELLATION && transfer.reference().length > 0;
    if (log == null || isRecord || (transfer.alternateId() == null && linksByKey.isEmpty())) {
      return sender.sendTransfer(transfer, keyPolicy, resendCheck);
    }
    List<UUID> ids =
        keyPolicy == KeyPolicy.UETR_ONLY && transfer.hasUetr()
            ? List.of(transfer.id())
            : listIds(transfer);
    CompletableFuture<Outcome> result =
        submitAfterLinks(
            listLinks(bankId, transfer, ids),
            sender,
            () -> sender.sendTransfer(transfer, keyPolicy, resendCheck));
    if (!keysByVoidKey.isEmpty()) {
      result = result.thenCompose(outcome -> restoreAddedKeys(bankId, ids, outcome, sender));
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
      int bankId, List<UUID> ids, Outcome outcome, Sender sender) {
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
    return submitAfterLinks(links, sender, () -> CompletableFuture.completedFuture(outcome))
        .thenApply(ignored -> outcome);
  }

  private static CompletableFuture<Outcome> submitAfterLinks(
      List<Transfer> links, Sender sender, Supplier<CompletableFuture<Outcome>> submitTransfer) {
    if (links.isEmpty()) {
      return submitTransfer.get();
    }
    return sender
        .sendTransfer(links.get(0), KeyPolicy.UETR_AND_TX_ID, LINK_RESEND_CHECK)
        .thenCompose(
            outcome ->
                outcome instanceof Outcome.Saved || outcome instanceof Outcome.Conflict
                    ? submitAfterLinks(links.subList(1, links.size()), sender, submitTransfer)
                    : CompletableFuture.completedFuture(
                        new Outcome.Unknown(
                            "the ID belongs to a payment from before the recovery, and was not"
                                + " linked to it again: "
                                + outcome)));
  }

  /**
   * Returns a resend for each added ID, unless the transfer has a key of the first entry. Its other
   * key is the payment's, so it moves money only if that is void and not yet repeated. A sole key
   * of a void first entry gets that entry's other key. Each request of a payment with three keys
   * thus has two, and any two requests share one.
   */
  private List<Transfer> listLinks(int bankId, Transfer transfer, List<UUID> ids) {
    if (!transfer.getKind().allowsAlternateId()) {
      return List.of();
    }
    List<Transfer> links = new ArrayList<>(0);
    for (UUID id : ids) {
      TransferKey key = TransferKey.create(bankId, id);
      AddedIdLog.Link link = linksByKey.get(key);
      UUID otherId = otherIdsByVoidKey.get(key);
      if (link != null && !ids.contains(link.firstId()) && !ids.contains(link.firstAlternateId())) {
        links.add(createLink(bankId, transfer, id, link.firstId()));
      } else if (otherId != null && ids.size() == 1) {
        links.add(createLink(bankId, transfer, id, otherId));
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
    boolean isFirstIdUetr =
        first.hasUetr() || (transfer.hasUetr() && transfer.id().equals(first.id()));
    for (UUID id : addedIds) {
      boolean isUetr = transfer.hasUetr() && id.equals(transfer.id());
      target.addLink(
          bankId,
          id,
          new AddedIdLog.Link(
              first.id(),
              requireNonNullElse(first.alternateId(), first.id()),
              isUetr,
              isFirstIdUetr,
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
