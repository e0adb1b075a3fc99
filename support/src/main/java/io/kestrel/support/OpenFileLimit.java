package io.kestrel.support;

import com.sun.management.UnixOperatingSystemMXBean;
import io.kestrel.protocol.genesis.Genesis;
import java.lang.management.ManagementFactory;

/**
 * Divides this process's limit on open files, which the JVM raises to the hard limit as it starts.
 * Each port that anybody can connect to has a share, so that the storage and the peers keep theirs.
 */
public final class OpenFileLimit {
  private static final int MAX_CLIENT_CONNECTION_COUNT = 20_000;
  private static final int MAX_PEER_HANDSHAKE_COUNT = 512;
  private static final int MAX_PAGE_CONNECTION_COUNT = 256;

  /** The clients leave this many files of a large limit, or a fifth of it if that is more. */
  private static final int RESERVED_FILE_COUNT = 2_048;

  /** For the jars, the event loops, the log, the segments and the ID index. */
  private static final int BASE_FILE_COUNT = 256;

  private static final int CONNECTIONS_PER_PEER = 2;

  /** What the tunnels leave for the storage, and for the other connections of 128 peers. */
  private static final int NON_TUNNEL_FILE_COUNT = BASE_FILE_COUNT + 128 * CONNECTIONS_PER_PEER;

  private static final int MAX_TUNNEL_CONNECTION_COUNT = 4_096;

  private OpenFileLimit() {}

  public static int computeClientConnectionLimit() {
    return computeClientConnectionLimit(readMaxFileCount());
  }

  static int computeClientConnectionLimit(long fileLimit) {
    long reservedCount = Math.max(RESERVED_FILE_COUNT, fileLimit / 5);
    return (int)
        Math.min(MAX_CLIENT_CONNECTION_COUNT, Math.max(fileLimit / 2, fileLimit - reservedCount));
  }

  public static int computePeerHandshakeLimit() {
    return Math.clamp(readMaxFileCount() / 16, 1, MAX_PEER_HANDSHAKE_COUNT);
  }

  public static int computeTunnelConnectionLimit() {
    return Math.clamp(
        countRemainingFiles() - NON_TUNNEL_FILE_COUNT, 0, MAX_TUNNEL_CONNECTION_COUNT);
  }

  public static int computePageConnectionLimit() {
    return Math.clamp(readMaxFileCount() / 32, 1, MAX_PAGE_CONNECTION_COUNT);
  }

  /**
   * Throws {@link InputException} if full shares would leave a replica of {@code genesis} too few.
   */
  public static void requireSufficient(Genesis genesis) {
    int voterCount =
        genesis.getConfigurations().stream().mapToInt(cluster -> cluster.voters().size()).sum();
    int requiredCount = BASE_FILE_COUNT + CONNECTIONS_PER_PEER * voterCount;
    long remainingCount = countRemainingFiles();
    if (remainingCount < requiredCount) {
      throw new InputException(
          "the limit of %d open files leaves %d for storage and peers, expected at least %d; raise it to 65536 with 'ulimit -n' or LimitNOFILE"
              .formatted(readMaxFileCount(), remainingCount, requiredCount));
    }
  }

  /** Returns what the full shares of the open ports leave. */
  private static long countRemainingFiles() {
    return readMaxFileCount()
        - computeClientConnectionLimit()
        - computePeerHandshakeLimit()
        - computePageConnectionLimit();
  }

  public static long readMaxFileCount() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        ? system.getMaxFileDescriptorCount()
        : Long.MAX_VALUE;
  }
}
