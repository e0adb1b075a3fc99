package io.kestrel.core.sync.trust;

import io.kestrel.core.store.EpochKeys;
import io.kestrel.core.sync.message.SnapshotManifest;
import io.kestrel.core.sync.message.SnapshotOffer;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.command.VoterStatement;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.membership.VoterSignature;
import io.kestrel.protocol.receipt.AdditionStatement;
import io.kestrel.protocol.receipt.Certified;
import java.util.List;
import java.util.function.Supplier;

/**
 * Signs snapshot offers, additions and statements as a voter of the own cluster's executed
 * configuration.
 */
public record OfferSigner(
    SigningContext signing,
    int clusterId,
    PublicKey identityKey,
    Ledger ledger,
    EpochKeys epochKeys) {
  /** Selects the key on the execution stage, and returns the signing step for a worker. */
  public Supplier<SyncResponse> prepareOffer(List<SnapshotManifest> manifests) {
    if (!ledger.getTopology().clusterIds().contains(clusterId)) {
      return SyncResponse.Unavailable::new;
    }
    Configuration configuration = ledger.getConfiguration(clusterId);
    PrivateKey key = epochKeys.findSigningKey(configuration);
    if (key == null) {
      return SyncResponse.Unavailable::new;
    }
    SnapshotOffer offer = new SnapshotOffer(clusterId, configuration.epoch(), manifests);
    return () -> new SyncResponse.Offer(offer, signing.sign(key, Domain.SNAPSHOT, offer));
  }

  /** Does the same for {@code statement}, which the caller knows to be true. */
  public Supplier<SyncResponse> prepareSignature(VoterStatement statement) {
    if (!ledger.getTopology().clusterIds().contains(clusterId)) {
      return SyncResponse.Unavailable::new;
    }
    Configuration configuration = ledger.getConfiguration(clusterId);
    PrivateKey key = epochKeys.findSigningKey(configuration);
    if (key == null || !statement.matchesConfiguration(configuration)) {
      return SyncResponse.Unavailable::new;
    }
    return () -> new SyncResponse.RunSignature(signing.sign(key, statement.getDomain(), statement));
  }

  /** Does the same for a statement that {@code addedClusterId} was added. */
  public Supplier<SyncResponse> prepareAddition(int addedClusterId) {
    ClusterState added = ledger.findCluster(addedClusterId);
    Configuration first = added == null ? null : added.findFirstConfiguration();
    if (first == null || !ledger.getTopology().clusterIds().contains(clusterId)) {
      return SyncResponse.Unavailable::new;
    }
    Configuration configuration = ledger.getConfiguration(clusterId);
    PrivateKey key = epochKeys.findSigningKey(configuration);
    if (key == null) {
      return SyncResponse.Unavailable::new;
    }
    AdditionStatement statement = new AdditionStatement(clusterId, configuration.epoch(), first);
    int voterIndex = configuration.findVoterIndex(identityKey);
    return () -> {
      VoterSignature signature =
          new VoterSignature(voterIndex, signing.sign(key, statement.getDomain(), statement));
      return new SyncResponse.Additions(
          List.of(new Certified<>(statement, new SignatureSet(List.of(signature)))));
    };
  }
}
