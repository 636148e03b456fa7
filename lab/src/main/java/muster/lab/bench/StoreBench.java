package muster.lab.bench;

import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.LockSupport;
import muster.hub.pace.LastingLag;
import muster.hub.store.Store;
import muster.hub.store.StoreLimits;
import muster.hub.store.StoreThreads;
import muster.io.disk.FolderDisk;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Signature;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Op;
import muster.proof.log.Seal;
import muster.proof.tree.Peaks;
import muster.protocol.node.Event;
import muster.protocol.replica.Branch;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Measures the store alone: opens it, writes, reads, and exits without closing it. The next run on
 * the same folder therefore times a start after a crash.
 */
@Command(name = "StoreBench", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class StoreBench implements Callable<Integer> {
  private static final Signature SIGNATURE = Signature.of(new byte[Signature.BYTES]);
  private static final byte[] VALUE = {'1'};
  private static final long MAX_UNSYNCED_BYTES = 32 << 20;
  private static final int PROBES = 40_000;

  @Parameters(description = "The store's folder. It is left in place.")
  private Path folder;

  @Option(names = "--records", description = "How many records to add.")
  private long records = 600_000;

  @Option(names = "--rate", description = "Records a second; 0 for as many as it takes.")
  private long rate = 20_000;

  @Option(names = "--run", description = "The mean number of records in a run.")
  private double meanRun = 20.0 / 12;

  @Option(names = "--bytes", description = "The payload of each record.")
  private int payloadBytes = 700;

  @Option(names = "--units", description = "How many logs there are, written with skew 0.5.")
  private int units = 900;

  @Option(names = "--scrub", description = "End with a whole pass of the scrubber, unpaced.")
  private boolean scrub;

  private final SplittableRandom random = new SplittableRandom(1);
  private final NavigableMap<Long, Long> nanosByMark = new ConcurrentSkipListMap<>();
  private final List<Long> syncNanos = new ArrayList<>();
  private final Branch[] recent = new Branch[4_000];
  private final List<FieldRecord> pool = new ArrayList<>();
  private long appendNanos;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new StoreBench()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    long startNanos = System.nanoTime();
    Store store = Store.open(FolderDisk.at(folder), StoreLimits.DEFAULT);
    long held = store.units().stream().mapToLong(unit -> first(store, unit).size()).sum();
    print("open: %,d records in %.2f s", held, (System.nanoTime() - startNanos) / 1e9);
    StoreThreads.start(store, new LastingLag(), this::onEvent, RuntimeException::printStackTrace);
    if (records > 0) {
      write(store);
      probeRecentRoots(store);
    }
    probeOldRecords(store);
    if (scrub) {
      store.scrub(Long.MAX_VALUE);
      startNanos = System.nanoTime();
      store.scrub(Long.MAX_VALUE);
      print(
          "scrub: %.0f MB/s", store.status().diskBytes() * 1e3 / (System.nanoTime() - startNanos));
    }
    printMemory();
    return 0;
  }

  private void write(Store store) {
    long diskBytes = store.status().diskBytes();
    long startNanos = System.nanoTime();
    long written = 0;
    for (long runs = 0; written < records; runs++) {
      long dueNanos = rate == 0 ? startNanos : startNanos + (long) (written * 1e9 / rate);
      while (System.nanoTime() < dueNanos || store.unsyncedBytes() > MAX_UNSYNCED_BYTES) {
        LockSupport.parkNanos(1_000_000);
      }
      int count = (int) (meanRun + random.nextDouble());
      recent[(int) (runs % recent.length)] = appendRun(store, count);
      written += count;
      if (runs % 16 == 0) {
        nanosByMark.put(store.mark(), System.nanoTime());
      }
    }
    while (store.status().syncedMark() < store.mark()) {
      LockSupport.parkNanos(1_000_000);
    }
    print("write: %,.0f records/s", written * 1e9 / (System.nanoTime() - startNanos));
    print(
        "µs a record: %.2f in append, %.2f of CPU on the store's threads",
        appendNanos / 1e3 / written, storeThreadNanos() / 1e3 / written);
    synchronized (syncNanos) {
      printSpread("append to synced", syncNanos.stream().mapToLong(Long::longValue).toArray());
    }
    double bytes = (store.status().diskBytes() - diskBytes) / (double) written;
    print("disk: %.1f bytes a record, of which %d are the record", bytes, record().encodedSize());
  }

  private Branch appendRun(Store store, int count) {
    long unit = 1 + (long) (units * Math.pow(random.nextDouble(), 2));
    List<Branch> log = store.branches(unit);
    Branch base = log.isEmpty() ? null : log.getFirst();
    List<FieldRecord> run = new ArrayList<>(count);
    while (run.size() < count) {
      run.add(record());
    }
    Peaks before = base == null ? Peaks.EMPTY : base.peaks();
    Hash root = before.appendAll(FieldRecord.leafHashes(run)).root();
    Seal seal = Seal.of(new Head(unit, before.size() + count, root, 0, SIGNATURE));
    long startNanos = System.nanoTime();
    Branch grown = store.append(base, before.size(), run, seal, root);
    appendNanos += System.nanoTime() - startNanos;
    return grown;
  }

  /** Flat out, records are reused, or making them would be the limit. */
  private FieldRecord record() {
    if (rate == 0 && pool.size() == 4096) {
      return pool.get(random.nextInt(pool.size()));
    }
    byte[] blob = new byte[payloadBytes];
    random.nextBytes(blob);
    FieldRecord record =
        FieldRecord.of("supply", "key-1234", Op.ADD, 0, "", List.of(), VALUE, blob);
    if (rate == 0) {
      pool.add(record);
    }
    return record;
  }

  private void onEvent(Event event) {
    if (event instanceof Event.Synced(long mark)) {
      Map<Long, Long> done = nanosByMark.headMap(mark, true);
      synchronized (syncNanos) {
        done.values().forEach(nanos -> syncNanos.add(System.nanoTime() - nanos));
      }
      done.clear();
    }
  }

  /** What a proof asks: roots at the ends of the last runs. */
  private void probeRecentRoots(Store store) {
    long[] nanos = new long[20];
    for (int round = 0; round < nanos.length; round++) {
      long startNanos = System.nanoTime();
      for (int probe = 0; probe < PROBES; probe++) {
        Branch old = recent[probe % recent.length];
        if (old != null && !first(store, old.unit()).holds(old.size(), old.root())) {
          throw new IllegalStateException("a wrong root in " + old);
        }
      }
      nanos[round] = System.nanoTime() - startNanos;
    }
    printSpread("40,000 recent roots", nanos);
  }

  private void probeOldRecords(Store store) {
    List<Long> written = store.units();
    long[] nanos = new long[written.isEmpty() ? 0 : PROBES / 4];
    for (int probe = 0; probe < nanos.length; probe++) {
      Branch branch = first(store, written.get(random.nextInt(written.size())));
      long position = random.nextLong(branch.size());
      long startNanos = System.nanoTime();
      branch.rootAt(position);
      branch.read(position, position + 1, 1);
      nanos[probe] = System.nanoTime() - startNanos;
    }
    printSpread("an old root and its record", nanos);
  }

  private static Branch first(Store store, long unit) {
    return store.branches(unit).getFirst();
  }

  private static long storeThreadNanos() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("store-"))
        .mapToLong(
            thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
        .sum();
  }

  private static void printMemory() {
    for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      print(
          "%s: %d collections, %d ms",
          collector.getName(), collector.getCollectionCount(), collector.getCollectionTime());
    }
    ManagementFactory.getMemoryMXBean().gc();
    print(
        "live heap: %d MB",
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20);
  }

  private static void printSpread(String what, long[] nanos) {
    if (nanos.length > 0) {
      Arrays.sort(nanos);
      print(
          "%s: p50 %.3f ms, p99 %.3f ms",
          what, nanos[nanos.length / 2] / 1e6, nanos[(int) (nanos.length * 0.99)] / 1e6);
    }
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static void print(String format, Object... values) {
    System.out.println(format.formatted(values));
  }
}
