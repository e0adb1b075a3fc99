package io.kestrel.client.internal.lookup;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.client.Outcome;
import io.kestrel.client.PaymentKeys;
import io.kestrel.client.PaymentResolver;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.internal.read.ReadBasis;
import io.kestrel.client.internal.session.ClusterSession;
import io.kestrel.client.state.TrustedState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/** Collects what look-ups have proved about one bank's keys. */
public final class LookupResults implements TransferLookup.Listener {
  private final Map<UUID, TransferReceipt> entries = new HashMap<>();
  private final Set<UUID> absentKeys = new HashSet<>();
  private final boolean followsFormerKeys;

  public LookupResults() {
    this(/* followsFormerKeys= */ false);
  }

  public LookupResults(boolean followsFormerKeys) {
    this.followsFormerKeys = followsFormerKeys;
  }

  /** Returns a look-up that adds to these results. Its absences cover only the verified size. */
  public TransferLookup createLookup(
      ClusterSession session, TrustedState trustedState, int bankId, List<UUID> keys) {
    // The basis makes each signer execute the verified ledger first, so chain time adds nothing.
    return new TransferLookup(
        session, new ReadBasis(trustedState), bankId, keys, /* beforeMillis= */ 1, this);
  }

  @Override
  public void onRecorded(UUID key, TransferReceipt entry) {
    entries.put(key, entry);
  }

  @Override
  public void onAbsent(UUID key) {
    absentKeys.add(key);
  }

  public Map<UUID, TransferReceipt> getEntries() {
    return entries;
  }

  public Set<UUID> getAbsentKeys() {
    return absentKeys;
  }

  void clearAbsences() {
    absentKeys.clear();
  }

  public boolean isDecided(UUID key) {
    return entries.containsKey(key) || absentKeys.contains(key);
  }

  /** Returns the keys without an entry on which the outcome of {@code key} depends. */
  Stream<UUID> streamMissingKeys(UUID key) {
    return Stream.concat(
        resolveKey(key).listMissingKeys().stream(),
        getFormerKeys(key).toList().stream().filter(formerKey -> !entries.containsKey(formerKey)));
  }

  public Optional<Outcome> findOutcome(UUID key) {
    return Optional.ofNullable(resolveKey(key).findOutcome())
        .map(outcome -> getFormerKeys(key).checkOutcome(outcome, entries));
  }

  /**
   * Returns the first entry of the key's payment, or for a conflict the duplicate that shows it. A
   * conflict with a payment under a former key may have no duplicate, and then gives that payment.
   */
  public Optional<TransferReceipt> findReceipt(UUID key) {
    return findOutcome(key)
        .map(
            outcome ->
                outcome instanceof Outcome.Conflict conflict
                    ? requireNonNullElse(resolveKey(key).findNearestDuplicate(), conflict.receipt())
                    : ((Outcome.Saved) outcome).receipt());
  }

  private PaymentResolver resolveKey(UUID key) {
    FormerKeys formerKeys = entries.containsKey(key) ? FormerKeys.NONE : getFormerKeys(key);
    UUID nameKey = formerKeys.findNameEntry(entries) == null ? null : formerKeys.nameKey();
    return PaymentResolver.resolveKey(
        requireNonNullElse(nameKey, key), entries::get, followsFormerKeys);
  }

  private FormerKeys getFormerKeys(UUID key) {
    return followsFormerKeys
        ? new FormerKeys(PaymentKeys.findFirstReleaseKey(key), null)
        : FormerKeys.NONE;
  }
}
