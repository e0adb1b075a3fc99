package io.kestrel.core.execution.sync;

import io.kestrel.core.archive.ArchiveContext;
import io.kestrel.core.archive.ArchiveSync;
import io.kestrel.core.execution.CutExecutor;
import io.kestrel.core.execution.ExecutionListener;
import io.kestrel.core.execution.snapshot.CatchUp;
import io.kestrel.core.execution.snapshot.DownloadNotices;
import io.kestrel.core.execution.snapshot.SnapshotArchive;
import io.kestrel.core.execution.snapshot.SnapshotFetcher;
import io.kestrel.core.execution.snapshot.SnapshotLocator;
import io.kestrel.core.execution.snapshot.SnapshotRestorer;
import io.kestrel.core.execution.snapshot.SnapshotSchedule;
import io.kestrel.core.execution.snapshot.SnapshotWriter;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.ReplicaSettings;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.stage.ChainControl;
import io.kestrel.core.stage.ExecutionPoint;
import io.kestrel.core.stage.HistoryStatus;
import io.kestrel.core.stage.IndexCoverage;
import io.kestrel.core.stage.StagePort;
import io.kestrel.core.store.EpochKeys;
import io.kestrel.core.store.RangeSet;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.core.sync.history.BackfillSources;
import io.kestrel.core.sync.history.ClusterHistoryPoll;
import io.kestrel.core.sync.history.Confirmations;
import io.kestrel.core.sync.history.EntryBackfill;
import io.kestrel.core.sync.history.EntryScrubber;
import io.kestrel.core.sync.history.FilterBackfill;
import io.kestrel.core.sync.history.HistoryHandover;
import io.kestrel.core.sync.history.LossBoundRenewal;
import io.kestrel.core.sync.history.NewHomePoll;
import io.kestrel.core.sync.history.ProofBackfill;
import io.kestrel.core.sync.history.ProofScrubber;
import io.kestrel.core.sync.history.RemainingClusters;
import io.kestrel.core.sync.history.RunBackfill;
import io.kestrel.core.sync.history.SegmentEndCheck;
import io.kestrel.core.sync.history.StoredHistory;
import io.kestrel.core.sync.history.StoredSizePoll;
import io.kestrel.core.sync.index.HistoryIndexer;
import io.kestrel.core.sync.index.IdResolver;
import io.kestrel.core.sync.index.RunCertifier;
import io.kestrel.core.sync.index.RunMaintenance;
import io.kestrel.core.sync.index.RunScrubber;
import io.kestrel.core.sync.message.SnapshotManifest;
import io.kestrel.core.sync.message.SyncFrame;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.core.sync.request.BackfillThrottle;
import io.kestrel.core.sync.request.KnownPeers;
import io.kestrel.core.sync.request.PeerSelector;
import io.kestrel.core.sync.request.ResponseQueue;
import io.kestrel.core.sync.request.SyncClient;
import io.kestrel.core.sync.trust.AdditionCollector;
import io.kestrel.core.sync.trust.ClusterIdMonitor;
import io.kestrel.core.sync.trust.OfferSigner;
import io.kestrel.core.sync.trust.PendingRegionConnector;
import io.kestrel.core.sync.trust.ProofImporter;
import io.kestrel.ledger.Ledger;
import io.kestrel.ledger.LedgerSnapshot;
import io.kestrel.ledger.MemberRole;
import io.kestrel.ledger.MemberState;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.command.AcceptorChange;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica's state transferable and its history whole: the owner of {@link Topic#SYNC} and
 * {@link Topic#BULK_SYNC}. Used on the execution stage.
 *
 * <ol>
 *   <li>It takes snapshots, serves them, and prunes the log behind them.
 *   <li>When the log cannot bring this replica up to date, it installs a certified snapshot.
 *   <li>It backfills and indexes what the snapshot skipped, while the replica follows the chains.
 *   <li>It scrubs the stored entries, and backfills those that are damaged.
 *   <li>After this replica has left, it waits until its successors store the history.
 * </ol>
 */
public final class StateSync implements ExecutionListener {
  private static final long TICK_NANOS = 2 * Scheduler.TICK_NANOS;
  private static final long MAX_CURRENT_CUT_AGE_MILLIS = TimeUnit.MINUTES.toMillis(1);

  private final Genesis genesis;
  private final PublicKey identityKey;
  private final Ledger ledger;

  private final CutExecutor executor;
  private final Scheduler scheduler;
  private final List<Runnable> tickListeners = new ArrayList<>();
  private final Diagnostics diagnostics;
  private final SyncClient client;
  private final SyncServer server;
  private final SnapshotSchedule schedule;
  private final SnapshotArchive archive;
  private final SnapshotWriter writer;
  private final SnapshotRestorer restorer;
  private final SnapshotLocator locator;
  private final AdditionCollector additionCollector;
  private final CatchUp catchUp;
  private final BackfillThrottle throttle;
  private final KnownPeers directory;
  private final EntryBackfill entryBackfill;
  private final ProofBackfill proofBackfill;
  private final FilterBackfill filterBackfill;
  private final RunBackfill runBackfill;
  private final HistoryIndexer indexer;
  private final IdResolver idResolver;
  private final RunMaintenance runMaintenance;
  private final RunCertifier runCertifier;
  private final ArchiveSync archiveSync;
  private final EntryScrubber scrubber;
  private final ProofScrubber proofScrubber;
  private final RunScrubber runScrubber;
  private final SegmentEndCheck segmentEndCheck;
  private final StoredHistory storedHistory;
  private final HistoryHandover handover;
  private final LossBoundRenewal lossBound;
  private final ClusterHistoryPoll clusterHistory;
  private final SnapshotFetcher fetcher;
  private final PendingRegionConnector pendingRegionConnector;
  private final ClusterIdMonitor clusterIdMonitor;

  private Runnable pendingInstallationListener = () -> {};
  private long previousCutLedgerSize;
  private long lastCutMillis;
  private boolean diverged;
  private boolean isHistoryDurable;

  /** The caller adds the new instance to the listeners of {@code executor}. */
  public StateSync(
      Genesis genesis,
      ReplicaSettings settings,
      Environment environment,
      ReplicaStorage storage,
      Ledger ledger,
      CutExecutor executor,
      StagePort<ChainControl> ordering,
      KnownPeers directory) {
    this.directory = directory;
    this.genesis = genesis;
    this.ledger = ledger;

    this.executor = executor;
    scheduler = environment.scheduler();
    diagnostics = environment.diagnostics();
    Workers workers = environment.workers();
    identityKey = directory.getIdentityKey();
    SigningContext signing =
        new SigningContext(environment.signatureScheme(), genesis.getNetworkId());
    long bytesPerSecond = settings.backfillBytesPerSecond();

    indexer = new HistoryIndexer(storage, ledger, settings.clusterId(), workers);
    schedule = new SnapshotSchedule(genesis.getSnapshotInterval(), ledger, settings.clusterId());
    archive = new SnapshotArchive(storage.snapshots(), ordering, scheduler, workers);
    writer =
        new SnapshotWriter(
            storage, ledger, executor, ordering, schedule, archive, indexer, environment);
    restorer =
        new SnapshotRestorer(
            storage,
            ledger,
            executor,
            ordering,
            settings.clusterId(),
            schedule,
            archive,
            writer,
            indexer,
            environment);
    EpochKeys epochKeys = new EpochKeys(identityKey, storage.epochKeys());
    OfferSigner offerSigner =
        new OfferSigner(signing, settings.clusterId(), identityKey, ledger, epochKeys);
    storedHistory =
        new StoredHistory(
            settings.clusterId(),
            storage,
            ledger,
            () -> isCompleteVoter(ledger.findMember(settings.clusterId(), identityKey)),
            new ReadBacks(),
            workers);
    client = new SyncClient(environment);
    idResolver = new IdResolver(indexer, ledger, directory, client, environment);
    runMaintenance =
        new RunMaintenance(
            storage.idIndex(),
            ledger,
            archive::getNewestLedgerSize,
            directory.getIdentityKey(),
            environment);
    runCertifier = new RunCertifier(storage.idIndex(), offerSigner, client, scheduler);
    ProofImporter importer = new ProofImporter(signing, storage.proofs(), environment.workers());
    additionCollector =
        new AdditionCollector(settings.clusterId(), ledger, directory, importer, client);
    archiveSync =
        new ArchiveSync(
            new ArchiveContext(offerSigner, storage, directory, client, environment),
            indexer,
            new LocalHistory());
    server =
        new SyncServer(
            storage,
            archive,
            offerSigner,
            runCertifier,
            additionCollector,
            storedHistory,
            archiveSync,
            indexer::getCoverage,
            directory,
            bytesPerSecond,
            environment);

    pendingRegionConnector = new PendingRegionConnector(ledger, directory, client);
    clusterIdMonitor =
        new ClusterIdMonitor(settings.clusterId(), directory.getIdentityKey(), ledger, diagnostics);
    clusterHistory =
        new ClusterHistoryPoll(
            settings.clusterId(),
            identityKey,
            ledger,
            storedHistory,
            new Confirmations(client, scheduler));
    // One for each kind of data: a peer may lack one kind, and their rates are not comparable.
    Supplier<PeerSelector> selectorFactory =
        () -> new PeerSelector(scheduler, environment.random(), client);
    fetcher = new SnapshotFetcher(archive, client, selectorFactory.get(), directory);
    catchUp =
        new CatchUp(
            restorer,
            schedule,
            selectorFactory.get(),
            directory,
            new DownloadNotices(directory, client),
            () -> ledger.findMember(settings.clusterId(), identityKey) != null,
            ledger);
    locator =
        new SnapshotLocator(
            settings,
            ledger,
            schedule,
            directory,
            importer,
            client,
            environment.network(),
            certified -> reportPendingInstallation(() -> catchUp.onCertified(certified)));
    handover =
        new HistoryHandover(
            settings.clusterId(),
            identityKey,
            ledger,
            storage.proofs(),
            () -> new Confirmations(client, scheduler),
            archiveSync::holdsExpiredData,
            archiveSync::awaitsOtherRegions,
            this::getOwnExecutedHeight,
            locator::getNewestConfiguration,
            new RemainingClusters(
                ledger, locator::listTrustedClusterIds, locator::getNewestConfiguration, client));
    lossBound = new LossBoundRenewal(ledger, this::createSizePoll);
    throttle = new BackfillThrottle(bytesPerSecond);
    BackfillSources sources =
        new BackfillSources(
            throttle,
            directory,
            ledger,
            executor::getLastProgressNanos,
            scheduler,
            this::continueBackfill);
    entryBackfill =
        new EntryBackfill(
            storage.entries(), indexer, sources, selectorFactory, environment.diagnostics());
    scrubber =
        new EntryScrubber(storage.entries(), entryBackfill.getMissingPositions(), environment);
    proofBackfill =
        new ProofBackfill(
            ledger, importer, sources, selectorFactory.get(), workers, environment.diagnostics());
    segmentEndCheck = new SegmentEndCheck(storage.entries(), entryBackfill, environment.workers());
    filterBackfill =
        new FilterBackfill(
            storage.idIndex(), ledger, indexer, sources, selectorFactory.get(), environment);
    runBackfill =
        new RunBackfill(storage, ledger, indexer, sources, selectorFactory.get(), environment);
    proofScrubber = new ProofScrubber(ledger, storage.proofs(), environment);
    runScrubber = new RunScrubber(storage.idIndex(), ledger, environment);
  }

  /** Restores the ledger and the executor from the data directory, before the log is replayed. */
  public void restoreNewestSnapshot() {
    restorer.restoreAtStart(
        ExecutionPoint.createInitial(genesis.getNetworkId(), genesis.getConfigurations()));
  }

  /** Starts after the replay of the log, once the network has started. */
  public void start() {
    LedgerSnapshot backupState = restorer.readBackupState();
    if (backupState != null) {
      locator.startFromBackup(backupState);
    }
    locator.loadStoredProofs();
    additionCollector.loadStoredProofs();
    entryBackfill.compareReplayedEntries();
    scrubber.start();
    proofScrubber.start();
    runScrubber.start();
    segmentEndCheck.start();
    runCertifier.start();
    scheduler.schedule(0, this::runTick);
    scheduler.schedulePeriodically(
        TICK_NANOS,
        () -> {
          runTick();
          tickListeners.forEach(Runnable::run);
        });
  }

  /** Runs {@code listener} after each tick, which can change the status and the coverage. */
  public void addTickListener(Runnable listener) {
    tickListeners.add(listener);
  }

  /** Reports each durable snapshot, whether taken, restored or installed, with its point. */
  public void addSnapshotListener(BiConsumer<SnapshotManifest, ExecutionPoint> listener) {
    archive.addListener(listener);
  }

  /** Reports each message that makes an installation pending in the history status. */
  public void setPendingInstallationListener(Runnable listener) {
    pendingInstallationListener = listener;
  }

  public SnapshotFetcher getSnapshotFetcher() {
    return fetcher;
  }

  /** Stops making claims about its own state. Peers verify all else that this replica serves. */
  public void serveOnlyVerifiableData() {
    diverged = true;
    server.serveOnlyVerifiableData();
  }

  /** Returns the index for duplicate checks, which may answer with an unknown position. */
  public TransferIdIndex getIdIndex() {
    return idResolver;
  }

  /** Returns the certification of ID runs or history that this replica should submit, or null. */
  public @Nullable Operation findRunCertification() {
    if (diverged) {
      return null;
    }
    Operation runCertification = runCertifier.findOperation();
    return runCertification != null ? runCertification : archiveSync.findOperation();
  }

  public IndexCoverage getIndexCoverage() {
    return indexer.getCoverage();
  }

  /** Returns whether this replica has left, and its successors have confirmed its history. */
  public boolean isHandoverComplete() {
    return handover.isComplete();
  }

  /**
   * Returns the names of the removed members whose read-backs have not ended. Returns null unless
   * this replica is a voter that lacks no entry and no proof, and has flushed all that a removed
   * voter or a retired region had to keep; it may then start that flush.
   */
  public @Nullable List<String> confirmStoredHistory() {
    return storedHistory.confirmDepartures() ? storedHistory.listAwaitedMembers() : null;
  }

  /**
   * Returns whether f + 1 voters of this replica's active cluster have just confirmed that flush,
   * and the read-backs for {@code memberName} have ended here. Otherwise it asks them.
   */
  public boolean confirmClusterHistory(String memberName) {
    return clusterHistory.confirmHistory(memberName);
  }

  /**
   * Returns a check of whether the resulting acceptors store the current ledger. The caller repeats
   * it.
   */
  public BooleanSupplier startHistoryPoll(AcceptorChange change) {
    StoredSizePoll poll = createSizePoll(ledger.getSize());
    return () -> change.isHistoryConfirmed(poll::pollCluster);
  }

  /** See {@link LossBoundRenewal}. */
  public boolean confirmLossBound() {
    return lossBound.confirmRenewal();
  }

  /** See {@link NewHomePoll#pollVoters}. */
  public void pollNewHome(int clusterId, Consumer<Boolean> onResult) {
    NewHomePoll.pollVoters(
        ledger.getConfiguration(clusterId), identityKey, indexer.getCoverage(), client, onResult);
  }

  /** Returns what membership and the leader need to know of the history. */
  public HistoryStatus getHistoryStatus() {
    long unindexedEntryCount = indexer.countUnindexedEntries();
    return new HistoryStatus(
        entryBackfill.getMissingPositions().countPositions(),
        unindexedEntryCount,
        indexer.areAllBanksComplete(),
        holdsWholeHistory() && unindexedEntryCount == 0,
        isHistoryDurable,
        isHandoverComplete(),
        catchUp.isInstallationPending(),
        findRunCertification());
  }

  public SyncStatus getStatus() {
    HistoryStatus history = getHistoryStatus();
    return new SyncStatus(
        schedule.getSequence(),
        catchUp.isFetchingSnapshot(),
        history.missingEntryCount(),
        history.unindexedEntryCount(),
        history.knowsAllIds(),
        entryBackfill.getFetchedBytes(),
        history.historyComplete(),
        archiveSync.countUnverifiedDiskEntries(),
        archiveSync.getStatus());
  }

  /** Handles a message of either sync topic. {@code sender} need not be a known peer. */
  public void onMessage(PublicKey sender, Topic topic, byte[] message) {
    SyncFrame.Header header = SyncFrame.Header.decode(new ByteReader(message));

    if (header.type().isRequest()) {
      SyncRequest request = (SyncRequest) SyncFrame.fromBytes(message).message();
      if (request instanceof SyncRequest.GetOffer(long afterSequence)) {
        reportPendingInstallation(() -> catchUp.onOfferRequested(sender, afterSequence));
      }
      server.onRequest(new ResponseQueue.Recipient(sender, topic, header.requestId()), request);
    } else {
      client.onResponse(sender, header.requestId(), message);
    }
  }

  public void onPeerConnected(PublicKey peer) {
    locator.onPeerConnected(peer);
  }

  public void onPeerDisconnected(PublicKey peer) {
    locator.onPeerDisconnected(peer);
  }

  /** Replicas upgrade from different snapshots, so returns count once the term history starts. */
  @Override
  public void onBatchExecuted(BatchHeader header, Payload payload, long firstPosition) {
    BatchHeader parent = executor.getExecutedHeader(header.clusterId());
    boolean isAcceptor =
        ledger.getTopology(header.merge().networkEpoch()).isAcceptor(header.clusterId());
    if (executor.hasTermHistory() && (!isAcceptor || !header.imports().equals(parent.imports()))) {
      schedule.recordAdvance(header.clusterId());
    }
  }

  @Override
  public void onCutExecuted(BatchHeader cut, boolean endsNetworkEpoch) {
    catchUp.onProgress();
    handover.recordRole();
    archiveSync.onCutExecuted();
    lastCutMillis = cut.timestampMillis();
    if (ledger.getSize() != previousCutLedgerSize) {
      previousCutLedgerSize = ledger.getSize();
      throttle.recordCutDelay(scheduler.getWallClockMillis() - cut.timestampMillis());
    }

    writer.onCutExecuted(cut, endsNetworkEpoch);
  }

  @Override
  public void onRestored() {
    isHistoryDurable = false;
    catchUp.onProgress();
    handover.onRestored();
    archiveSync.onRestored();
    throttle.restart();
    entryBackfill.onRestored(/* isRegionWide= */ indexer.hasCoveredGaps());
    proofBackfill.onRestored();
  }

  /** Runs {@code update}, and reports if that makes an installation pending. */
  private void reportPendingInstallation(Runnable update) {
    boolean wasPending = catchUp.isInstallationPending();
    update.run();
    if (!wasPending && catchUp.isInstallationPending()) {
      pendingInstallationListener.run();
    }
  }

  private void runTick() {
    archive.pruneExpired();
    long pacingDelayMillis =
        TimeUnit.NANOSECONDS.toMillis(directory.getSnapshot().pacingDelayNanos());
    if (throttle.onTick(scheduler.getMonotonicNanos(), pacingDelayMillis)
        && !entryBackfill.isComplete()) {
      diagnostics.recordEvent(
          "backfill_throttled", "bytesPerSecond=%d", (long) throttle.getBytesPerSecond());
    }
    if (executor.isPaused()) {
      // Installing a snapshot would wait for the same disk.
      catchUp.onProgress();
    }
    catchUp.onTick(locator);
    pendingRegionConnector.onTick();
    clusterIdMonitor.onTick();
    additionCollector.onTick();
    archiveSync.onTick();
    isHistoryDurable =
        storedHistory.confirmLocalSize(0) instanceof SyncResponse.Stored
            && !archiveSync.mayHoldLastCopy();
    storedHistory.onTick();
    runMaintenance.startNextStep();
    handover.requestConfirmations();
    continueBackfill();
  }

  private StoredSizePoll createSizePoll(long ledgerSize) {
    return new StoredSizePoll(ledgerSize, identityKey, ledger, storedHistory, client, scheduler);
  }

  private boolean isCompleteVoter(@Nullable MemberState member) {
    return member != null
        && member.getRole() == MemberRole.VOTER
        && !diverged
        && holdsWholeHistory()
        // Without their entries, nobody can build the runs again.
        && (archiveSync.getStatus().retentionFloor() == 0 || indexer.countUnindexedEntries() == 0);
  }

  private long getOwnExecutedHeight() {
    return executor.getExecutedHeight(directory.getOwnClusterId());
  }

  private boolean holdsWholeHistory() {
    return entryBackfill.isComplete()
        && archiveSync.isComplete()
        && segmentEndCheck.hasEnded()
        && proofScrubber.hasEndedStartCheck()
        && proofBackfill.isComplete();
  }

  private void continueBackfill() {
    RangeSet urgentPositions = filterBackfill.requestFilters();
    proofBackfill.requestProofs();
    entryBackfill.requestEntries(urgentPositions);
    RangeSet fetchedRunPositions = runBackfill.requestPartitions();
    indexer.recordMissing(entryBackfill.getMissingPositions());
    indexer.indexStoredEntries(
        entryBackfill.getMissingPositions(), fetchedRunPositions, runMaintenance::isOverdue);
  }

  private final class ReadBacks implements StoredHistory.ReadBacks {
    @Override
    public boolean isArchiveIntact() {
      return archiveSync.isArchiveIntact();
    }

    @Override
    public boolean isRecordedPrefixUnavailable(long ledgerSize) {
      return archiveSync.isRecordedPrefixUnavailable(ledgerSize);
    }

    @Override
    public boolean isReadBackComplete(PublicKey requester, long ledgerSize) {
      return archiveSync.isReadBackComplete(requester, ledgerSize);
    }

    @Override
    public boolean awaitsDiskReadBack(PublicKey requester) {
      return archiveSync.awaitsDiskReadBack(requester);
    }

    @Override
    public boolean releasesUnlisted(PublicKey requester, long executedHeight) {
      return executedHeight < getOwnExecutedHeight() && archiveSync.releasesUnlisted(requester);
    }

    @Override
    public List<String> listAwaitedMembers() {
      return archiveSync.listAwaitedMembers();
    }
  }

  private final class LocalHistory implements ArchiveSync.LocalHistory {
    @Override
    public boolean isComplete() {
      return !diverged && holdsWholeHistory() && indexer.countUnindexedEntries() == 0;
    }

    @Override
    public boolean confirmSize(long size) {
      return storedHistory.confirmLocalSize(size) instanceof SyncResponse.Stored;
    }

    @Override
    public boolean isCurrent() {
      return scheduler.getWallClockMillis() - lastCutMillis < MAX_CURRENT_CUT_AGE_MILLIS;
    }

    @Override
    public long getSnapshotSize() {
      return archive.getNewestLedgerSize();
    }

    @Override
    public long countMissingEntries() {
      return entryBackfill.getMissingPositions().countPositions();
    }

    @Override
    public void onFloorChanged() {
      entryBackfill.reloadMissingRanges();
    }
  }
}
