package io.kestrel.core.replica;

import io.kestrel.consensus.StoredVotes;
import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.LogRecord;
import io.kestrel.core.chain.ReplicaLog;
import io.kestrel.core.execution.snapshot.Snapshot;
import io.kestrel.core.merge.CutMerge;
import io.kestrel.core.stage.ExecutionPoint;
import io.kestrel.core.stage.HistoryStatus;
import io.kestrel.core.stage.IndexCoverage;
import io.kestrel.core.stage.StageLinks;
import io.kestrel.core.store.ConfigurationProofStore;
import io.kestrel.core.store.WriteAheadLog;
import io.kestrel.ledger.EntrySink;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.batch.Vote;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.SignatureScheme;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Executes the committed cuts of a stopped replica's log, as its next start would. It writes
 * nothing.
 */
public final class OfflineExecution {
  /** No cluster has this ID, so no chain is the own one. */
  private static final int NO_CLUSTER_ID = -1;

  private final ReplicaLog log;
  private final ChainStore chains;
  private final CutPipeline pipeline;

  /**
   * Executes the cuts that the log proves committed, and passes their entries to {@code entries}.
   *
   * @param snapshot null to start at the genesis
   * @param logScanner visits the log's intact records, oldest first
   */
  public OfflineExecution(
      Genesis genesis,
      SignatureScheme scheme,
      @Nullable Snapshot snapshot,
      Consumer<WriteAheadLog.RecordVisitor> logScanner,
      ConfigurationProofStore proofs,
      EntrySink entries) {
    StoppedRuntime runtime = new StoppedRuntime();
    Ledger ledger = new Ledger(genesis, scheme, entries);
    pipeline =
        new CutPipeline(
            genesis,
            NO_CLUSTER_ID,
            CutMerge::new,
            new ReadOnlyLog(logScanner, new HashMap<>()),
            ledger,
            proofs,
            new StageLinks(),
            runtime,
            runtime,
            runtime);
    log = pipeline.log;
    chains = pipeline.chains;
    var _ =
        pipeline.connectResults(
            () -> IndexCoverage.createUniform(NO_CLUSTER_ID, /* isComplete= */ false),
            () -> HistoryStatus.UNKNOWN,
            _ -> {});
    if (snapshot == null) {
      pipeline.executor.restore(
          ExecutionPoint.createInitial(genesis.getNetworkId(), genesis.getConfigurations()));
    } else {
      ledger.restore(snapshot.ledgerState());
      pipeline.executor.restore(snapshot.point());
    }
    pipeline.replayLog();
  }

  /** Returns the subject of the last commit vote in a log, or null. */
  public static @Nullable Vote findLockedVote(Consumer<WriteAheadLog.RecordVisitor> logScanner) {
    byte[][] newestState = {new byte[0]};
    logScanner.accept(
        (_, bytes) -> {
          if (ByteReader.decode(bytes, LogRecord::decode)
              instanceof LogRecord.VoteState(byte[] state)) {
            newestState[0] = state;
          }
        });
    return StoredVotes.findLockedVote(newestState[0]);
  }

  /**
   * Continues with the proposal of {@code vote}, if that extends its chain and {@code isDecided}
   * accepts its voters. A certificate is synced only with the next vote, so a crash can lose it
   * everywhere.
   */
  public void executeProposal(Vote vote, Predicate<Configuration> isDecided) {
    Batch proposal = log.findProposal(vote.headerHash());
    Chain chain = chains.findChain(vote.clusterId());
    if (proposal != null
        && chain != null
        && chain.isExtendedBy(proposal.getHeader())
        && isDecided.test(chain.getConfiguration())) {
      chains.append(CertifiedBatch.create(null, proposal));
      pipeline.executeAll();
    }
  }

  /** Returns whether the log has a certified batch that a gap separates from its chain. */
  public boolean hasUnreachableBatch() {
    boolean[] isFound = {false};
    log.replay(
        (batch, _) -> {
          Chain chain = chains.findChain(batch.getHeader().clusterId());
          isFound[0] |= chain != null && batch.getHeader().height() > chain.getHeight() + 1;
        },
        _ -> {},
        new StoppedRuntime());
    return isFound[0];
  }

  /** Continues up to the newest accepted cut, which may never have committed. */
  public void executeAcceptedCuts() {
    for (Chain chain : chains.getChains()) {
      pipeline
          .dispatcher
          .getProtocol()
          .recordCommitted(chain.getTip().header().merge().acceptedCut());
    }
    pipeline.executeAll();
  }

  public CutId getExecutedCut() {
    return pipeline.executor.getExecutedCut();
  }

  /** Returns the newest cut that a chain has accepted, even if the log lacks its batches. */
  public CutId findAcceptedCut() {
    return chains.getChains().stream()
        .map(chain -> chain.getTip().header().merge().acceptedCut())
        .reduce(CutId.GENESIS, CutId::selectLater);
  }

  /** Keeps the records in memory, since execution reads batches again. It discards appends. */
  private record ReadOnlyLog(
      Consumer<WriteAheadLog.RecordVisitor> scanner, Map<Long, byte[]> recordsByAddress)
      implements WriteAheadLog {
    @Override
    public boolean replay(WriteAheadLog.RecordVisitor visitor) {
      scanner.accept(
          (address, record) -> {
            recordsByAddress.put(address, record);
            visitor.visitRecord(address, record);
          });
      return true;
    }

    @Override
    public byte @Nullable [] read(long address) {
      return recordsByAddress.get(address);
    }

    @Override
    public long append(Encodable record) {
      return Long.MAX_VALUE;
    }

    @Override
    public void sync(Runnable onDurable) {
      onDurable.run();
    }

    @Override
    public void acknowledgeDamage() {}

    @Override
    public void prune(long address) {}
  }

  /** Runs no timer, and records no event. */
  private static final class StoppedRuntime implements Scheduler, Diagnostics {
    @Override
    public long getMonotonicNanos() {
      return 0;
    }

    @Override
    public long getWallClockMillis() {
      return 0;
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
      return () -> {};
    }

    @Override
    public void countEvent(String name) {}

    @Override
    public void recordEvent(String name, String detailFormat, Object... arguments) {}

    @Override
    public void recordRejection(String name, String detailFormat, Object... arguments) {}
  }
}
