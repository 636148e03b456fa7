package muster.hub.index.kv;

import java.util.concurrent.CompletableFuture;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.Env;
import org.rocksdb.Filter;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.Priority;

/**
 * How RocksDB is set up. Its memory is the write buffers and the block cache, which both fill on
 * demand. Block indexes and filters live in that cache, so memory does not grow with the data.
 */
final class RocksSettings implements AutoCloseable {
  /** Below the size of an epoch, so that its sorted keys go into an empty write buffer. */
  private static final long WRITE_BUFFER_BYTES = 2 << 20;

  private static final int WRITE_BUFFERS = 2;
  private static final long BLOCK_CACHE_BYTES = 32 << 20;

  private final Cache cache = new LRUCache(BLOCK_CACHE_BYTES, 3, false, 0.3);
  private final Filter filter = new BloomFilter(10);
  private final Options options = new Options();

  RocksSettings() {
    startCompactor();
    options
        .setCreateIfMissing(true)
        // With no log, only this makes RocksDB promise that a crash leaves a prefix of the writes.
        .setAtomicFlush(true)
        .setWriteBufferSize(WRITE_BUFFER_BYTES)
        .setMaxWriteBufferNumber(WRITE_BUFFERS)
        .setAllowConcurrentMemtableWrite(false)
        .setCompressionType(CompressionType.NO_COMPRESSION)
        .setCompactionStyle(CompactionStyle.LEVEL)
        // Each merge of new epochs rewrites the whole first level, so that is kept small.
        .setLevel0FileNumCompactionTrigger(8)
        .setMaxBytesForLevelBase(48 << 20)
        .setMaxBytesForLevelMultiplier(5)
        .setTargetFileSizeBase(32 << 20)
        .setMaxBackgroundJobs(2)
        // Written out in small steps, so that a flush does not hold up the syncs of records.
        .setBytesPerSync(1 << 20)
        .setAllowFAllocate(false)
        .setMaxOpenFiles(512)
        .setMaxFileOpeningThreads(1)
        .setStatsDumpPeriodSec(0)
        .setStatsPersistPeriodSec(0)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setKeepLogFileNum(2)
        .setMaxLogFileSize(1 << 20)
        .setTableFormatConfig(
            new BlockBasedTableConfig()
                .setBlockCache(cache)
                .setBlockSize(16 << 10)
                .setFilterPolicy(filter)
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setPartitionFilters(true)
                .setCacheIndexAndFilterBlocks(true)
                .setCacheIndexAndFilterBlocksWithHighPriority(true)
                .setPinTopLevelIndexAndFilter(true));
  }

  /**
   * RocksDB's thread gets the priority of the one that starts it. Its own way of lowering that is
   * to run only on an idle core, which a busy hub may never have.
   */
  @SuppressWarnings("ThreadPriorityCheck") // Only speed depends on it.
  private static void startCompactor() {
    Env env = Env.getDefault();
    Runnable startThread = () -> env.setBackgroundThreads(1, Priority.LOW);
    CompletableFuture.runAsync(
            startThread, task -> Thread.ofPlatform().priority(Thread.MIN_PRIORITY).start(task))
        .join();
  }

  Options options() {
    return options;
  }

  @Override
  public void close() {
    options.close();
    filter.close();
    cache.close();
  }
}
