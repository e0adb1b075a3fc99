package io.kestrel.core.sync.index;

import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.IdStore;
import io.kestrel.core.store.RunManifest;
import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.request.FastestPeerClient;
import io.kestrel.core.sync.request.KnownPeers;
import io.kestrel.core.sync.request.SyncClient;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.command.IdRun;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Looks up transfer IDs in two stages. The first reads memory, the filters and a few local blocks,
 * so it takes a bounded time. The second reads the other blocks, from the disk or from peers. There
 * each bank has its own queue and one step in progress, and the banks are served in rotation: a
 * bank that repeats old IDs, or has searched for false positives, delays only itself.
 */
public final class IdResolver implements TransferIdIndex {
  /** The first stage reads this many blocks per bank, and one more per this many keys. */
  private static final int FIRST_STAGE_READ_COUNT = 32;

  private static final int MAX_STEP_KEY_COUNT = 128;
  private static final int MAX_RUNNING_STEP_COUNT = 4;
  private static final int MAX_ARCHIVE_REQUEST_COUNT = 4;
  private static final int MAX_BANK_LOOKUP_COUNT = 4096;

  /** About 2 MiB, and many times the IDs of one call. */
  private static final int MAX_CACHED_RESULT_COUNT = 16_384;

  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private record PendingLookup(
      List<TransferKey> keys, long[] positions, BooleanSupplier isNeeded, Runnable onFinished) {}

  private static final class BankQueue {
    final int bankId;
    final Deque<PendingLookup> lookups = new ArrayDeque<>();

    /** When the queue was created, or a step last resolved all its keys. */
    long progressNanos;

    BankQueue(int bankId, long nowNanos) {
      this.bankId = bankId;
      progressNanos = nowNanos;
    }
  }

  /** One unresolved key of a look-up. */
  private record KeyReference(PendingLookup lookup, int index) {}

  /** The resolution of the oldest unresolved {@code keys} of a bank. */
  private record Step(BankQueue bank, List<KeyReference> references, List<TransferKey> keys) {}

  private record RunKey(IdRun run, TransferKey key) {}

  /** A certified run never changes. A call that times out thus continues when it is repeated. */
  private final SequencedMap<RunKey, Long> cachedResults = new LinkedHashMap<>();

  private final HistoryIndexer indexer;
  private final RunBlockReader blockReader;
  private final Environment environment;
  private final Map<Integer, BankQueue> queuesByBankId = new HashMap<>();
  private final Deque<BankQueue> readyBanks = new ArrayDeque<>();
  private int runningStepCount;

  public IdResolver(
      HistoryIndexer indexer,
      Ledger ledger,
      KnownPeers directory,
      SyncClient client,
      Environment environment) {
    this.indexer = indexer;
    this.environment = environment;
    blockReader =
        new RunBlockReader(
            new FastestPeerClient(ledger, directory, client, Topic.SYNC, environment),
            environment.diagnostics());
  }

  @Override
  public long[] findPositions(List<TransferKey> keys) {
    return indexer
        .findKeys(keys, FIRST_STAGE_READ_COUNT + keys.size() / FIRST_STAGE_READ_COUNT)
        .positions();
  }

  @Override
  public void expectLookups(int bankId) {
    indexer.expectLookups(bankId);
  }

  @Override
  public void resolvePositions(
      int bankId,
      List<TransferKey> keys,
      long[] positions,
      BooleanSupplier isNeeded,
      Runnable onFinished) {
    BankQueue bank = queuesByBankId.get(bankId);
    if (bank == null) {
      bank = new BankQueue(bankId, getNowNanos());
      queuesByBankId.put(bankId, bank);
      scheduleBank(bank, 0);
    }
    if (bank.lookups.size() < MAX_BANK_LOOKUP_COUNT) {
      bank.lookups.add(new PendingLookup(keys, positions, isNeeded, onFinished));
    } else {
      environment.diagnostics().countEvent("id_lookup_failed");
      environment.scheduler().schedule(0, onFinished);
    }
  }

  private void scheduleBank(BankQueue bank, long delayNanos) {
    environment
        .scheduler()
        .schedule(
            delayNanos,
            () -> {
              readyBanks.add(bank);
              startSteps();
            });
  }

  private void startSteps() {
    while (runningStepCount < MAX_RUNNING_STEP_COUNT && !readyBanks.isEmpty()) {
      BankQueue bank = readyBanks.remove();
      removeFinishedLookups(bank);
      if (bank.lookups.isEmpty()) {
        queuesByBankId.remove(bank.bankId);
      } else {
        startStep(bank);
      }
    }
  }

  private void removeFinishedLookups(BankQueue bank) {
    while (!bank.lookups.isEmpty()) {
      PendingLookup oldest = bank.lookups.getFirst();
      if (oldest.isNeeded().getAsBoolean() && TransferIdIndex.hasUnresolved(oldest.positions())) {
        if (getNowNanos() - bank.progressNanos < TIMEOUT_NANOS) {
          return;
        }
        environment.diagnostics().countEvent("id_lookup_failed");
      }
      environment.scheduler().schedule(0, bank.lookups.remove().onFinished());
    }
  }

  private void startStep(BankQueue bank) {
    List<KeyReference> references =
        bank.lookups.stream()
            .flatMap(
                lookup ->
                    IntStream.range(0, lookup.keys().size())
                        .filter(index -> TransferIdIndex.isUnresolved(lookup.positions()[index]))
                        .mapToObj(index -> new KeyReference(lookup, index)))
            .limit(MAX_STEP_KEY_COUNT)
            .toList();
    Step step =
        new Step(
            bank,
            references,
            references.stream().map(key -> key.lookup().keys().get(key.index())).toList());
    runningStepCount++;
    environment
        .workers()
        .submit(
            Workers.Pool.CLIENT_READS,
            () -> indexer.findKeys(step.keys(), Integer.MAX_VALUE),
            result -> new RemoteReads(step, result).sendRequests());
  }

  /** Makes the remote reads of a step. A failure ends it. */
  private final class RemoteReads {
    private final Step step;
    private final long[] positions;
    private final List<IdStore.RemoteRead> unanswered;
    private final List<IdStore.RemoteRead> unsent;
    private int inFlightCount;

    RemoteReads(Step step, IdStore.Lookup lookup) {
      this.step = step;
      positions = lookup.positions();
      unanswered = new ArrayList<>(lookup.remoteReads());
      for (IdStore.RemoteRead read : lookup.remoteReads()) {
        Long cached = cachedResults.get(createRunKey(read));
        if (cached != null) {
          recordPosition(read, cached);
        }
      }
      unsent = new ArrayList<>(unanswered);
    }

    private RunKey createRunKey(IdStore.RemoteRead read) {
      return new RunKey(read.run().getRun(), step.keys().get(read.keyIndex()));
    }

    void sendRequests() {
      unsent.removeIf(read -> !TransferIdIndex.isUnresolved(positions[read.keyIndex()]));
      if (unsent.isEmpty() && inFlightCount == 0) {
        finishStep(step, positions);
      }
      while (!unsent.isEmpty()) {
        RunManifest run = unsent.getFirst().run();
        // A peer reads a request's keys in sequence, and each takes two round trips to an archive.
        boolean isArchived = run.getRun().end() <= indexer.getArchivedSize();
        if (inFlightCount >= (isArchived ? MAX_ARCHIVE_REQUEST_COUNT : 1)) {
          return;
        }
        List<IdStore.RemoteRead> reads =
            unsent.stream()
                .filter(read -> read.run().equals(run))
                .limit(isArchived ? 1 : SyncRequest.GetRunBlocks.MAX_KEY_COUNT)
                .toList();
        unsent.removeAll(reads);
        inFlightCount++;
        blockReader.findPositions(
            run,
            reads.stream().map(read -> step.keys().get(read.keyIndex())).toList(),
            found -> recordPositions(reads, found));
      }
    }

    private void recordPositions(List<IdStore.RemoteRead> reads, long @Nullable [] found) {
      inFlightCount--;
      if (found == null) {
        unsent.clear();
      } else {
        for (int index = 0; index < found.length; index++) {
          recordPosition(reads.get(index), found[index]);
          cachedResults.put(createRunKey(reads.get(index)), found[index]);
          if (cachedResults.size() > MAX_CACHED_RESULT_COUNT) {
            cachedResults.pollFirstEntry();
          }
        }
      }
      sendRequests();
    }

    private void recordPosition(IdStore.RemoteRead read, long position) {
      unanswered.remove(read);
      int keyIndex = read.keyIndex();
      if (TransferIdIndex.isUnresolved(positions[keyIndex])
          && (TransferIdIndex.isRecorded(position)
              || unanswered.stream().noneMatch(other -> other.keyIndex() == keyIndex))) {
        positions[keyIndex] = position;
      }
    }
  }

  private void finishStep(Step step, long[] positions) {
    for (int index = 0; index < positions.length; index++) {
      KeyReference key = step.references().get(index);
      key.lookup().positions()[key.index()] = positions[index];
    }
    boolean hasFailed = TransferIdIndex.hasUnresolved(positions);
    if (!hasFailed) {
      step.bank().progressNanos = getNowNanos();
    }
    runningStepCount--;
    scheduleBank(step.bank(), hasFailed ? RETRY_DELAY_NANOS : 0);
    startSteps();
  }

  private long getNowNanos() {
    return environment.scheduler().getMonotonicNanos();
  }
}
