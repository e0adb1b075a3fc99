package io.kestrel.core.execution.snapshot;

import io.kestrel.core.sync.message.SnapshotManifest;
import io.kestrel.core.sync.message.SnapshotOffer;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.VoterSignature;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The latest verified offer of each voter of one configuration. */
final class OfferTally {
  private final Configuration configuration;
  private final Map<PublicKey, SnapshotOffer> offers = new TreeMap<>();

  OfferTally(Configuration configuration) {
    this.configuration = configuration;
  }

  Configuration getConfiguration() {
    return configuration;
  }

  /**
   * Checks that {@code voter} signed an offer with its key of {@code configuration}.
   *
   * @throws VerificationException if not
   */
  static void verifyOffer(
      SigningContext signing,
      Configuration configuration,
      PublicKey voter,
      SyncResponse.Offer signed) {
    SnapshotOffer offer = signed.offer();
    VoterSignature signature =
        new VoterSignature(configuration.findVoterIndex(voter), signed.signature());
    if (offer.clusterId() != configuration.clusterId()
        || offer.epoch() != configuration.epoch()
        || signature.voterIndex() < 0
        || !configuration.isValidSignature(signing, Domain.SNAPSHOT, offer, signature)) {
      throw new VerificationException(
          "snapshot offer is not signed by the sender as a voter of clusterId=%d epoch=%d"
              .formatted(configuration.clusterId(), configuration.epoch()));
    }
  }

  void addVerified(PublicKey voter, SnapshotOffer offer) {
    offers.put(voter, offer);
  }

  /** Returns the newest manifest that f + 1 voters offer, or null. */
  @Nullable CertifiedSnapshot findNewestCertified() {
    return offers.values().stream()
        .flatMap(offer -> offer.manifests().stream())
        .distinct()
        .map(manifest -> new CertifiedSnapshot(manifest, listSigners(manifest)))
        .filter(candidate -> candidate.signers().size() >= configuration.getWeakQuorumSize())
        .max(Comparator.comparingLong(candidate -> candidate.manifest().sequence()))
        .orElse(null);
  }

  List<PublicKey> listSigners(SnapshotManifest manifest) {
    return offers.entrySet().stream()
        .filter(offer -> offer.getValue().manifests().contains(manifest))
        .map(Map.Entry::getKey)
        .toList();
  }
}
