package io.kestrel.testkit.byzantine;

import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.store.EpochKeyStore;
import io.kestrel.core.store.IdStore;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.core.store.RunManifest;
import io.kestrel.core.sync.message.SnapshotManifest;
import io.kestrel.core.sync.message.SnapshotOffer;
import io.kestrel.core.sync.message.SyncFrame;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.Topology;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.merkle.MerkleProof;
import io.kestrel.protocol.receipt.AdditionStatement;
import io.kestrel.protocol.receipt.Certified;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * The {@code corrupt_sync} behavior. The replica orders correctly, but serves altered snapshot
 * chunks, entries, ID runs and configuration proofs, leaves some requests unanswered, and signs an
 * offer of a snapshot far ahead that does not exist.
 */
public final class CorruptSyncNetwork extends LyingNetwork {
  private static final int RESPONSE_COUNT_PER_SILENCE = 8;
  private static final long FORGED_SEQUENCE = 1L << 40;

  private final SigningContext signing;
  private final EpochKeyStore epochKeys;
  private final IdStore idIndex;
  private final RandomGenerator random;
  private final Runnable countAttempt;

  /** Decorates the network of {@code environment}, and lies while {@code isActive} holds. */
  public CorruptSyncNetwork(
      Genesis genesis,
      Environment environment,
      ReplicaStorage storage,
      BooleanSupplier isActive,
      Runnable countAttempt) {
    super(environment.network(), isActive);
    this.countAttempt = countAttempt;
    this.signing = new SigningContext(environment.signatureScheme(), genesis.getNetworkId());
    this.epochKeys = storage.epochKeys();
    this.idIndex = storage.idIndex();
    this.random = environment.random();
  }

  @Override
  List<byte[]> rewriteMessage(PublicKey peer, Topic topic, byte[] message) {
    if (topic != Topic.SYNC && topic != Topic.BULK_SYNC) {
      return List.of(message);
    }
    SyncFrame frame = SyncFrame.fromBytes(message);
    if (!(frame.message() instanceof SyncResponse response)
        || response instanceof SyncResponse.Unavailable) {
      return List.of(message);
    }
    countAttempt.run();
    return random.nextInt(RESPONSE_COUNT_PER_SILENCE) == 0
        ? List.of()
        : List.of(new SyncFrame(frame.requestId(), corruptResponse(response)).toBytes());
  }

  private SyncResponse corruptResponse(SyncResponse response) {
    return switch (response) {
      case SyncResponse.Chunk(byte[] bytes) -> new SyncResponse.Chunk(flipBit(bytes));
      case SyncResponse.Entries entries -> corruptEntries(entries);
      case SyncResponse.Proofs(List<ConfigurationProof> proofs) ->
          new SyncResponse.Proofs(List.of(corruptProof(proofs.getFirst())));
      case SyncResponse.IdCoverage(boolean isComplete) -> new SyncResponse.IdCoverage(!isComplete);
      case SyncResponse.Offer offer -> forgeOffer(offer.offer());
      case SyncResponse.Additions(List<Certified<AdditionStatement>> proofs) ->
          new SyncResponse.Additions(List.of(corruptAddition(proofs.getFirst())));
      case SyncResponse.Manifest(byte[] bytes) ->
          new SyncResponse.Manifest(random.nextInt(4) == 0 ? flipBit(bytes) : bytes);
      case SyncResponse.RunFilters(byte[] bytes) ->
          new SyncResponse.RunFilters(RunForger.createEmptyFilters(idIndex, bytes));
      case SyncResponse.RunBlocks(List<RunManifest.ProvedBlock> blocks) ->
          new SyncResponse.RunBlocks(blocks.stream().map(RunForger::replaceKeys).toList());
      case SyncResponse.RunPartition(byte[] bytes) -> new SyncResponse.RunPartition(flipBit(bytes));
      case SyncResponse.Roots(List<Hash> roots, MerkleProof proof) ->
          new SyncResponse.Roots(Collections.nCopies(roots.size(), Hash.ZERO), proof);
      case SyncResponse.RunSignature(Signature signature) ->
          new SyncResponse.RunSignature(
              ByteReader.decode(flipBit(signature.toBytes()), Signature::decode));
      case SyncResponse.ExecutedTopology(Topology topology) ->
          new SyncResponse.ExecutedTopology(
              new Topology(topology.networkEpoch() + 1, topology.clusterIds())
                  .withAcceptors(List.of(topology.clusterIds().getLast())));
      case SyncResponse.ReadBackSize _ -> new SyncResponse.ReadBackSize(Long.MAX_VALUE);
      case SyncResponse.Stored _, SyncResponse.Unavailable _ -> new SyncResponse.Unavailable();
    };
  }

  private static Certified<AdditionStatement> corruptAddition(Certified<AdditionStatement> proof) {
    AdditionStatement statement = proof.statement();
    Configuration added = statement.firstConfiguration();
    Configuration invented =
        new Configuration(added.clusterId() + 1, 0, added.voters(), added.firstLeaderIndex());
    return new Certified<>(
        new AdditionStatement(statement.clusterId(), statement.epoch(), invented),
        proof.signatures());
  }

  private SyncResponse corruptEntries(SyncResponse.Entries response) {
    List<byte[]> entries = new ArrayList<>(response.entries());
    int index = random.nextInt(entries.size());
    if (random.nextBoolean()) {
      entries.set(index, flipBit(entries.get(index)));
    } else {
      entries.remove(index);
    }
    return new SyncResponse.Entries(entries, response.proof());
  }

  /** Keeps the genuine header and certificate, and changes the next epoch's first leader. */
  private static ConfigurationProof corruptProof(ConfigurationProof proof) {
    Configuration next = proof.nextConfiguration();
    return new ConfigurationProof(
        proof.header(),
        proof.certificate(),
        next.withFirstLeaderIndex((next.firstLeaderIndex() + 1) % next.voters().size()));
  }

  /** A voter that answers holds its current key, which is the oldest once the others are erased. */
  private SyncResponse forgeOffer(SnapshotOffer genuine) {
    SnapshotManifest manifest =
        new SnapshotManifest(FORGED_SEQUENCE, Long.MAX_VALUE, 1, List.of(Hash.ZERO));
    SnapshotOffer offer =
        new SnapshotOffer(genuine.clusterId(), genuine.epoch(), List.of(manifest));
    return epochKeys.listPublicKeys().stream()
        .map(epochKeys::findPrivateKey)
        .filter(Objects::nonNull)
        .findFirst()
        .<SyncResponse>map(
            key -> new SyncResponse.Offer(offer, signing.sign(key, Domain.SNAPSHOT, offer)))
        .orElseGet(SyncResponse.Unavailable::new);
  }

  private byte[] flipBit(byte[] bytes) {
    byte[] flipped = Arrays.copyOf(bytes, Math.max(1, bytes.length));
    flipped[random.nextInt(flipped.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    return flipped;
  }
}
