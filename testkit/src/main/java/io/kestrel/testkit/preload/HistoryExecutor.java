package io.kestrel.testkit.preload;

import io.kestrel.core.execution.snapshot.Snapshot;
import io.kestrel.core.stage.DayHistory;
import io.kestrel.core.stage.ExecutionPoint;
import io.kestrel.core.stage.TermHistory;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.ledger.CommandError;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.batch.MergeFields;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.transfer.Request;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Executes commands and requests with the real ledger, as if the first cut had ordered them. */
final class HistoryExecutor {
  private final Genesis genesis;
  private final EntryStore entries;
  private final Ledger ledger;
  private final List<Hash> configurationHashes;
  private DayHistory dayHistory = DayHistory.EMPTY;

  HistoryExecutor(Genesis genesis, ReplicaStorage storage) {
    this.genesis = genesis;
    this.entries = storage.entries();
    this.ledger = new Ledger(genesis, Ed25519.INSTANCE, storage.createEntrySink());
    this.configurationHashes =
        genesis.getConfigurations().stream().map(Configuration::computeHash).toList();
    entries.reset(new MerkleFrontier());
    storage.idIndex().reset(0);
  }

  Ledger getLedger() {
    return ledger;
  }

  /** Executes a command, or throws {@link IllegalArgumentException} if it would fail. */
  void executeCommand(EncodedCommand command, long timestampMillis) {
    CommandError error = ledger.findCommandError(command);
    if (error == null) {
      error = ledger.findOperationError(SignedCommand.fromEncodedCommand(command).command());
    }
    if (error != null) {
      throw new IllegalArgumentException(
          "setup command at position=%d fails with %s".formatted(ledger.getSize(), error));
    }
    dayHistory = dayHistory.appendCut(ledger.getSize(), timestampMillis);
    ledger.executeBatch(
        createHeader(getCoordinatorId(), timestampMillis, ChainHeights.EMPTY, MergeFields.INITIAL),
        new Payload(List.of(), List.of(command), List.of(), List.of(), null));
  }

  /** Executes a request, and returns the position of its first transfer. */
  long executeRequest(Request request, long timestampMillis) {
    List<MarkedRequest> requests = List.of(new MarkedRequest(request, new BitSet()));
    dayHistory = dayHistory.appendCut(ledger.getSize(), timestampMillis);
    return ledger.executeBatch(
        createHeader(
            request.getHeader().clusterId(),
            timestampMillis,
            ChainHeights.EMPTY,
            MergeFields.INITIAL),
        new Payload(requests, List.of(), List.of(), List.of(), null));
  }

  /**
   * Returns the first snapshot, with every chain at height 1. No peer can serve that height, so a
   * replica without the snapshot cannot execute the live chains on an empty ledger.
   */
  Snapshot createSnapshot(long timestampMillis) {
    CutId cut = new CutId(0, 0, getCoordinatorId(), 1);
    NavigableMap<Integer, Long> imports = new TreeMap<>();
    genesis.getTopology().clusterIds().forEach(clusterId -> imports.put(clusterId, 1L));
    imports.remove(cut.clusterId());
    List<ExecutionPoint.ChainPoint> chains = new ArrayList<>();
    for (Configuration configuration : genesis.getConfigurations()) {
      boolean isCut = configuration.clusterId() == cut.clusterId();
      BatchHeader header =
          createHeader(
              configuration.clusterId(),
              timestampMillis,
              isCut ? ChainHeights.create(imports) : ChainHeights.EMPTY,
              isCut ? new MergeFields(0, 0, 0, cut, CutId.GENESIS) : MergeFields.INITIAL);
      chains.add(new ExecutionPoint.ChainPoint(header, configuration));
    }
    return new Snapshot(
        1,
        timestampMillis,
        new ExecutionPoint(cut, CutId.GENESIS, chains, TermHistory.EMPTY, dayHistory),
        entries.copyFrontier(),
        ledger.captureSnapshot());
  }

  private int getCoordinatorId() {
    return genesis.getTopology().getCoordinatorId(0);
  }

  private BatchHeader createHeader(
      int clusterId, long timestampMillis, ChainHeights imports, MergeFields merge) {
    return new BatchHeader(
        genesis.getNetworkId(),
        clusterId,
        0,
        configurationHashes.get(clusterId),
        1,
        Hash.ZERO,
        timestampMillis,
        Hash.ZERO,
        null,
        imports,
        merge);
  }
}
