package io.kestrel.core.archive;

import io.kestrel.core.runtime.Topic;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.EntryTask;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.RunManifest;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.core.sync.request.FastestPeerClient;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.protocol.runtime.Cancellable;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fetches dropped data from the region's archive. If that fails or is slow, it asks peers, who use
 * their own disks and archives. Used on the execution stage.
 */
final class ArchiveFetcher {
  private static final int MAX_RUNNING_READ_COUNT = 8;

  /** A correct source ends a response early only above this size. */
  private static final int MIN_PARTIAL_RESPONSE_BYTES = 256 << 10;

  private final ArchiveContext context;
  private final ArchiveReader reader;
  private final ArchiveMonitor monitor;
  private final FastestPeerClient peers;
  private final long readTimeoutNanos;
  private int runningReadCount;

  /** Peers are also asked once a read of the archive has taken {@code readTimeoutNanos}. */
  ArchiveFetcher(
      ArchiveContext context,
      ArchiveReader reader,
      ArchiveMonitor monitor,
      Topic topic,
      long readTimeoutNanos) {
    this.context = context;
    this.reader = reader;
    this.monitor = monitor;
    this.readTimeoutNanos = readTimeoutNanos;
    peers =
        new FastestPeerClient(
            context.signer().ledger(),
            context.directory(),
            context.client(),
            topic,
            context.environment());
  }

  /** Fetches a prefix of {@code range} within its first segment, or null. */
  void fetchPage(PositionRange range, Consumer<EntryTask.@Nullable Page> onPage) {
    long treeSize = context.getSegmentRange(range.start()).end();
    var request =
        new SyncRequest.GetEntries(
            new PositionRange(range.start(), Math.min(range.end(), treeSize)), treeSize);
    context.submitTask(
        Workers.Pool.CLIENT_READS,
        () -> context.loadTreeHead(treeSize),
        outcome -> {
          TreeHead tree = outcome.value();
          if (tree == null) {
            onPage.accept(null);
          } else {
            fetchResponse(request, response -> verifyPage(request.range(), tree, response), onPage);
          }
        });
  }

  /** Fetches the verified filter, directory and rows of a partition, or null. */
  void fetchPartition(
      RunManifest manifest, int partition, Consumer<byte @Nullable []> onPartition) {
    fetchResponse(
        new SyncRequest.GetRunPartition(manifest.getRun(), partition),
        response -> {
          byte[] bytes = response.requireType(SyncResponse.RunPartition.class).bytes();
          manifest.verifyPartition(partition, bytes);
          return bytes;
        },
        onPartition);
  }

  /** {@code onResult} receives the first verified value, or null once each source has failed. */
  private <T> void fetchResponse(
      SyncRequest request, Function<SyncResponse, T> verifier, Consumer<@Nullable T> onResult) {
    new Fetch<>(request, verifier, onResult).start();
  }

  private static EntryTask.Page verifyPage(
      PositionRange range, TreeHead tree, SyncResponse response) {
    SyncResponse.Entries received = response.requireType(SyncResponse.Entries.class);
    List<byte[]> entries = List.copyOf(received.entries());
    long end = range.start() + entries.size();
    if (end > range.end()
        || (end < range.end()
            && entries.stream().mapToLong(entry -> entry.length).sum()
                < MIN_PARTIAL_RESPONSE_BYTES)) {
      throw new VerificationException(
          "entries have end=%d, expected %d".formatted(end, range.end()));
    }
    received.proof().verifyRange(tree, range.start(), entries);
    return new EntryTask.Page(range.start(), entries, received.proof(), tree.size());
  }

  private final class Fetch<T> {
    private final SyncRequest request;
    private final Function<SyncResponse, T> verifier;
    private final Consumer<@Nullable T> onResult;
    private boolean isReading;
    private boolean hasAskedPeers;
    private boolean havePeersFailed;
    private boolean isFinished;

    Fetch(SyncRequest request, Function<SyncResponse, T> verifier, Consumer<@Nullable T> onResult) {
      this.request = request;
      this.verifier = verifier;
      this.onResult = onResult;
    }

    void start() {
      Supplier<SyncResponse> read = reader.prepareResponse(request);
      if (read == null || !monitor.mayServeReads() || runningReadCount == MAX_RUNNING_READ_COUNT) {
        askPeers();
        return;
      }
      runningReadCount++;
      isReading = true;
      context.environment().diagnostics().countEvent("archive_read");
      Cancellable timer =
          context.environment().scheduler().schedule(readTimeoutNanos, this::askPeers);
      context.submitTask(
          Workers.Pool.ARCHIVE_READS,
          () -> verifier.apply(read.get()),
          outcome -> {
            runningReadCount--;
            isReading = false;
            timer.cancel();
            recordResult(outcome.value());
            askPeers();
          });
    }

    private void askPeers() {
      if (!isFinished && !hasAskedPeers) {
        hasAskedPeers = true;
        context.environment().diagnostics().countEvent("archive_read_forwarded");
        peers.askEachPeer(
            request,
            verifier,
            () -> !isFinished,
            value -> {
              havePeersFailed = true;
              recordResult(value);
            });
      }
    }

    private void recordResult(@Nullable T value) {
      if (!isFinished && (value != null || (havePeersFailed && !isReading))) {
        isFinished = true;
        if (value == null) {
          context.environment().diagnostics().countEvent("archive_read_failed");
        }
        onResult.accept(value);
      }
    }
  }
}
