package io.kestrel.storage;

import io.kestrel.core.execution.snapshot.Snapshot;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.receipt.AdditionStatement;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.storage.disk.Directory;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds a snapshot that the disks of f + 1 voters of one epoch hold. One of them is correct, so it
 * is the true state. The voters follow from the genesis by signed proofs, and not from any
 * snapshot.
 */
public final class AgreedSnapshot {
  private AgreedSnapshot() {}

  /** Returns the newest such snapshot in {@code directories}, or null. They are only read. */
  public static @Nullable Snapshot findNewest(Genesis genesis, List<Path> directories) {
    List<Path> disks =
        directories.stream()
            .filter(directory -> !RecoverySource.scanEpochKeys(directory).isEmpty())
            .filter(directory -> RecoverySource.findSnapshots(directory) != null)
            .toList();
    NavigableSet<Long> sequences = new TreeSet<>();
    disks.forEach(disk -> sequences.addAll(openSnapshots(disk).listSequences()));
    sequences.remove(Snapshot.BACKUP_SEQUENCE);
    Collection<Configuration> configurations = proveConfigurations(genesis, disks);
    for (long sequence : sequences.reversed()) {
      Map<ByteBuffer, Set<PublicKey>> keysByContent = new HashMap<>();
      for (Path disk : disks) {
        byte[] bytes = openSnapshots(disk).read(sequence);
        if (bytes != null) {
          Set<PublicKey> keys =
              keysByContent.computeIfAbsent(ByteBuffer.wrap(bytes), _ -> new HashSet<>());
          keys.addAll(RecoverySource.scanEpochKeys(disk));
          if (configurations.stream()
              .anyMatch(configuration -> hasWeakQuorum(configuration, keys))) {
            return Snapshot.fromBytes(bytes);
          }
        }
      }
    }
    return null;
  }

  private static boolean hasWeakQuorum(Configuration configuration, Set<PublicKey> keys) {
    return configuration.voters().stream()
            .filter(voter -> keys.contains(voter.signingKey()))
            .count()
        >= configuration.getWeakQuorumSize();
  }

  /** Returns the newest proved configuration of each cluster. */
  private static Collection<Configuration> proveConfigurations(Genesis genesis, List<Path> disks) {
    SigningContext signing = new SigningContext(Ed25519.INSTANCE, genesis.getNetworkId());
    Map<Integer, Configuration> proved = new TreeMap<>();
    genesis.getConfigurations().forEach(first -> proved.put(first.clusterId(), first));
    for (Path disk : disks) {
      Directory directory =
          RecoverySource.openSubdirectory(disk, DirectoryStorage.PROOFS_DIRECTORY);
      try (var reader =
          new ProofFileReader(directory, /* readsAllProofs= */ false, Long.MAX_VALUE)) {
        BackupProofs proofs = new BackupProofs(reader, signing);
        FileProofStore.readAdditionProofs(directory).stream()
            .sorted(Comparator.comparingInt(addition -> addition.statement().getAddedClusterId()))
            .forEach(addition -> followAddition(proofs, addition, proved));
        proved.replaceAll((_, known) -> proofs.followProofs(known, Long.MAX_VALUE, _ -> {}));
      } catch (DecodeException | VerificationException | UncheckedIOException _) {
        // Another disk may have intact proofs. Without any, the caller audits from the genesis.
      }
    }
    return proved.values();
  }

  private static void followAddition(
      BackupProofs proofs,
      Certified<AdditionStatement> addition,
      Map<Integer, Configuration> proved) {
    AdditionStatement statement = addition.statement();
    Configuration known = proved.get(statement.clusterId());
    if (known != null && !proved.containsKey(statement.getAddedClusterId())) {
      Configuration signer = proofs.followProofs(known, statement.epoch(), _ -> {});
      proved.put(signer.clusterId(), signer);
      if (signer.epoch() == statement.epoch()) {
        addition.verify(proofs.signing(), signer);
        proved.put(statement.getAddedClusterId(), statement.firstConfiguration());
      }
    }
  }

  private static FileSnapshotStore openSnapshots(Path disk) {
    return new FileSnapshotStore(
        RecoverySource.openSubdirectory(disk, DirectoryStorage.SNAPSHOTS_DIRECTORY));
  }
}
