package muster.hub.index.write;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import muster.hub.index.format.BranchSegment;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.format.IndexedLog;
import muster.hub.index.kv.OrderedStore.Pair;
import muster.hub.index.store.BufferedStore;
import muster.hub.index.store.Entries;
import muster.hub.index.table.KindTables;
import muster.proof.codec.Encoder;
import muster.protocol.replica.Branch;
import muster.protocol.replica.DamagedException;
import muster.protocol.view.Holdings;
import org.jspecify.annotations.Nullable;

/** Brings the index up to a hub's holdings, a bounded step at a time, taking units in turn. */
public final class Follower {
  private static final int MAX_RUN_RECORDS = 1024;

  /** A step takes no further run once it has this many records. */
  private static final int FULL_STEP_RECORDS = 8192;

  /** Runs are read in batches of about this many records, each on one thread. */
  private static final int BATCH_RECORDS = 512;

  /** A batch leaves its other runs for a later step once it has read this much. */
  private static final int MAX_BATCH_BYTES = 1 << 20;

  /** With fewer batches at once, other threads would only cost time. */
  private static final int MIN_SHARED_BATCHES = 4;

  /** How much of a gap to index in this round. It may be none. */
  private record Share(IndexedLog.Gap gap, int records) {}

  /** A visit to a log. It indexes one run at most, since that outdates the log's other gaps. */
  private record Visit(int ordinal, IndexedLog log, List<Share> shares) {
    int records() {
      int most = 0;
      for (Share share : shares) {
        most = Math.max(most, share.records());
      }
      return most;
    }
  }

  /**
   * What a visit has read.
   *
   * @param deferred whether it passed over a gap for another reason than damage
   */
  private record Visited(Visit visit, @Nullable ReadRun run, boolean deferred) {}

  private final BufferedStore store;
  private final IndexHelpers helpers;
  private final KindTables tables;
  private final Map<Long, IndexedLog> logs = new ConcurrentHashMap<>();

  /** Segments from the store that have not yet been matched against the replica. */
  private final Map<Long, List<BranchSegment>> unmatched;

  /** The ordinals of the logs of {@link #seen} that may have more to index. */
  private final BitSet unfinished = new BitSet();

  /** For the records of the batch in hand, when this thread reads them itself. */
  private final ByteBuffer scratch = ByteBuffer.allocate(MAX_BATCH_BYTES);

  private final Encoder postingScratch = new Encoder();

  private @Nullable Holdings seen;
  private final AtomicLong indexedRecords = new AtomicLong();
  private volatile ExposedRecords exposed;
  private int segmentCount;
  private int lastOrdinal;

  /** Whether the last step left something. */
  private boolean behind;

  private final SplittableRandom dice = new SplittableRandom(0);
  private long longestGap;
  private long longestGapThisRound;

  public Follower(
      BufferedStore store, IndexProgress stored, IndexHelpers helpers, KindTables tables) {
    this.tables = tables;
    this.store = store;
    this.helpers = helpers;
    this.exposed = ExposedRecords.decode(store.uses(IndexKeys.exposed()));
    this.unmatched = stored.segmentsByUnit();
    this.segmentCount = stored.segments().size();
    stored.segments().forEach(segment -> indexedRecords.addAndGet(segment.end() - segment.start()));
  }

  /** What readers may rely on: indexed, and matched against the replica. Any thread. */
  public Map<Long, IndexedLog> logs() {
    return logs;
  }

  /** On all branches. Any thread. */
  public long indexedRecords() {
    return indexedRecords.get();
  }

  /** Any thread. */
  public ExposedRecords exposed() {
    return exposed;
  }

  /** Returns whether another step could index more of these holdings. */
  public boolean step(Holdings holdings) {
    if (seen == null) {
      unfinished.set(0, holdings.count());
      // Until a log is matched, all of it passes for a backlog.
      for (int ordinal = 1; ordinal < holdings.count(); ordinal++) {
        var _ = matched(holdings.unitAt(ordinal), holdings.branchesAt(ordinal));
      }
    } else {
      unfinished.clear(Math.min(holdings.count(), seen.count()), seen.count());
      unfinished.or(holdings.changedSince(seen));
    }
    unfinished.clear(0);
    seen = holdings;

    int stoppedAt = Math.min(lastOrdinal, holdings.count() - 1);
    List<Visit> visits = new ArrayList<>();
    int room = planUpTo(holdings.count() - 1, FULL_STEP_RECORDS, holdings, visits);
    boolean more = index(visits, holdings);
    if (room > 0) {
      longestGap = longestGapThisRound;
      longestGapThisRound = 0;
      lastOrdinal = 0;
      visits.clear();
      room = planUpTo(stoppedAt, room, holdings, visits);
      more |= index(visits, holdings);
    }
    behind = more || (room <= 0 && !unfinished.isEmpty());
    return behind;
  }

  /** Adds visits to the next logs while there is room for records, and returns what is left. */
  private int planUpTo(int last, int room, Holdings holdings, List<Visit> visits) {
    int left = room;
    for (int next = unfinished.nextSetBit(lastOrdinal + 1);
        left > 0 && next >= 0 && next <= last;
        next = unfinished.nextSetBit(next + 1)) {
      lastOrdinal = next;
      visits.add(plan(next, matched(holdings.unitAt(next), holdings.branchesAt(next))));
      left -= visits.getLast().records();
    }
    return left;
  }

  public Pair progress(long nextEpoch) {
    List<BranchSegment> segments = new ArrayList<>(segmentCount);
    unmatched.values().forEach(segments::addAll);
    logs.values().forEach(log -> segments.addAll(log.segments()));
    return new IndexProgress(nextEpoch, segments).toPair();
  }

  private Visit plan(int ordinal, IndexedLog log) {
    List<Share> shares = new ArrayList<>(1);
    log.gaps().forEach(gap -> shares.add(new Share(gap, shareOf(gap.length()))));
    return new Visit(ordinal, log, shares);
  }

  /** Returns whether these logs have more that can be indexed. */
  private boolean index(List<Visit> visits, Holdings holdings) {
    List<List<Visit>> batches = batches(visits);
    List<CompletableFuture<List<Visited>>> reads =
        batches.size() >= MIN_SHARED_BATCHES && isFarBehind(holdings)
            ? batches.stream().map(this::readElsewhere).toList()
            : List.of();
    boolean more = false;
    for (int i = 0; i < batches.size(); i++) {
      for (Visited visited :
          reads.isEmpty() ? read(batches.get(i), scratch.clear()) : reads.get(i).join()) {
        more |= finish(visited, holdings);
      }
    }
    return more;
  }

  private CompletableFuture<List<Visited>> readElsewhere(List<Visit> batch) {
    return CompletableFuture.supplyAsync(
        () -> read(batch, ByteBuffer.allocate(0)), helpers.readers());
  }

  private boolean isFarBehind(Holdings holdings) {
    IndexCoverage coverage = new IndexCoverage(holdings, logs);
    return behind
        && unfinished.stream().mapToLong(coverage::backlogAt).sum() > helpers.maxUnhelpedRecords();
  }

  private static List<List<Visit>> batches(List<Visit> visits) {
    List<List<Visit>> batches = new ArrayList<>();
    int records = BATCH_RECORDS;
    for (Visit visit : visits) {
      if (records >= BATCH_RECORDS) {
        batches.add(new ArrayList<>());
        records = 0;
      }
      batches.getLast().add(visit);
      records += visit.records();
    }
    return batches;
  }

  private List<Visited> read(List<Visit> batch, ByteBuffer scratch) {
    List<Visited> read = new ArrayList<>(batch.size());
    long bytes = 0;
    Encoder out = new Encoder();
    for (Visit visit : batch) {
      Visited visited =
          bytes < MAX_BATCH_BYTES ? read(visit, scratch, out) : new Visited(visit, null, true);
      bytes += visited.run() == null ? 0 : visited.run().bytes();
      read.add(visited);
    }
    return read;
  }

  private Visited read(Visit visit, ByteBuffer scratch, Encoder out) {
    boolean deferred = false;
    for (Share share : visit.shares()) {
      try {
        if (share.records() > 0) {
          return new Visited(
              visit,
              ReadRun.of(share.gap(), share.records(), helpers.omitted(), scratch, out),
              deferred);
        }
        deferred = true;
      } catch (DamagedException _) {
        // Each step tries again.
      }
    }
    return new Visited(visit, null, deferred);
  }

  /** Returns whether the log has more that can be indexed. */
  private boolean finish(Visited visited, Holdings holdings) {
    Visit visit = visited.visit();
    ReadRun run = visited.run();
    boolean added = run != null && add(visit.log(), run, holdings);
    long left = run == null ? 0 : run.gap().length() - run.count();
    if (added) {
      longestGapThisRound = Math.max(longestGapThisRound, left);
    }
    boolean done = added ? visit.shares().size() == 1 && left == 0 : visit.shares().isEmpty();
    unfinished.set(visit.ordinal(), !done);
    return added ? !done : visited.deferred();
  }

  /**
   * How much of a gap to index in this round. All logs close the same part of their gaps, so that a
   * rebuild meets records roughly in the order in which they came. A past frontier then lies within
   * a few epochs, and not in another one for each unit.
   */
  private int shareOf(long gap) {
    if (longestGap <= MAX_RUN_RECORDS || gap >= longestGap) {
      return (int) Math.min(gap, MAX_RUN_RECORDS);
    }
    return (int) ((gap * MAX_RUN_RECORDS + dice.nextLong(longestGap)) / longestGap);
  }

  private IndexedLog matched(long unit, List<Branch> branches) {
    IndexedLog log = logs.get(unit);
    if (log == null || !log.branches().equals(branches)) {
      List<BranchSegment> segments =
          log == null ? unmatched.getOrDefault(unit, List.of()) : log.segments();
      log = IndexedLog.match(unit, segments, branches);
      logs.put(unit, log);
      unmatched.remove(unit);
    }
    return log;
  }

  /** Returns false if that needs a record that is damaged. */
  private boolean add(IndexedLog log, ReadRun run, Holdings holdings) {
    store.makeRoom(this::progress);
    IndexedLog.Gap gap = run.gap().numbered(segmentCount);
    try {
      Entries entries =
          new RunIndexer(store, holdings, log, gap, postingScratch).index(run.items());
      BranchSegment segment =
          gap.segment().grownTo(gap.segment().end() + run.count(), run.root(), run.quotaBytes());
      ExposedRecords nowExposed = exposed.after(run, holdings.roster());
      if (nowExposed.count() > exposed.count()) {
        entries.put(IndexKeys.exposed(), nowExposed.encode());
      }
      // All that can fail is done, so the entries and the segment's new end go in together.
      store.add(entries);
      exposed = nowExposed;
      store.touches().note(entries.touched(), holdings);
      indexedRecords.addAndGet(run.count());
      segmentCount = Math.max(segmentCount, segment.id() + 1);
      tables.note(log.unit(), entries, () -> logs.put(log.unit(), log.with(segment, gap.branch())));
      return true;
    } catch (DamagedException _) {
      return false;
    }
  }
}
