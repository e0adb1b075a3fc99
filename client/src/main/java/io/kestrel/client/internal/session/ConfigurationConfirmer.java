package io.kestrel.client.internal.session;

import com.google.protobuf.ByteString;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ConfirmConfiguration;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.receipt.ConfigurationStatement;
import io.kestrel.protocol.receipt.FrameBytes;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Has a quorum of a configuration sign a fresh nonce. Voters erase an epoch's key when it ends, so
 * that shows the configuration to be current. Later ones follow from it by proofs, and need no
 * confirmation.
 */
final class ConfigurationConfirmer {
  private final SessionEnvironment environment;
  private final ClusterSession session;
  private final Hash nonce;
  private final Set<ReplicaLink> askedLinks = new HashSet<>();
  private final Map<ReplicaLink, Long> confirmedEpochs = new HashMap<>();
  private boolean isConfirmed;

  ConfigurationConfirmer(SessionEnvironment environment, ClusterSession session) {
    this.environment = environment;
    this.session = session;
    this.nonce = environment.createNonce();
  }

  boolean isConfirmed() {
    return isConfirmed;
  }

  /** Asks {@code link} unless it has a call open or has confirmed the newest configuration. */
  void requestConfirmation(ReplicaLink link) {
    if (isConfirmed || hasConfirmed(link) || !link.isResponsive() || !askedLinks.add(link)) {
      return;
    }
    ConfirmConfiguration call =
        ConfirmConfiguration.newBuilder().setNonce(FrameBytes.encode(nonce)).build();
    link.startCall(
        null,
        ClientFrame.newBuilder().setConfirmConfiguration(call),
        new CallListener() {
          @Override
          public void onReply(ServerFrame frame) {
            askedLinks.remove(link);
            addConfirmation(link, frame.getStatement());
          }

          @Override
          public void onFailure(Failure failure) {
            askedLinks.remove(link);
            session.recordSetupFailure(link, failure);
          }
        });
  }

  private void addConfirmation(ReplicaLink link, ByteString bytes) {
    if (isConfirmed) {
      return;
    }
    ConfigurationStatement statement =
        session.verifySignature(link, bytes, ConfigurationStatement::decode);
    if (!statement.nonce().equals(nonce)) {
      throw new VerificationException(
          "confirmation has nonce=%s, expected %s".formatted(statement.nonce(), nonce));
    }
    confirmedEpochs.put(link, statement.epoch());
    long confirmationCount = session.getLinks().stream().filter(this::hasConfirmed).count();
    if (confirmationCount >= statement.getThreshold(session.getConfiguration())) {
      isConfirmed = true;
      environment
          .diagnostics()
          .recordEvent(
              "configuration_confirmed",
              "clusterId=%d epoch=%d",
              statement.clusterId(),
              statement.epoch());
      session.reportChange();
    }
  }

  private boolean hasConfirmed(ReplicaLink link) {
    return confirmedEpochs.getOrDefault(link, -1L) == session.getConfiguration().epoch();
  }
}
