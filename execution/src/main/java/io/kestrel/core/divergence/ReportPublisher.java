package io.kestrel.core.divergence;

import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.store.EpochKeys;
import io.kestrel.core.sync.request.KnownPeers;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Signs this voter's digests, and sends them to its cluster and to the peers that asked. */
final class ReportPublisher {
  private final SigningContext signing;
  private final EpochKeys epochKeys;
  private final KnownPeers directory;
  private final Network network;

  /** Only known peers are added, and each is answered once per tick. */
  private final Set<PublicKey> recipients = new LinkedHashSet<>();

  private ReportMessage.@Nullable SignedReport published;

  ReportPublisher(
      SigningContext signing, EpochKeys epochKeys, KnownPeers directory, Network network) {
    this.signing = signing;
    this.epochKeys = epochKeys;
    this.directory = directory;
    this.network = network;
  }

  void addRecipient(PublicKey peer) {
    recipients.add(peer);
  }

  void publishReport(Configuration configuration, List<StateDigest> digests) {
    StateReport report = new StateReport(configuration.clusterId(), configuration.epoch(), digests);
    PrivateKey key = epochKeys.findSigningKey(configuration);
    if (key != null && (published == null || !published.report().equals(report))) {
      published =
          new ReportMessage.SignedReport(report, signing.sign(key, Domain.STATE_REPORT, report));
      recipients.addAll(directory.getLocalPeers());
    }
    if (published != null && !recipients.isEmpty()) {
      byte[] message = published.toBytes();
      recipients.forEach(peer -> network.send(peer, Topic.STATE_REPORTS, message));
    }
    recipients.clear();
  }
}
