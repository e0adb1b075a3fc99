package io.kestrel.client;

import io.kestrel.client.session.ClusterSession;
import io.kestrel.client.state.TrustedState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/** Collects what look-ups have proved about one bank's keys. */
final class LookupResults implements TransferLookup.Listener {
  private final Map<UUID, TransferReceipt> entries = new HashMap<>();
  private final Set<UUID> absentKeys = new HashSet<>();

  /** Returns a look-up that adds to these results. */
  TransferLookup createLookup(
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

  Map<UUID, TransferReceipt> getEntries() {
    return entries;
  }

  Set<UUID> getAbsentKeys() {
    return absentKeys;
  }

  boolean isDecided(UUID key) {
    return entries.containsKey(key) || absentKeys.contains(key);
  }

  Optional<Outcome> findOutcome(UUID key) {
    return Optional.ofNullable(PaymentResolver.resolveKey(key, entries::get).findOutcome());
  }

  /**
   * Returns the first entry of the key's payment, or for a conflict the duplicate that shows it.
   */
  Optional<TransferReceipt> findReceipt(UUID key) {
    PaymentResolver resolver = PaymentResolver.resolveKey(key, entries::get);
    return Optional.ofNullable(resolver.findOutcome())
        .map(
            outcome ->
                outcome instanceof Outcome.Saved saved
                    ? saved.receipt()
                    : resolver.getNearestDuplicate());
  }
}
