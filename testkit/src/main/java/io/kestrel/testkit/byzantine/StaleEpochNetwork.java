package io.kestrel.testkit.byzantine;

import io.kestrel.core.exchange.ExchangeMessage;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.core.sync.message.SyncFrame;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.membership.Configuration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The {@code stale_epoch} behavior. The replica keeps every epoch key. With each status it sends a
 * next batch that is signed for an ended epoch, and it answers a request for that epoch's
 * configuration proof with a forged one.
 */
public final class StaleEpochNetwork extends LyingNetwork {
  private final Genesis genesis;
  private final int clusterId;
  private final ReplicaStorage storage;
  private final KeptEpochKeys keys;
  private final SigningContext signing;
  private final RandomGenerator random;
  private final Runnable countAttempt;
  private @Nullable StaleEpochForger forger;

  /** Decorates the network of {@code environment}, and lies while {@code isActive} holds. */
  public StaleEpochNetwork(
      Genesis genesis,
      int clusterId,
      Environment environment,
      ReplicaStorage storage,
      KeptEpochKeys keys,
      BooleanSupplier isActive,
      Runnable countAttempt) {
    super(environment.network(), isActive);
    this.countAttempt = countAttempt;
    this.genesis = genesis;
    this.clusterId = clusterId;
    this.storage = storage;
    this.keys = keys;
    this.signing = new SigningContext(environment.signatureScheme(), genesis.getNetworkId());
    this.random = environment.random();
  }

  @Override
  List<byte[]> rewriteMessage(PublicKey peer, Topic topic, byte[] message) {
    if (topic == Topic.EXCHANGE
        && ByteReader.decode(message, ExchangeMessage::decode)
            instanceof ExchangeMessage.Status status) {
      keys.copyFrom(storage.epochKeys());
      return appendForgedBatch(message, status.heights().getHeight(clusterId) + 1);
    }
    if (topic == Topic.SYNC) {
      return List.of(replaceProofs(message));
    }
    return List.of(message);
  }

  private List<byte[]> appendForgedBatch(byte[] status, long height) {
    long endedEpoch = storage.proofs().findFirstMissingEpoch(clusterId, 0) - 1;
    if (forger == null || forger.endedConfiguration().epoch() != endedEpoch) {
      forger = createForger(endedEpoch);
    }
    if (forger == null) {
      return List.of(status);
    }
    countAttempt.run();
    CertifiedBatch batch =
        random.nextBoolean()
            ? forger.forgeBatchOfEndedEpoch(height)
            : forger.forgeBatchOfNextEpoch(height);
    return List.of(
        status,
        ExchangeMessage.BatchDelivery.encodeMessage(ExchangeMessage.Delivery.SUBSCRIPTION, batch));
  }

  private byte[] replaceProofs(byte[] message) {
    SyncFrame frame = SyncFrame.fromBytes(message);
    if (!(frame.message() instanceof SyncResponse.Proofs(List<ConfigurationProof> proofs))) {
      return message;
    }
    BatchHeader first = proofs.getFirst().header();
    StaleEpochForger proofForger =
        first.clusterId() == clusterId ? createForger(first.epoch()) : null;
    if (proofForger == null) {
      return message;
    }
    countAttempt.run();
    return new SyncFrame(
            frame.requestId(), new SyncResponse.Proofs(List.of(proofForger.forgeProof())))
        .toBytes();
  }

  /** Returns null unless this replica knows the configuration and the end of {@code epoch}. */
  private @Nullable StaleEpochForger createForger(long epoch) {
    ConfigurationProof endProof = findProof(epoch);
    Configuration configuration = findConfiguration(epoch);
    return endProof == null || configuration == null
        ? null
        : new StaleEpochForger(signing, keys, configuration, endProof);
  }

  private @Nullable Configuration findConfiguration(long epoch) {
    if (epoch == 0 && clusterId < genesis.getConfigurations().size()) {
      return genesis.getConfigurations().get(clusterId);
    }
    ConfigurationProof startProof = findProof(epoch - 1);
    return startProof == null ? null : startProof.nextConfiguration();
  }

  private @Nullable ConfigurationProof findProof(long epoch) {
    List<ConfigurationProof> proofs =
        epoch < 0 ? List.of() : storage.proofs().read(clusterId, epoch, 1);
    return proofs.isEmpty() ? null : proofs.getFirst();
  }
}
