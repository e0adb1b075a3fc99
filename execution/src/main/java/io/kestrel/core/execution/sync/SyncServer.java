package io.kestrel.core.execution.sync;

import io.kestrel.core.archive.ArchiveSync;
import io.kestrel.core.execution.snapshot.SnapshotArchive;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.stage.IndexCoverage;
import io.kestrel.core.store.EntryBlocks;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.core.sync.history.DamagedSegmentSource;
import io.kestrel.core.sync.history.NewHomePoll;
import io.kestrel.core.sync.history.StoredHistory;
import io.kestrel.core.sync.index.RunCertifier;
import io.kestrel.core.sync.message.SnapshotManifest;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.core.sync.request.KnownPeers;
import io.kestrel.core.sync.request.ResponseQueue;
import io.kestrel.core.sync.trust.AdditionCollector;
import io.kestrel.core.sync.trust.OfferSigner;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.command.HistoryStatement;
import io.kestrel.protocol.command.IdRun;
import io.kestrel.protocol.command.IdRunStatement;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.merkle.MerkleProof;
import io.kestrel.protocol.merkle.MissingNodeException;
import io.kestrel.protocol.receipt.AdditionStatement;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers sync requests. Proofs of configurations and additions are public. Snapshots and entries
 * go only to replicas in the {@link KnownPeers}. Used on the execution stage; disk reads run on
 * workers.
 */
final class SyncServer {
  /** Before compression, which leaves about 1 MiB. */
  private static final int MAX_ENTRIES_BYTES = 3 << 19;

  /** A joiner does not know its seed yet. The margin is for the frame's other fields. */
  private static final int MAX_PROOFS_BYTES = Network.MAX_UNKNOWN_PEER_MESSAGE_BYTES - 1024;

  private static final int MAX_PENDING_COUNT = 32;

  /** About 5,000 blocks per second. */
  private static final long BLOCK_BYTES_PER_SECOND = 50_000_000;

  /** Unknown peers have a small queue of their own, so that they cannot crowd out members. */
  private static final int MAX_UNKNOWN_PEER_PENDING_COUNT = 4;

  private static final int UNKNOWN_PEER_BANDWIDTH_DIVISOR = 10;

  private final ReplicaStorage storage;
  private final SnapshotArchive archive;
  private final OfferSigner offerSigner;
  private final RunCertifier runCertifier;
  private final AdditionCollector additions;
  private final StoredHistory storedHistory;
  private final ArchiveSync archiveSync;
  private final Supplier<IndexCoverage> coverage;
  private final KnownPeers directory;
  private final ResponseQueue memberResponses;

  /** Transfers wait for the blocks of ID runs, so those do not queue behind a backfill. */
  private final ResponseQueue blockResponses;

  /** A slow archive delays no response from the disk. */
  private final ResponseQueue archiveResponses;

  private final ResponseQueue unknownPeerResponses;
  private boolean makesClaims = true;

  SyncServer(
      ReplicaStorage storage,
      SnapshotArchive archive,
      OfferSigner offerSigner,
      RunCertifier runCertifier,
      AdditionCollector additions,
      StoredHistory storedHistory,
      ArchiveSync archiveSync,
      Supplier<IndexCoverage> coverage,
      KnownPeers directory,
      long bytesPerSecond,
      Environment environment) {
    this.storage = storage;
    this.archive = archive;
    this.offerSigner = offerSigner;
    this.runCertifier = runCertifier;
    this.additions = additions;
    this.storedHistory = storedHistory;
    this.archiveSync = archiveSync;
    this.coverage = coverage;
    this.archiveResponses =
        new ResponseQueue(
            environment, Workers.Pool.ARCHIVE_READS, bytesPerSecond, MAX_PENDING_COUNT / 2);
    this.directory = directory;
    this.memberResponses = new ResponseQueue(environment, bytesPerSecond, MAX_PENDING_COUNT);
    this.blockResponses =
        new ResponseQueue(
            environment, Workers.Pool.READS, BLOCK_BYTES_PER_SECOND, MAX_PENDING_COUNT);
    this.unknownPeerResponses =
        new ResponseQueue(
            environment,
            Math.ceilDiv(bytesPerSecond, UNKNOWN_PEER_BANDWIDTH_DIVISOR),
            MAX_UNKNOWN_PEER_PENDING_COUNT);
  }

  void serveOnlyVerifiableData() {
    makesClaims = false;
  }

  void onRequest(ResponseQueue.Recipient recipient, SyncRequest request) {
    boolean isVerifiable =
        request instanceof SyncRequest.GetProofs
            || request instanceof SyncRequest.GetChunk
            || request instanceof SyncRequest.GetEntries;
    if (directory.findPeer(recipient.peer()) != null && (makesClaims || isVerifiable)) {
      Supplier<SyncResponse> archiveRead = archiveSync.prepareArchiveRead(request);
      Supplier<SyncResponse> localRead = prepareResponse(recipient.peer(), request);
      if (archiveRead != null) {
        archiveResponses.submit(
            recipient,
            () -> {
              SyncResponse response = localRead.get();
              return response instanceof SyncResponse.Unavailable ? archiveRead.get() : response;
            });
        return;
      }
      ResponseQueue queue =
          request instanceof SyncRequest.GetRunBlocks ? blockResponses : memberResponses;
      queue.submit(recipient, localRead);
    } else if (request instanceof SyncRequest.GetProofs
        || request instanceof SyncRequest.GetAdditions
        || (request instanceof SyncRequest.GetTopology && makesClaims)
        || (request instanceof SyncRequest.ConfirmUnlisted && makesClaims)
        || (request instanceof SyncRequest.ConfirmEpochStored && makesClaims)
        || (request instanceof SyncRequest.ConfirmStored(long ledgerSize)
            && storedHistory.isDepartureSize(ledgerSize))) {
      unknownPeerResponses.submit(recipient, prepareResponse(recipient.peer(), request));
    } else {
      unknownPeerResponses.sendUnavailable(recipient);
    }
  }

  /** Reads the state of the execution stage, and returns the part of the work for a worker. */
  private Supplier<SyncResponse> prepareResponse(PublicKey requester, SyncRequest request) {
    return switch (request) {
      case SyncRequest.GetProofs getProofs -> () -> readProofs(getProofs);
      case SyncRequest.SignAddition(int clusterId) -> offerSigner.prepareAddition(clusterId);
      case SyncRequest.GetAdditions(int firstClusterId) -> {
        List<Certified<AdditionStatement>> proofs = additions.listProofs(firstClusterId);
        yield proofs.isEmpty()
            ? SyncResponse.Unavailable::new
            : () -> new SyncResponse.Additions(limitSize(proofs));
      }
      case SyncRequest.GetOffer(long afterSequence) ->
          offerSigner.prepareOffer(archive.listManifests(afterSequence));
      case SyncRequest.GetChunk(long sequence, int chunkIndex) -> {
        SnapshotManifest manifest = archive.retainForDownload(sequence);
        yield manifest == null || chunkIndex >= manifest.chunkHashes().size()
            ? SyncResponse.Unavailable::new
            : () -> readChunk(manifest, chunkIndex);
      }
      case SyncRequest.GetEntries getEntries
          when getEntries.treeSize() <= storage.entries().getSize()
              && storage.entries().hasOnlyDamagedCopy(getEntries.range().start()) -> {
        Supplier<SyncResponse> damagedRead =
            new DamagedSegmentSource(storage.entries()).prepareResponse(getEntries);
        yield () ->
            readEntries(getEntries.range(), getEntries.treeSize())
                    instanceof SyncResponse.Entries stored
                ? stored
                : damagedRead.get();
      }
      case SyncRequest.GetEntries(PositionRange range, long treeSize) ->
          treeSize > storage.entries().getSize()
              ? SyncResponse.Unavailable::new
              : () -> readEntries(range, treeSize);
      case SyncRequest.GetRunManifest(IdRun run) ->
          () ->
              createResponse(
                  storage.idIndex().findReadableManifest(run),
                  manifest -> new SyncResponse.Manifest(manifest.toBytes()));
      case SyncRequest.GetRunFilters(IdRun run, int first, int count) ->
          () ->
              createResponse(
                  storage.idIndex().readFilters(run, first, first + count),
                  SyncResponse.RunFilters::new);
      case SyncRequest.GetRunBlocks(IdRun run, List<TransferKey> keys) ->
          () ->
              createResponse(storage.idIndex().readBlocks(run, keys), SyncResponse.RunBlocks::new);
      case SyncRequest.SignRuns(IdRunStatement statement) ->
          runCertifier.prepareSignature(statement);
      case SyncRequest.GetRunPartition(IdRun run, int partition) ->
          () ->
              createResponse(
                  storage.idIndex().readPartition(run, partition), SyncResponse.RunPartition::new);
      case SyncRequest.SignHistory(HistoryStatement statement) ->
          archiveSync.prepareSignature(requester, statement);
      case SyncRequest.GetSecondFilters getFilters -> archiveSync.prepareSecondFilters(getFilters);
      case SyncRequest.GetSegmentRoots getRoots -> archiveSync.prepareRoots(getRoots);
      case SyncRequest.GetBalancePart getPart -> archiveSync.prepareBalancePart(getPart);
      case SyncRequest.ConfirmEpochStored(long epoch) -> {
        SyncResponse response = storedHistory.confirmEpoch(requester, epoch);
        yield () -> response;
      }
      case SyncRequest.ConfirmUnlisted(long executedHeight) -> {
        SyncResponse response = storedHistory.confirmUnlisted(requester, executedHeight);
        yield () -> response;
      }
      case SyncRequest.GetReadBackSize getSize -> {
        SyncResponse response = archiveSync.reportReadBackSize(getSize);
        yield () -> response;
      }
      case SyncRequest.GetIdCoverage _ -> {
        SyncResponse response = NewHomePoll.createAnswer(coverage.get());
        yield () -> response;
      }
      case SyncRequest.GetTopology _ -> {
        SyncResponse response = storedHistory.reportTopology();
        yield () -> response;
      }
      case SyncRequest.ConfirmStored(long ledgerSize) -> {
        SyncResponse response = storedHistory.confirmSize(requester, ledgerSize);
        yield () -> response;
      }
    };
  }

  private static <T> SyncResponse createResponse(
      @Nullable T content, Function<T, SyncResponse> factory) {
    return content == null ? new SyncResponse.Unavailable() : factory.apply(content);
  }

  private SyncResponse readProofs(SyncRequest.GetProofs request) {
    List<ConfigurationProof> proofs =
        storage
            .proofs()
            .read(request.clusterId(), request.firstEpoch(), SyncResponse.Proofs.MAX_PROOF_COUNT);
    List<ConfigurationProof> page = limitSize(proofs);
    return page.isEmpty() ? new SyncResponse.Unavailable() : new SyncResponse.Proofs(page);
  }

  private static <T extends Encodable> List<T> limitSize(List<T> proofs) {
    int proofCount = 0;
    int sizeBytes = 0;
    for (T proof : proofs) {
      sizeBytes += proof.toBytes().length;
      if (sizeBytes > MAX_PROOFS_BYTES) {
        break;
      }
      proofCount++;
    }
    return proofs.subList(0, proofCount);
  }

  private SyncResponse readChunk(SnapshotManifest manifest, int chunkIndex) {
    byte[] chunk =
        storage
            .snapshots()
            .readPart(
                manifest.sequence(),
                manifest.getChunkOffset(chunkIndex),
                manifest.getChunkLength(chunkIndex));
    return chunk != null && manifest.isValidChunk(chunkIndex, chunk)
        ? new SyncResponse.Chunk(chunk)
        : new SyncResponse.Unavailable();
  }

  private SyncResponse readEntries(PositionRange range, long treeSize) {
    long entryCount = Math.min(range.end() - range.start(), SyncResponse.Entries.MAX_ENTRY_COUNT);
    EntryBlocks entries =
        storage
            .entries()
            .readCompressedEntries(
                new PositionRange(range.start(), range.start() + entryCount), MAX_ENTRIES_BYTES);
    if (entries.isEmpty()) {
      return new SyncResponse.Unavailable();
    }
    try {
      return new SyncResponse.Entries(
          entries,
          MerkleProof.createRangeProof(storage.entries(), range.start(), entries.size(), treeSize));
    } catch (MissingNodeException _) {
      return new SyncResponse.Unavailable();
    }
  }
}
