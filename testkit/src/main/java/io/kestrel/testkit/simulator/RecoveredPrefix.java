package io.kestrel.testkit.simulator;

import io.kestrel.core.execution.snapshot.Snapshot;
import io.kestrel.core.stage.ExecutionPoint;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.ledger.Ledger;
import io.kestrel.ledger.LedgerSnapshot;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.Recovery;
import io.kestrel.protocol.genesis.RecoverySignatures;
import io.kestrel.protocol.merkle.MerkleFrontier;
import java.util.List;

/** The ledger of a destroyed simulation, as {@code kestrel recover} gives it to a new network. */
final class RecoveredPrefix {
  private final List<Entry> entries;
  private final Genesis genesis;
  private final byte[] snapshotBytes;

  /** Takes the whole ledger of {@code previous} for the regions of {@code regions}. */
  RecoveredPrefix(Simulation previous, Genesis regions) {
    entries = List.copyOf(previous.getOrderChecker().getEntries());
    MerkleFrontier frontier = new MerkleFrontier();
    entries.stream().map(Entry::toBytes).forEach(bytes -> frontier.append(bytes, 0, bytes.length));
    LedgerSnapshot state = previous.getNewestLedger().captureSnapshot();
    Genesis signed =
        regions.withRecovery(
            new Recovery(
                frontier.getTreeHead(),
                previous.getGenesis(),
                state.computeRecoveryHash(),
                previous.getRegions().stream()
                    .map(region -> new Recovery.Successor(region, regions.findClusterId(region)))
                    .toList(),
                state.getNetworkOperators(),
                List.of(),
                entries.size()));
    for (PrivateKey key : previous.getKeys().getOperatorKeys(Scope.NETWORK)) {
      signed = RecoverySignatures.addSignature(FastSignatureScheme.INSTANCE, signed, key);
    }
    genesis = signed;
    Ledger ledger = new Ledger(genesis, FastSignatureScheme.INSTANCE, (_, _, _) -> {});
    ledger.restore(ByteReader.decode(state.toBytes(), LedgerSnapshot::decode));
    ledger.applyRecovery(genesis);
    ExecutionPoint point =
        ExecutionPoint.createInitial(genesis.getNetworkId(), genesis.getConfigurations());
    snapshotBytes = new Snapshot(1, 0, point, frontier, ledger.captureSnapshot()).toBytes();
  }

  Genesis getGenesis() {
    return genesis;
  }

  List<Entry> getEntries() {
    return entries;
  }

  void installLedger(ReplicaStorage storage) {
    storage.entries().reset(new MerkleFrontier());
    storage.idIndex().reset(0);
    entries.stream()
        .map(Entry::toBytes)
        .forEach(bytes -> storage.entries().append(bytes, 0, bytes.length));
    storage.entries().flush(() -> {});
    storage.snapshots().write(1, snapshotBytes, snapshotBytes.length);
  }
}
