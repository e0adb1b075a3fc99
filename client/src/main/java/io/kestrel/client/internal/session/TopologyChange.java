package io.kestrel.client.internal.session;

import io.kestrel.client.state.TrustedState;
import io.kestrel.protocol.api.CallRange;
import io.kestrel.protocol.api.ProvenEntries;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.TopologyEntry;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.merkle.ParentHashCache;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.Receipt;
import java.util.ArrayList;
import java.util.List;

/** An entry that changes the set of clusters, with the receipt that proves it. */
record TopologyChange(TopologyEntry entry, Receipt receipt) {
  /**
   * Verifies the ranges of {@code entries} under {@code checkpoint}, and returns the consecutive
   * changes after {@code networkEpoch}. Entries from before a recovery changed another network.
   */
  static List<TopologyChange> listChanges(
      Genesis genesis, Certified<Checkpoint> checkpoint, ProvenEntries entries, int networkEpoch) {
    List<TopologyChange> changes = new ArrayList<>();
    for (CallRange callRange : entries.getRangesList()) {
      Receipt receipt =
          CheckpointVerifier.verifyRange(checkpoint, callRange, new ParentHashCache());
      for (byte[] bytes : receipt.range().entries()) {
        if (Entry.fromBytes(bytes) instanceof TopologyEntry entry
            && entry.topology().networkEpoch() == networkEpoch + changes.size() + 1
            && genesis.isOwnPosition(receipt.range().firstPosition())) {
          changes.add(new TopologyChange(entry, receipt));
        }
      }
    }
    return changes;
  }

  /** Applies this verified change, unless {@code trustedState} already has it. */
  void applyChange(TrustedState trustedState, SessionEnvironment environment) {
    if (entry.topology().networkEpoch() == trustedState.getState().networkEpoch() + 1) {
      trustedState.applyTopologyChange(entry, receipt);
      environment.diagnostics().recordEvent("topology_verified", "%s", entry.topology());
    }
  }
}
