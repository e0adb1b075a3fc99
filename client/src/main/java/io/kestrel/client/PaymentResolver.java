package io.kestrel.client;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.client.internal.legacy.LegacyReferences;
import io.kestrel.client.internal.lookup.PaymentComparison;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.LegacyClaims;
import io.kestrel.protocol.transfer.PaymentContent;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKind;
import io.kestrel.protocol.transfer.UetrLinks;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives a payment's outcome from the entries of its keys (docs/outcomes.md). Submissions,
 * cancellations and look-ups all use it. It does no I/O.
 *
 * <p>A key leads through duplicate entries, each of which names an earlier key, to a <em>first
 * entry</em>: a payment, a failure or a cancellation.
 */
public final class PaymentResolver {
  private final Transfer transfer;
  private final Function<UUID, @Nullable TransferReceipt> entries;

  private final boolean mayHaveHistory;

  /** Without repetitions; that of the transfer's {@code id} is first. */
  private final List<TransferReceipt> firstEntries = new ArrayList<>(1);

  private final List<TransferReceipt> duplicates = new ArrayList<>(0);
  private final Set<UUID> missingKeys = new LinkedHashSet<>();
  private final Set<UUID> uetrs = new HashSet<>();
  private boolean hasCycle;

  /** Whether a UETR on the path has no link with the content of the payment. */
  private boolean hasUnlinkedUetr;

  private @Nullable Transfer correction;

  /** The content of a corrected resend of the key that is looked up. */
  private @Nullable Transfer correctedContent;

  private PaymentResolver(
      Transfer transfer,
      Function<UUID, @Nullable TransferReceipt> entries,
      boolean mayHaveHistory) {
    this.mayHaveHistory = mayHaveHistory;
    this.transfer = transfer;
    this.entries = entries;
  }

  /**
   * Follows the keys of {@code transfer}.
   *
   * @param entries gives the verified entry that recorded a key, or null if none is known
   * @param mayHaveHistory whether the bank may have paid with a release before 0.4.0
   */
  public static PaymentResolver resolveTransfer(
      Transfer transfer,
      Function<UUID, @Nullable TransferReceipt> entries,
      boolean mayHaveHistory) {
    PaymentResolver resolver = new PaymentResolver(transfer, entries, mayHaveHistory);
    resolver.addUetr(transfer);
    resolver.followKey(transfer.id());
    if (transfer.alternateId() != null && !resolver.isLegacyFilePayment()) {
      resolver.followKey(transfer.alternateId());
    }
    if (resolver.hasSeparatelyRecordedUuid()) {
      return resolveTransfer(transfer.withAlternateId(null), entries, mayHaveHistory);
    }
    resolver.followLinks();
    resolver.duplicates.forEach(resolver::requireCorrection);
    return resolver;
  }

  /** Follows one key, for a look-up. */
  public static PaymentResolver resolveKey(
      UUID key, Function<UUID, @Nullable TransferReceipt> entries, boolean mayHaveHistory) {
    // A cancellation has no content either.
    PaymentResolver resolver =
        new PaymentResolver(Transfer.createCancellation(key, null), entries, mayHaveHistory);
    resolver.followKey(key);
    resolver.readCorrectedContent();
    resolver.followLinks();
    return resolver;
  }

  private void followLinks() {
    duplicates.forEach(this::addEarlierUetrs);
    duplicates.forEach(this::followCorrection);
  }

  /** Returns the keys whose entries are needed, and were not given. */
  public List<UUID> listMissingKeys() {
    return List.copyOf(missingKeys);
  }

  /**
   * Returns {@link Outcome.Saved} or {@link Outcome.Conflict}, or null if the keys lead to no
   * payment. It assumes that the keys of {@link #listMissingKeys} are not recorded.
   */
  public @Nullable Outcome findOutcome() {
    if (firstEntries.isEmpty()) {
      // Only a claim ends a path early. The payment can still be made under the claim's target.
      boolean isPayable = !missingKeys.isEmpty() && uetrs.size() <= 1;
      boolean isUnusable = missingKeys.isEmpty() && hasCycle;
      return isPayable || isUnusable || duplicates.isEmpty()
          ? null
          : new Outcome.Conflict(duplicates.get(0));
    }
    TransferReceipt first =
        firstEntries.stream()
            .filter(PaymentResolver::hasTakenEffect)
            .findFirst()
            .orElse(firstEntries.get(0));
    if (!isSamePayment()) {
      return new Outcome.Conflict(first);
    }
    long resendEnd =
        duplicates.stream().mapToLong(entry -> entry.getPosition() + 1).max().orElse(0);
    return new Outcome.Saved(
        resendEnd > first.getCheckpoint().size() ? new TransferReceipt(first, resendEnd) : first);
  }

  /**
   * Returns what a submission must record before its outcome is final, or null. It assumes what
   * {@link #findOutcome} does. The transfer's alternate ID is recorded, so it moves no money.
   */
  public @Nullable Transfer findCorrection() {
    return correction;
  }

  public @Nullable TransferReceipt findNearestDuplicate() {
    return duplicates.isEmpty() ? null : duplicates.get(0);
  }

  public static boolean hasTakenEffect(TransferReceipt entry) {
    return entry.getResult().isSuccess() && entry.getResult() != ResultCode.CANCELLED;
  }

  /** A cancellation has the content of the nearest duplicate that has any, or else equals all. */
  private boolean hasContentOf(Transfer first) {
    return isCancellation(first)
        || Stream.concat(
                Stream.of(requireNonNullElse(correctedContent, transfer)),
                duplicates.stream().map(TransferReceipt::getTransfer))
            .filter(PaymentContent::hasContent)
            .limit(1)
            .allMatch(content -> PaymentComparison.hasEqualContent(content, first, mayHaveHistory));
  }

  private static boolean isCancellation(Transfer candidate) {
    return candidate.getKind() == TransferKind.CANCELLATION;
  }

  /** Earlier releases paid under a UETR although its {@code TxId} belonged to another payment. */
  private boolean isLegacyFilePayment() {
    TransferReceipt entry = entries.apply(transfer.id());
    return mayHaveHistory
        && entry != null
        && !firstEntries.isEmpty()
        && entry.getResult() == ResultCode.OK
        && LegacyReferences.mayBeDerived(entry.getTransfer());
  }

  /** Releases before 0.6.0 paid a sole {@code TxId} although its UUID belonged to another entry. */
  private boolean hasSeparatelyRecordedUuid() {
    return firstEntries.size() > 1
        && hasTakenEffect(firstEntries.get(0))
        && PaymentKeys.hasTransactionIdOfUuid(transfer);
  }

  private void followKey(UUID firstKey) {
    Set<UUID> visitedKeys = new HashSet<>();
    Transfer source = transfer;
    UUID key = firstKey;
    // A claim can name a later entry, so a path can be a cycle.
    while (key != null && visitedKeys.add(key)) {
      TransferReceipt entry = entries.apply(key);
      if (entry == null) {
        missingKeys.add(key);
        return;
      }
      Transfer recorded = entry.getTransfer();
      key =
          LegacyClaims.isClaim(recorded) && !LegacyClaims.isClaim(transfer)
              ? visitClaim(recorded, source)
              : visitEntry(entry, recorded);
      source = recorded;
    }
    hasCycle |= key != null;
  }

  /** Returns the next key of the path, or null. */
  private @Nullable UUID visitEntry(TransferReceipt entry, Transfer recorded) {
    addUetr(recorded);
    ResultCode result = entry.getResult();
    if (result == ResultCode.DUPLICATE_ID || result == ResultCode.DUPLICATE_ALTERNATE_ID) {
      duplicates.add(entry);
      return result == ResultCode.DUPLICATE_ID ? recorded.id() : recorded.alternateId();
    }
    if (firstEntries.stream().noneMatch(first -> first.getPosition() == entry.getPosition())) {
      firstEntries.add(entry);
    }
    return null;
  }

  private @Nullable UUID visitClaim(Transfer claim, Transfer source) {
    UUID targetId = LegacyClaims.findTargetId(claim);
    // The claim of a TxId names a UETR.
    if (targetId != null && source.hasUetr() && claim.id().equals(source.alternateId())) {
      uetrs.add(targetId);
    }
    return targetId;
  }

  private void addUetr(Transfer candidate) {
    if (candidate.hasUetr()) {
      uetrs.add(candidate.id());
    }
  }

  private boolean isSamePayment() {
    return firstEntries.size() == 1
        && uetrs.size() <= 1
        && !hasUnlinkedUetr
        && hasContentOf(firstEntries.get(0).getTransfer());
  }

  /**
   * Adds the UETRs that resends before {@code duplicate} added, except those with other content.
   */
  private void addEarlierUetrs(TransferReceipt duplicate) {
    UUID alternateId = duplicate.getTransfer().alternateId();
    if (alternateId == null || !isSamePayment()) {
      return;
    }
    Transfer first = firstEntries.get(0).getTransfer();
    int linkCount = duplicate.getEntry().uetrLinkIndex();
    hasUnlinkedUetr = linkCount == UetrLinks.MAX_LINK_COUNT;
    for (int linkIndex = 0; !hasUnlinkedUetr && linkIndex < linkCount; linkIndex++) {
      UUID linkId = UetrLinks.deriveLinkId(alternateId, linkIndex);
      TransferReceipt entry = entries.apply(linkId);
      if (entry == null) {
        missingKeys.add(linkId);
      } else if (alternateId.equals(entry.getTransfer().alternateId())
          && isResendOf(first, entry.getTransfer(), duplicate.getTransfer())) {
        addUetr(entry.getTransfer());
      }
    }
  }

  /**
   * A UETR that was added with other content excludes no other. Its corrected resend therefore
   * competes with them by a further duplicate entry.
   */
  private void followCorrection(TransferReceipt duplicate) {
    Transfer recorded = duplicate.getTransfer();
    if (!duplicate.getEntry().addsUetr() || !isSamePayment() || !hasOtherContent(duplicate)) {
      return;
    }
    UUID correctionId = UetrLinks.deriveCorrectionId(recorded.id());
    TransferReceipt entry = entries.apply(correctionId);
    if (entry != null) {
      addEarlierUetrs(entry);
      return;
    }
    missingKeys.add(correctionId);
    hasUnlinkedUetr = true;
    if (!isCancellation(transfer) && transfer.getKind().allowsAlternateId()) {
      correction =
          transfer
              .withDerivedId(false)
              .withId(correctionId)
              .withAlternateId(recorded.alternateId());
    }
  }

  /** Returns the key that {@code duplicate} recorded. */
  private static UUID getAddedKey(TransferReceipt duplicate) {
    Transfer recorded = duplicate.getTransfer();
    return duplicate.getResult() == ResultCode.DUPLICATE_ID
        ? requireNonNullElse(recorded.alternateId(), recorded.id())
        : recorded.id();
  }

  private boolean hasOtherContent(TransferReceipt duplicate) {
    Transfer recorded = duplicate.getTransfer();
    return firstEntries.size() == 1
        && !isResendOf(firstEntries.get(0).getTransfer(), recorded, recorded);
  }

  /** Makes a look-up agree with a resend that has corrected the content under its key. */
  private void readCorrectedContent() {
    duplicates.stream()
        .filter(duplicate -> PaymentContent.hasContent(duplicate.getTransfer()))
        .limit(1)
        .filter(this::hasOtherContent)
        .forEach(
            duplicate -> {
              UUID correctionId = UetrLinks.deriveCorrectionId(getAddedKey(duplicate));
              TransferReceipt entry = entries.apply(correctionId);
              if (entry == null) {
                missingKeys.add(correctionId);
              } else {
                correctedContent = entry.getTransfer();
              }
            });
  }

  /** Requests the entry that {@link #readCorrectedContent} reads, for a key that is no UETR. */
  private void requireCorrection(TransferReceipt duplicate) {
    if (correction != null
        || isCancellation(transfer)
        || !transfer.getKind().allowsAlternateId()
        || duplicate.getEntry().addsUetr()
        || !hasOtherContent(duplicate)
        || !isSamePayment()) {
      return;
    }
    UUID correctionId = UetrLinks.deriveCorrectionId(getAddedKey(duplicate));
    if (entries.apply(correctionId) == null) {
      missingKeys.add(correctionId);
      correction =
          transfer
              .withAlternateId(null)
              .withId(correctionId)
              .withAlternateId(getAddedKey(duplicate))
              .withDerivedId(true);
    }
  }

  /**
   * Only a payment file can compare the details of an earlier release's payment. It then decides
   * between {@code earlier} and {@code later}, if those differ.
   */
  private boolean isResendOf(Transfer first, Transfer earlier, Transfer later) {
    return isCancellation(first)
        || !PaymentContent.hasContent(earlier)
        || (PaymentComparison.hasEqualContent(earlier, first, mayHaveHistory)
            && (!mayHaveHistory
                || !LegacyReferences.mayBeDerived(first)
                || isCancellation(later)
                || PaymentComparison.hasEqualContent(earlier, later, /* mayBeLegacy= */ false)));
  }
}
