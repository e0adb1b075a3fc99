package io.kestrel.storage.index;

import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.Filter;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RateLimiter;

/** The RocksDB options of the ID index, with the native objects that they refer to. */
final class RocksOptions implements AutoCloseable {
  /**
   * Bounds the memory of filters and indexes, whatever the number of IDs. Look-ups are uniform, so
   * no cache that fits holds a year's filters: the kernel's page cache does.
   */
  private static final long BLOCK_CACHE_BYTES = 16L << 20;

  private static final int FILTER_BITS_PER_KEY = 12;

  /** Every table stays open, and the filter of the one being written is in memory (4% of this). */
  private static final long TABLE_FILE_BYTES = 256L << 20;

  /** Write-back starts after this many bytes, so that a log sync never queues behind a table. */
  static final long WRITE_BACK_BYTES = 256 << 10;

  /**
   * All replicas of a cluster compact at the same time. This rate spreads the usual merge over ten
   * seconds, at a twentieth of a core; see journal/id-index.md.
   */
  private static final long MIN_COMPACTION_BYTES_PER_SECOND = 4L << 20;

  private static final long MAX_COMPACTION_BYTES_PER_SECOND = 400L << 20;
  private static final int COMPACTION_SPEEDUP_PER_FILE = 5;

  /** No key is ever replaced, so the merge of all runs that this triggers would free no space. */
  private static final int MAX_AMPLIFICATION_PERCENT = 10_000;

  private static final int FILE_OPENING_THREAD_COUNT = 8;

  private static final long RATE_LIMITER_PERIOD_MICROS = 10_000;

  private final RateLimiter rateLimiter =
      new RateLimiter(MIN_COMPACTION_BYTES_PER_SECOND, RATE_LIMITER_PERIOD_MICROS);
  private final Cache cache = new LRUCache(BLOCK_CACHE_BYTES, 2, false, 0.9);
  private final Filter filter = new BloomFilter(FILTER_BITS_PER_KEY);
  private final CompactionOptionsUniversal compaction = new CompactionOptionsUniversal();
  private final Options options = new Options();

  RocksOptions() {
    BlockBasedTableConfig table =
        new BlockBasedTableConfig()
            .setBlockCache(cache)
            .setFilterPolicy(filter)
            .setCacheIndexAndFilterBlocks(true)
            .setCacheIndexAndFilterBlocksWithHighPriority(true)
            .setIndexType(IndexType.kTwoLevelIndexSearch)
            .setPartitionFilters(true)
            .setPinTopLevelIndexAndFilter(true);
    options
        .setCreateIfMissing(true)
        .setTableFormatConfig(table)
        .setCompressionType(CompressionType.NO_COMPRESSION)
        .setCompactionStyle(CompactionStyle.UNIVERSAL)
        .setCompactionOptionsUniversal(
            compaction.setMaxSizeAmplificationPercent(MAX_AMPLIFICATION_PERCENT))
        // A merge of the largest runs takes minutes, and must not block that of the newest.
        .setMaxBackgroundJobs(3)
        .setTargetFileSizeBase(TABLE_FILE_BYTES)
        .setRateLimiter(rateLimiter)
        .setBytesPerSync(WRITE_BACK_BYTES)
        // A start waits for each table's index, but not for the deletion of a compaction's
        // leftovers.
        .setMaxFileOpeningThreads(FILE_OPENING_THREAD_COUNT)
        .setAvoidUnnecessaryBlockingIO(true)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setKeepLogFileNum(2)
        .setMaxLogFileSize(1 << 20)
        .setMaxManifestFileSize(1 << 20)
        .setAllowFAllocate(false)
        .setStatsDumpPeriodSec(0)
        .setStatsPersistPeriodSec(0);
    options.getEnv().lowerThreadPoolCPUPriority(Priority.LOW);
  }

  /** Sets the rate of compaction, which is behind by {@code excessFileCount} files. */
  void paceCompaction(long excessFileCount) {
    double speedup = Math.pow(COMPACTION_SPEEDUP_PER_FILE, (double) Math.max(0, excessFileCount));
    rateLimiter.setBytesPerSecond(
        (long)
            Math.min(MIN_COMPACTION_BYTES_PER_SECOND * speedup, MAX_COMPACTION_BYTES_PER_SECOND));
  }

  Options getOptions() {
    return options;
  }

  @Override
  public void close() {
    options.close();
    compaction.close();
    filter.close();
    cache.close();
    rateLimiter.close();
  }
}
