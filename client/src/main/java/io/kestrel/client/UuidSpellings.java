package io.kestrel.client;

import io.kestrel.protocol.transfer.LegacyClaims;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.UetrLinks;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one UUID: the UUID itself, and the key of each {@code TxId} that consists of its 32
 * digits. They name one payment (journal/uuid-spellings.md). A <em>link</em> makes an unrecorded
 * key lead to a recorded one. It is a cancellation of both, which the ledger records as a
 * duplicate.
 *
 * @param key the key that may need a link
 * @param otherKeys the keys to which it may be linked
 */
public record UuidSpellings(UUID key, List<UUID> otherKeys) {
  /** Returns the spellings of an ID, a UETR or an alternate ID. */
  public static UuidSpellings createForUuid(UUID uuid) {
    return new UuidSpellings(uuid, PaymentKeys.listTransactionKeys(uuid));
  }

  /** Returns the spellings of a {@code TxId}, which are empty unless it spells a UUID. */
  public static List<UuidSpellings> listForTransactionId(@Nullable String transactionId) {
    UUID uuid = transactionId == null ? null : findUuid(transactionId);
    if (transactionId == null || uuid == null) {
      return List.of();
    }
    UUID key = PaymentKeys.deriveFromTransactionId(transactionId);
    List<UUID> otherKeys = new ArrayList<>(List.of(uuid));
    otherKeys.addAll(PaymentKeys.listTransactionKeys(uuid));
    Optional.ofNullable(PaymentKeys.findFirstReleaseKey(uuid)).ifPresent(otherKeys::add);
    otherKeys.remove(key);
    return List.of(new UuidSpellings(key, List.copyOf(otherKeys)));
  }

  /**
   * Returns the spellings that must be linked once a transfer with {@code keys} has a final
   * outcome: the UUID of {@code transactionId}, unless that is among them. A transfer has room for
   * only two keys.
   */
  public static List<UuidSpellings> listOmittedUuids(
      List<UUID> keys, @Nullable String transactionId) {
    UUID uuid = transactionId == null ? null : findUuid(transactionId);
    return transactionId == null || uuid == null || keys.contains(uuid)
        ? List.of()
        : List.of(
            new UuidSpellings(uuid, List.of(PaymentKeys.deriveFromTransactionId(transactionId))));
  }

  /**
   * Passes {@code omittedUuids} to {@code recordLinks} if {@code outcome} is final, and then
   * completes with {@code outcome}. A failed link does not change it, and a resend repeats the
   * link.
   */
  public static CompletableFuture<Outcome> linkAfterOutcome(
      Outcome outcome,
      List<UuidSpellings> omittedUuids,
      Function<List<UuidSpellings>, CompletableFuture<?>> recordLinks) {
    return omittedUuids.isEmpty() || !isFinal(outcome)
        ? CompletableFuture.completedFuture(outcome)
        : recordLinks.apply(omittedUuids).handle((ignored, failure) -> outcome);
  }

  private static boolean isFinal(Outcome outcome) {
    return outcome instanceof Outcome.Saved || outcome instanceof Outcome.Conflict;
  }

  /** Returns the UUID that {@code transactionId} spells, or null. A reserved UUID is no key. */
  static @Nullable UUID findUuid(String transactionId) {
    UUID uuid = PaymentKeys.findDigitsUuid(transactionId.strip());
    return uuid == null || UetrLinks.isLinkId(uuid.getMostSignificantBits()) ? null : uuid;
  }

  /**
   * Links the unrecorded {@code key} of each of {@code spellings} to a recorded one of its {@code
   * otherKeys}. A recorded key keeps its payment. It moves no money, and cancels nothing.
   *
   * @param findEntries gives the entry of each of any number of distinct keys
   * @param submit must not apply {@code KeyPolicy.UETR_ONLY} or a resend index
   * @return empty, or an unknown outcome if a link has no receipt. A link has a key of its payment,
   *     so no refusal can cover that.
   */
  public static CompletableFuture<Optional<Outcome>> recordLinks(
      Collection<UuidSpellings> spellings,
      Function<List<UUID>, CompletableFuture<Map<UUID, TransferReceipt>>> findEntries,
      Function<Transfer, CompletableFuture<Outcome>> submit) {
    return addEntries(
            Map.of(), spellings.stream().flatMap(item -> item.otherKeys.stream()), findEntries)
        .thenCompose(
            entries ->
                addEntries(
                    entries,
                    spellings.stream().flatMap(item -> item.streamDecidingKeys(entries)),
                    findEntries))
        .thenCompose(
            entries ->
                submitLinks(
                    spellings.stream().flatMap(item -> item.findLink(entries).stream()), submit));
  }

  private static CompletableFuture<Map<UUID, TransferReceipt>> addEntries(
      Map<UUID, TransferReceipt> entries,
      Stream<UUID> keys,
      Function<List<UUID>, CompletableFuture<Map<UUID, TransferReceipt>>> findEntries) {
    List<UUID> openKeys = keys.filter(key -> !entries.containsKey(key)).distinct().toList();
    return openKeys.isEmpty()
        ? CompletableFuture.completedFuture(entries)
        : findEntries
            .apply(openKeys)
            .thenApply(
                found -> {
                  Map<UUID, TransferReceipt> merged = new HashMap<>(entries);
                  merged.putAll(found);
                  return merged;
                });
  }

  /** Almost no UUID has another spelling, so {@code key} is read only if one is recorded. */
  private Stream<UUID> streamDecidingKeys(Map<UUID, TransferReceipt> entries) {
    return otherKeys.stream()
        .map(entries::get)
        .filter(Objects::nonNull)
        .flatMap(entry -> Stream.concat(Stream.of(key), Stream.ofNullable(findClaimTarget(entry))));
  }

  private Optional<Transfer> findLink(Map<UUID, TransferReceipt> entries) {
    if (entries.containsKey(key)) {
      return Optional.empty();
    }
    // Earlier releases may have paid one spelling, and failed or cancelled another.
    return otherKeys.stream()
        .filter(other -> isLinkTarget(entries.get(other), entries))
        .min(
            Comparator.comparingInt(other -> rankEntry(Objects.requireNonNull(entries.get(other)))))
        .map(other -> Transfer.createCancellation(key, other).withDerivedId(true));
  }

  private static int rankEntry(TransferReceipt entry) {
    if (PaymentResolver.hasTakenEffect(entry)) {
      return 0;
    }
    boolean leadsToOtherEntry =
        entry.getResult().getDuplicateKeyIndex() != Transfer.NO_KEY
            || LegacyClaims.isClaim(entry.getTransfer());
    return leadsToOtherEntry ? 1 : 2;
  }

  /** A link to a claim whose target is unrecorded would cancel that target. */
  private static boolean isLinkTarget(
      @Nullable TransferReceipt entry, Map<UUID, TransferReceipt> entries) {
    return entry != null
        && (!LegacyClaims.isClaim(entry.getTransfer())
            || Stream.ofNullable(findClaimTarget(entry)).anyMatch(entries::containsKey));
  }

  private static @Nullable UUID findClaimTarget(TransferReceipt entry) {
    Transfer transfer = entry.getTransfer();
    return LegacyClaims.isClaim(transfer) ? LegacyClaims.findTargetId(transfer) : null;
  }

  private static CompletableFuture<Optional<Outcome>> submitLinks(
      Stream<Transfer> links, Function<Transfer, CompletableFuture<Outcome>> submit) {
    List<CompletableFuture<Outcome>> outcomes = links.distinct().map(submit).toList();
    return CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            ignored ->
                outcomes.stream()
                    .flatMap(outcome -> Stream.ofNullable(findMissingReceipt(outcome.join())))
                    .findFirst());
  }

  private static @Nullable Outcome findMissingReceipt(Outcome outcome) {
    if (isFinal(outcome)) {
      return null;
    }
    return new Outcome.Unknown(
        "an identifier is recorded in another spelling, and the entry that links the two has no receipt%s; repeat the call with the same IDs"
            .formatted(
                outcome instanceof Outcome.Refused refused ? " (" + refused.detail() + ")" : ""));
  }
}
