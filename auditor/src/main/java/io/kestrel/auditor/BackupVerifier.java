package io.kestrel.auditor;

import io.kestrel.command.CommandFailure;
import io.kestrel.command.OutputOptions;
import io.kestrel.core.sync.snapshot.Snapshot;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.storage.Backup;
import io.kestrel.storage.DataOwnership;
import io.kestrel.storage.FileStorage;
import io.kestrel.support.InputException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** Checks that a backup restores a correct replica. */
public final class BackupVerifier {
  private BackupVerifier() {}

  /** {@code requiresAllProofs} is false for a restore, since a replica fetches missing proofs. */
  public static Backup openVerified(
      Path directory,
      Genesis genesis,
      boolean requiresAllProofs,
      AuditOptions audit,
      OutputOptions output)
      throws IOException {
    if (!FileStorage.isDataDirectory(directory)) {
      throw new InputException(
          directory + " holds no ledger, expected a directory from 'kestrel backup create'");
    }
    new DataOwnership(directory).requireNetwork(genesis.getNetworkId());
    Backup backup = Backup.open(directory);
    verifyProofs(backup, genesis.getNetworkId(), requiresAllProofs);
    Snapshot snapshot = backup.getSnapshot();
    try {
      AuditReport report =
          audit.auditLedger(
              new DirectorySource(genesis, directory),
              output,
              ledger -> compareState(ledger, snapshot));
      if (!report.ledgerRoot().equals(snapshot.frontier().getRoot())) {
        throw new CommandFailure(
            "the entries have root=%s, expected the snapshot's root=%s; use another backup"
                .formatted(report.ledgerRoot(), snapshot.frontier().getRoot()));
      }
    } catch (AuditFailure failure) {
      throw new CommandFailure(
          failure.getMessage()
              + "\nCheck that the genesis is this network's, or use another backup.",
          failure);
    }
    return backup;
  }

  private static void compareState(Ledger replayed, Snapshot snapshot) {
    if (!Arrays.equals(replayed.captureSnapshot().toBytes(), snapshot.ledgerState().toBytes())) {
      throw new CommandFailure(
          "the state after the backup's %d entries differs from its snapshot of size=%d; check that the genesis is this network's, or use another backup"
              .formatted(replayed.getSize(), snapshot.ledgerState().getSize()));
    }
    List<Hash> expectedHashes =
        replayed.getTopology().clusterIds().stream()
            .sorted()
            .map(clusterId -> replayed.getConfiguration(clusterId).computeHash())
            .toList();
    List<Hash> actualHashes =
        snapshot.point().chains().stream()
            .map(chain -> chain.nextConfiguration().computeHash())
            .toList();
    if (snapshot.sequence() != Snapshot.BACKUP_SEQUENCE && !actualHashes.equals(expectedHashes)) {
      throw new CommandFailure(
          "the snapshot's chains have configurationHashes=%s, expected the ledger's %s; use another backup"
              .formatted(actualHashes, expectedHashes));
    }
  }

  private static void verifyProofs(Backup backup, Hash networkId, boolean requiresAllProofs) {
    List<String> gaps;
    try {
      gaps = backup.verifyProofs(networkId);
    } catch (DecodeException | VerificationException exception) {
      throw new CommandFailure(exception.getMessage() + "; use another backup", exception);
    }
    if (requiresAllProofs && !gaps.isEmpty()) {
      throw new CommandFailure(
          "the backup lacks %s, which a restored replica must fetch from its peers; create a new backup"
              .formatted(gaps.getFirst()));
    }
  }
}
