package io.kestrel.client.state;

import io.kestrel.protocol.transfer.TransferKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The transfer IDs that a client has sent, so that it refuses none that may be recorded.
 * Thread-safe. A record is visible to this object at once. Its future completes, during a {@link
 * #sync}, once it is durable and visible to other processes.
 *
 * <p>Each kind of record has its own keys, and its largest value counts, whichever process wrote
 * it:
 *
 * <ul>
 *   <li>Sent: twice the latest expiry of an ID's requests. Release 0.2.0 also wrote odd values,
 *       which count as the even one below.
 *   <li>Absent: the chain time before which no request records an ID. Chain time is per cluster,
 *       and a bank's home is fixed only within a network epoch. So the key includes that epoch, and
 *       only the latest epoch in which the client has sent or proved anything counts.
 *   <li>Home: each cluster that a bank has used. One more key has the highest cluster ID.
 *   <li>Retired: the earliest network epoch in which a cluster is known to be retired. A process
 *       may send to a successor before it has verified the retirement, so an epoch's absences count
 *       only if all but one of the bank's homes were retired by then.
 *   <li>Generation: the latest home generation of a moved bank. Homes and absences are also
 *       recorded per generation, and those of the latest one count by the same rule, since its home
 *       has every entry of the earlier ones.
 *   <li>Waiting: a counter, which is odd while a submission of an ID waits unsent, and even once a
 *       refusal has cancelled those submissions.
 *   <li>Refused: the sequence number of an ID's latest refusal. One more key has the highest of
 *       all.
 * </ul>
 */
public final class SentIds {
  /** Stands for the expiry of another client's request. No proof of absence is later. */
  public static final long UNKNOWN_EXPIRY_MILLIS = Long.MAX_VALUE / 2;

  private static final long HASH_SEED = 0x4b65737472656cL;
  private static final int WAITING_TAG = -1;
  private static final int REFUSED_TAG = -2;
  private static final int MAX_HOME_TAG = -3;
  private static final int HOME_TAG = -4;
  private static final int RETIRED_TAG = -5;
  private static final int GENERATION_TAG = -6;

  // The keys of bank IDs that cannot exist.
  private static final long UNSAVED_SIZE_KEY = computeKey(-1, new UUID(0, 0));
  private static final long NETWORK_EPOCH_KEY = computeKey(-2, new UUID(0, 0));
  private static final long PROBE_KEY = computeKey(-4, new UUID(0, 0));
  private static final long REFUSAL_SEQUENCE_KEY = computeKey(-3, new UUID(0, 0));

  private final IdMap sentIds;
  private final SentIdFilter earlierIds;
  private final int earlierClusterCount;
  private final int recoveryCount;

  // The latest network epoch that this object has put, and that record's future.
  private int recordedEpoch;
  private CompletableFuture<Void> epochWrite = CompletableFuture.completedFuture(null);

  private final Map<Home, CompletableFuture<Void>> homeWrites = new HashMap<>();

  private record Home(int bankId, int clusterId, int generation) {}

  SentIds(IdMap sentIds) {
    this(sentIds, SentIdFilter.EMPTY, 0, 0);
  }

  private SentIds(
      IdMap sentIds, SentIdFilter earlierIds, int earlierClusterCount, int recoveryCount) {
    this.earlierClusterCount = earlierClusterCount;
    this.recoveryCount = recoveryCount;
    this.sentIds = sentIds;
    this.earlierIds = earlierIds;
  }

  public static SentIds createInMemory() {
    return new SentIds(
        new TemporaryIdMap(Path.of(System.getProperty("java.io.tmpdir")), IdMap.MERGE_EXECUTOR));
  }

  /** Returns a view in which the IDs and homes of the filter of {@code state} also count. */
  public SentIds withEarlierIds(ClientState state) {
    int clusterCount =
        1 + state.clusters().stream().mapToInt(ClusterRecord::getClusterId).max().orElse(0);
    return new SentIds(sentIds, state.sentIdFilter(), clusterCount, recoveryCount);
  }

  /**
   * Returns the view of the network after {@code count} recoveries. Sent IDs carry over; absences,
   * clusters and sizes do not.
   */
  public SentIds withRecoveryCount(int count) {
    return count == recoveryCount
        ? this
        : new SentIds(sentIds, earlierIds, earlierClusterCount, count);
  }

  private long scopeKey(long key) {
    return recoveryCount == 0 ? key : deriveKey(key, (long) recoveryCount << Integer.SIZE);
  }

  /** Returns whether the records survive a restart. */
  public boolean isDurable() {
    return sentIds instanceof IdLog;
  }

  /** Returns a new connection's lock, or null if no other process can share the records. */
  public @Nullable SenderLock createSenderLock() {
    return sentIds instanceof IdLog log ? log.createSenderLock() : null;
  }

  /**
   * Runs {@code task}, whose look-ups of expiries and calls of {@link #cancelWaiting} share file
   * reads. Each sees all records of this object, and those that other processes had synced before
   * {@code task} began or before this object's latest sync ended.
   */
  public void runLookupBatch(Runnable task) {
    if (sentIds instanceof IdLog log) {
      log.runLookupBatch(task);
    } else {
      task.run();
    }
  }

  /** Makes the calling thread's {@link #runLookupBatch}, if any, read the files again. */
  public void invalidateLookupBatch() {
    if (sentIds instanceof IdLog log) {
      log.invalidateLookupBatch();
    }
  }

  /** Must complete, like {@link #recordNetworkEpoch}, before the request leaves the process. */
  public CompletableFuture<Void> recordSent(int bankId, List<UUID> ids, long expiryMillis) {
    return sentIds.putAll(computeKeys(bankId, ids), 2 * expiryMillis);
  }

  /** Voids the absences that were proved in earlier network epochs. */
  public synchronized CompletableFuture<Void> recordNetworkEpoch(int networkEpoch) {
    if (networkEpoch > recordedEpoch || epochWrite.isCompletedExceptionally()) {
      recordedEpoch = Math.max(recordedEpoch, networkEpoch);
      epochWrite = putValue(scopeKey(NETWORK_EPOCH_KEY), recordedEpoch);
    }
    return epochWrite;
  }

  /**
   * Records a proof by the home of {@code networkEpoch} that no request with an expiry before
   * {@code beforeMillis} can record the ID.
   *
   * @param homeGeneration a generation that the signers are known to have reached, or 0
   */
  public CompletableFuture<Void> recordAbsent(
      int bankId, UUID id, long beforeMillis, int networkEpoch, int homeGeneration) {
    long key = computeKey(bankId, id);
    long[] keys =
        IntStream.of(0, homeGeneration)
            .mapToLong(generation -> computeAbsenceKey(key, networkEpoch, generation))
            .toArray();
    return CompletableFuture.allOf(
        recordNetworkEpoch(networkEpoch), sentIds.putAll(keys, beforeMillis));
  }

  private long computeAbsenceKey(long key, long networkEpoch, long generation) {
    return scopeToGeneration(deriveKey(scopeKey(key), networkEpoch), generation);
  }

  /** The keys of generation 0 cover all generations. */
  private static long scopeToGeneration(long key, long generation) {
    return generation == 0 ? key : deriveKey(deriveKey(key, GENERATION_TAG), generation);
  }

  /**
   * Must complete before a request leaves for {@code clusterId}, and precede its proofs of absence.
   */
  public synchronized CompletableFuture<Void> recordHome(
      int bankId, int clusterId, int homeGeneration) {
    return homeWrites.compute(
        new Home(bankId, clusterId, homeGeneration),
        (home, write) ->
            write != null && !write.isCompletedExceptionally() ? write : writeHome(home));
  }

  private CompletableFuture<Void> writeHome(Home home) {
    long homeKey = computeHomeKey(home.bankId(), home.clusterId());
    CompletableFuture<Void> write =
        CompletableFuture.allOf(
            putValue(homeKey, 1),
            putValue(computeClusterKey(home.bankId(), 0, MAX_HOME_TAG), home.clusterId() + 1L));
    return home.generation() == 0
        ? write
        : CompletableFuture.allOf(
            write,
            putValue(scopeToGeneration(homeKey, home.generation()), 1),
            putValue(computeClusterKey(home.bankId(), 0, GENERATION_TAG), home.generation()));
  }

  /** Records that {@code clusterId} is retired in {@code networkEpoch} and all later ones. */
  public CompletableFuture<Void> recordRetirement(int clusterId, int networkEpoch) {
    return putValue(computeClusterKey(0, clusterId, RETIRED_TAG), Integer.MAX_VALUE - networkEpoch);
  }

  private boolean hasSeveralHomes(int bankId, long networkEpoch, long generation)
      throws IOException {
    long clusterCount =
        Math.max(earlierClusterCount, getValue(computeClusterKey(bankId, 0, MAX_HOME_TAG)));
    int homeCount = 0;
    for (int clusterId = 0; clusterId < clusterCount; clusterId++) {
      long homeKey = scopeToGeneration(computeHomeKey(bankId, clusterId), generation);
      if ((getValue(homeKey) > 0 || earlierIds.findExpiryMillis(homeKey) > 0)
          && findRetirementEpoch(clusterId) > networkEpoch) {
        homeCount++;
      }
    }
    return homeCount > 1;
  }

  private long findRetirementEpoch(int clusterId) throws IOException {
    return Integer.MAX_VALUE - getValue(computeClusterKey(0, clusterId, RETIRED_TAG));
  }

  /**
   * Returns the key by which a {@link SentIdFilter} records that the bank has used {@code
   * clusterId}.
   */
  public long computeHomeKey(int bankId, int clusterId) {
    return computeClusterKey(bankId, clusterId, HOME_TAG);
  }

  private long computeClusterKey(int bankId, int clusterId, int tag) {
    return deriveKey(scopeKey(computeKey(bankId, new UUID(0, clusterId))), tag);
  }

  /** Returns the ID's latest expiry, or 0 if it was never sent. */
  public long findExpiryMillis(int bankId, UUID id) throws IOException {
    long key = computeKey(bankId, id);
    return Math.max(getValue(key) / 2, earlierIds.findExpiryMillis(key));
  }

  /** Returns the ID's latest expiry, or 0 if it was not sent or has been proved absent since. */
  public long findOpenExpiryMillis(int bankId, UUID id) throws IOException {
    long key = computeKey(bankId, id);
    long expiryMillis = findExpiryMillis(bankId, id);
    if (expiryMillis == 0) {
      return 0;
    }
    long networkEpoch = getValue(scopeKey(NETWORK_EPOCH_KEY));
    long latestGeneration = getValue(computeClusterKey(bankId, 0, GENERATION_TAG));
    for (long generation : new long[] {0, latestGeneration}) {
      if (expiryMillis < getValue(computeAbsenceKey(key, networkEpoch, generation))
          && !hasSeveralHomes(bankId, networkEpoch, generation)) {
        return 0;
      }
    }
    return expiryMillis;
  }

  /** The odd counters of waiting IDs, and the write that shows them to other processes. */
  public record WaitRecord(List<Long> counters, CompletableFuture<Void> write) {}

  /** Makes the wait counter of each ID odd. */
  public WaitRecord recordWaiting(int bankId, List<UUID> ids) throws IOException {
    long[] keys = deriveKeys(bankId, ids, WAITING_TAG);
    List<Long> counters =
        Arrays.stream(sentIds.getReadableValues(keys)).mapToObj(counter -> counter | 1).toList();
    // An odd counter is written again, since its earlier write may still fail.
    return new WaitRecord(
        counters,
        CompletableFuture.allOf(
            IntStream.range(0, keys.length)
                .mapToObj(index -> putValue(keys[index], counters.get(index)))
                .distinct()
                .toArray(CompletableFuture<?>[]::new)));
  }

  /** A counter above that of {@link #recordWaiting} shows that the ID has been refused since. */
  public long[] findWaitCounters(int bankId, List<UUID> ids) throws IOException {
    return sentIds.getReadableValues(deriveKeys(bankId, ids, WAITING_TAG));
  }

  /** Forbids all processes to send a new request for a submission of the ID that has begun. */
  public CompletableFuture<Void> cancelWaiting(int bankId, UUID id) throws IOException {
    long key = computeKey(bankId, id);
    long counter = getValue(deriveKey(key, WAITING_TAG));
    CompletableFuture<Void> write =
        sentIds.putAll(
            new long[] {deriveKey(key, REFUSED_TAG), REFUSAL_SEQUENCE_KEY},
            getValue(REFUSAL_SEQUENCE_KEY) + 1);
    // An even counter may be of a cancellation that is not durable yet.
    return counter == 0
        ? write
        : CompletableFuture.allOf(
            write, putValue(deriveKey(key, WAITING_TAG), counter + counter % 2));
  }

  /** Returns a number that every refusal exceeds which any process decides after this call. */
  public long findRefusalSequence() throws IOException {
    return sentIds.getSharedValue(REFUSAL_SEQUENCE_KEY);
  }

  /** Returns the sequence number of each ID's latest refusal, or 0. */
  public long[] findRefusalSequences(int bankId, List<UUID> ids) throws IOException {
    return sentIds.getReadableValues(deriveKeys(bankId, ids, REFUSED_TAG));
  }

  /** Returns a count that grows whenever a refusal may have moved to an unreadable file unseen. */
  public int getReadGapCount() {
    return sentIds.getReadGapCount();
  }

  /** Writes a record without a meaning, to test the store. */
  public CompletableFuture<Void> recordProbe() {
    return putValue(PROBE_KEY, 1);
  }

  /** Keeps a verified size that the state's own store did not accept. */
  public CompletableFuture<Void> recordUnsavedSize(long ledgerSize) {
    return putValue(scopeKey(UNSAVED_SIZE_KEY), ledgerSize);
  }

  /** Returns the largest size that {@link #recordUnsavedSize} has kept, or 0. */
  public long findUnsavedSize() throws IOException {
    return getValue(scopeKey(UNSAVED_SIZE_KEY));
  }

  /** Blocks until the futures of all earlier records have completed or failed. */
  public void sync() {
    sentIds.sync();
  }

  private CompletableFuture<Void> putValue(long key, long value) {
    return sentIds.putAll(new long[] {key}, value);
  }

  private long getValue(long key) throws IOException {
    long value = sentIds.getValues(new long[] {key})[0];
    if (value == IdMap.UNKNOWN_VALUE) {
      throw new IOException(
          "the .sent files beside the state file are damaged, shortened or missing, or two machines"
              + " have written them concurrently; stop their processes, remove those files and the"
              + " .extent file, and use resubmit for earlier IDs");
    }
    return value;
  }

  static long[] computeKeys(int bankId, List<UUID> ids) {
    long[] keys = new long[ids.size()];
    Arrays.setAll(keys, index -> computeKey(bankId, ids.get(index)));
    return keys;
  }

  private static long[] deriveKeys(int bankId, List<UUID> ids, int tag) {
    return Arrays.stream(computeKeys(bankId, ids)).map(key -> deriveKey(key, tag)).toArray();
  }

  private static long computeKey(int bankId, UUID id) {
    return TransferKey.computeHash(
        HASH_SEED, bankId, id.getMostSignificantBits(), id.getLeastSignificantBits());
  }

  /** {@code tag} is a network epoch, or one of the negative tags. */
  private static long deriveKey(long key, long tag) {
    return TransferKey.computeHash(HASH_SEED, Long.MIN_VALUE, key, tag);
  }
}
