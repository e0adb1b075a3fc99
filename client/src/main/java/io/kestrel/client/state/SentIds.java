package io.kestrel.client.state;

import io.kestrel.protocol.transfer.TransferKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/**
 * The transfer IDs that a client has sent, so that it refuses none that may be recorded.
 * Thread-safe.
 *
 * <p>An ID's value is twice the latest expiry of its requests, plus 1 once it is proved absent
 * after that time. So the larger of two values is the later knowledge, whichever process wrote it.
 */
public final class SentIds {
  /** Stands for the expiry of another client's request. No proof of absence is later. */
  public static final long UNKNOWN_EXPIRY_MILLIS = Long.MAX_VALUE / 2;

  private static final long HASH_SEED = 0x4b65737472656cL;

  /** The key of a bank ID that cannot exist. Its value is a ledger size. */
  private static final long UNSAVED_SIZE_KEY = computeKey(-1, new UUID(0, 0));

  private final IdMap sentIds;

  SentIds(IdMap sentIds) {
    this.sentIds = sentIds;
  }

  public static SentIds createInMemory() {
    return new SentIds(
        new TemporaryIdMap(Path.of(System.getProperty("java.io.tmpdir")), IdMap.MERGE_EXECUTOR));
  }

  /** Must return before the request leaves the process. */
  public void recordSent(int bankId, List<UUID> ids, long expiryMillis) throws IOException {
    sentIds.putAll(computeKeys(bankId, ids), 2 * expiryMillis);
  }

  /** Records that no request with an expiry before {@code beforeMillis} can record the IDs. */
  public void recordAbsent(int bankId, List<UUID> ids, long beforeMillis) throws IOException {
    sentIds.putAll(computeKeys(bankId, ids), 2 * beforeMillis - 1);
  }

  /** Returns the ID's latest expiry, or 0 if it was not sent or has been proved absent since. */
  public long findOpenExpiryMillis(int bankId, UUID id) throws IOException {
    long key = computeKey(bankId, id);
    long value = sentIds.getValue(key);
    return value % 2 == 0 ? value / 2 : 0;
  }

  /**
   * Keeps a verified size that the state's own store did not accept. Blocks.
   *
   * @return false if these IDs do not survive a restart
   */
  public boolean recordUnsavedSize(long ledgerSize) throws IOException {
    if (ledgerSize > findUnsavedSize()) {
      sentIds.putAll(new long[] {UNSAVED_SIZE_KEY}, ledgerSize);
    }
    sentIds.sync();
    return sentIds instanceof IdLog;
  }

  /** Returns the largest size that {@link #recordUnsavedSize} has kept, or 0. */
  public long findUnsavedSize() throws IOException {
    return sentIds.getValue(UNSAVED_SIZE_KEY);
  }

  void sync() throws IOException {
    sentIds.sync();
  }

  private static long[] computeKeys(int bankId, List<UUID> ids) {
    long[] keys = new long[ids.size()];
    Arrays.setAll(keys, index -> computeKey(bankId, ids.get(index)));
    return keys;
  }

  private static long computeKey(int bankId, UUID id) {
    return TransferKey.computeHash(
        HASH_SEED, bankId, id.getMostSignificantBits(), id.getLeastSignificantBits());
  }
}
