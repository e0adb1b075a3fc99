package io.kestrel.storage;

import io.kestrel.core.chain.LogRecord;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.Ledger;
import io.kestrel.ledger.MemberState;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.file.InvalidFileException;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.storage.disk.BadSectorDirectory;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.FileSystemDirectory;
import io.kestrel.storage.log.LogRecovery;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks whose data a data directory or a backup holds, by its {@link DataLabel}, and by its
 * content for what the label does not say. A mismatch is a {@link FileSystemException}, before any
 * write.
 */
public final class DataOwnership {
  private final FileSystemDirectory root;
  private final DataLabel label;

  /** Reads the label of {@code directory}, which need not exist. */
  public DataOwnership(Path directory) {
    root = new FileSystemDirectory(directory);
    label = DataLabel.read(new BadSectorDirectory(root));
  }

  /** Labels the new directory of a first voter. */
  public static void labelFirstVoter(Path directory, PublicKey identityKey) {
    new DataLabel(null, null, identityKey).writeTo(new FileSystemDirectory(directory));
  }

  /** Checks the network, without writing. */
  public void requireNetwork(Hash networkId) throws FileSystemException {
    Set<Hash> storedIds = new LinkedHashSet<>();
    if (label.networkId() != null) {
      storedIds.add(label.networkId());
    } else {
      Backup newest = Backup.find(root.path());
      Hash snapshotNetworkId = newest == null ? null : newest.findNetworkId();
      if (snapshotNetworkId != null) {
        storedIds.add(snapshotNetworkId);
      }
      scanLog((header, _) -> storedIds.add(header.networkId()));
    }
    for (Hash storedId : storedIds) {
      requireEqual("networkId", storedId, networkId, "use the genesis of that network");
    }
  }

  /** Checks that the directory is this replica's, or nobody's yet, and then labels it so. */
  public void assignToReplica(Genesis genesis, int clusterId, PublicKey identityKey)
      throws IOException {
    requireNetwork(genesis.getNetworkId());
    requireReplica(label.clusterId(), label.identityKey(), clusterId, identityKey);
    DataLabel claimed = new DataLabel(genesis.getNetworkId(), clusterId, identityKey);
    if (label.equals(claimed)) {
      return;
    }
    if (label.identityKey() != null) {
      requireFirstVoter(genesis, clusterId, identityKey);
      if (genesis.findRecovery() != null
          && clusterId < genesis.getClusters().size()
          && FileStorage.awaitsFirstSnapshot(root.path())) {
        throw createMismatch("lacks the recovered ledger; run 'kestrel recover install' first");
      }
    }
    requireOwnVotes(clusterId);
    requireOwnEpochKeys(genesis, clusterId, identityKey);
    FileSystemDirectory.create(root.path());
    try (var _ = FileStorage.lockDirectory(root.path())) {
      claimed.writeTo(root);
    }
  }

  boolean hasLoggedBatch() {
    AtomicBoolean hasBatch = new AtomicBoolean();
    scanLog((_, _) -> hasBatch.set(true));
    return hasBatch.get();
  }

  /** Keeps a wrong genesis at the first start from claiming the only copy of the first keys. */
  private void requireFirstVoter(Genesis genesis, int clusterId, PublicKey identityKey)
      throws FileSystemException {
    List<Configuration> configurations = genesis.getConfigurations();
    if (clusterId < configurations.size()
        && configurations.get(clusterId).findVoter(identityKey) == null) {
      throw createMismatch(
          "belongs to a first voter with identityKey=%s, expected a genesis that lists it in clusterId=%d; check genesis_file and region"
              .formatted(identityKey, clusterId));
    }
  }

  private void requireOwnVotes(int clusterId) throws FileSystemException {
    Set<Integer> votedClusterIds = new TreeSet<>();
    scanLog(
        (header, isProposal) -> {
          if (isProposal) {
            votedClusterIds.add(header.clusterId());
          }
        });
    for (int votedClusterId : votedClusterIds) {
      requireCluster(votedClusterId, clusterId);
    }
  }

  private void requireOwnEpochKeys(Genesis genesis, int clusterId, PublicKey identityKey)
      throws FileSystemException {
    Directory keyDirectory = findSubdirectory(DirectoryStorage.EPOCH_KEYS_DIRECTORY);
    if (keyDirectory == null) {
      return;
    }
    Set<PublicKey> heldKeys = FileEpochKeyStore.scanPublicKeys(keyDirectory, Ed25519.INSTANCE);
    Backup newest = Backup.find(root.path());
    List<ClusterState> clusters =
        newest != null
            ? newest.getSnapshot().ledgerState().getClusters()
            : new Ledger(genesis, Ed25519.INSTANCE, (_, _, _) -> {}).getClusters();
    for (ClusterState cluster : clusters) {
      Configuration configuration = cluster.findConfiguration();
      for (MemberState member : cluster.getMembers()) {
        if (!Collections.disjoint(heldKeys, member.getEpochKeys())
            || (configuration != null
                && heldKeys.contains(configuration.findSigningKey(member.getIdentityKey())))) {
          requireReplica(cluster.getClusterId(), member.getIdentityKey(), clusterId, identityKey);
        }
      }
    }
  }

  private void requireReplica(
      @Nullable Integer storedClusterId,
      @Nullable PublicKey storedKey,
      int clusterId,
      PublicKey identityKey)
      throws FileSystemException {
    requireEqual(
        "identityKey",
        storedKey,
        identityKey,
        "check identity_key_file and data_directory, or use 'kestrel backup' to copy another"
            + " replica's ledger");
    requireCluster(storedClusterId, clusterId);
  }

  private void requireCluster(@Nullable Integer storedClusterId, int clusterId)
      throws FileSystemException {
    requireEqual("clusterId", storedClusterId, clusterId, "check region and cluster_id");
  }

  private void requireEqual(String name, @Nullable Object stored, Object expected, String action)
      throws FileSystemException {
    if (stored != null && !stored.equals(expected)) {
      throw createMismatch(
          "holds the data of %s=%s, expected %s=%s; %s"
              .formatted(name, stored, name, expected, action));
    }
  }

  private FileSystemException createMismatch(String reason) {
    return new InvalidFileException(root.path(), reason);
  }

  /** Visits the header of each logged batch, and whether the replica stored it to vote for it. */
  private void scanLog(BiConsumer<BatchHeader, Boolean> visitor) {
    Directory logDirectory = findSubdirectory(DirectoryStorage.LOG_DIRECTORY);
    if (logDirectory != null) {
      LogRecovery.scanRecords(
          logDirectory,
          (_, bytes) -> {
            switch (ByteReader.decode(bytes, LogRecord::decode)) {
              case LogRecord.ReceivedBatch received ->
                  visitor.accept(received.batch().getHeader(), false);
              case LogRecord.ProposedBatch proposed ->
                  visitor.accept(proposed.batch().getHeader(), true);
              default -> {}
            }
          });
    }
  }

  private @Nullable Directory findSubdirectory(String name) {
    Path path = root.path().resolve(name);
    return Files.isDirectory(path) ? new BadSectorDirectory(new FileSystemDirectory(path)) : null;
  }
}
