package muster.hub.index;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import muster.hub.index.kv.OrderedStore.Pair;
import muster.proof.log.Entry;
import muster.protocol.replica.Branch;
import muster.protocol.replica.DamagedException;
import muster.protocol.view.Holdings;
import org.jspecify.annotations.Nullable;

/** Brings the index up to a hub's holdings, a bounded step at a time, taking units in turn. */
final class Follower {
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
  private final Map<Long, IndexedLog> logs = new ConcurrentHashMap<>();

  /** Strands from the store that have not yet been matched against the replica. */
  private final Map<Long, List<Strand>> unmatched;

  /** By ordinal on {@link #roster}: the branches, if they were wholly indexed at the last look. */
  private List<@Nullable List<Branch>> finished = List.of();

  private @Nullable Entry roster;
  private int strandCount;
  private int lastOrdinal;

  /** Whether the last step left something. */
  private boolean behind;

  private final SplittableRandom dice = new SplittableRandom(0);
  private long longestGap;
  private long longestGapThisRound;

  Follower(BufferedStore store, IndexProgress stored, IndexHelpers helpers) {
    this.store = store;
    this.helpers = helpers;
    this.unmatched = stored.strandsByUnit();
    this.strandCount = stored.strands().size();
  }

  /** What readers may rely on: indexed, and matched against the replica. Any thread. */
  Map<Long, IndexedLog> logs() {
    return logs;
  }

  /** Returns whether another step could index more of these holdings. */
  boolean step(Holdings holdings) {
    if (!holdings.roster().entry().equals(roster)) {
      roster = holdings.roster().entry();
      finished = new ArrayList<>(Collections.nCopies(holdings.count(), null));
    }
    int units = holdings.count() - 1;
    List<Visit> visits = new ArrayList<>();
    int records = 0;
    int visited = 0;
    boolean more = false;
    for (; visited < units && records < FULL_STEP_RECORDS; visited++) {
      lastOrdinal = lastOrdinal % units + 1;
      if (lastOrdinal == 1) {
        more |= index(visits, holdings);
        visits.clear();
        longestGap = longestGapThisRound;
        longestGapThisRound = 0;
      }
      List<Branch> branches = holdings.branchesAt(lastOrdinal);
      if (!branches.equals(finished.get(lastOrdinal))) {
        visits.add(plan(lastOrdinal, matched(holdings.unitAt(lastOrdinal), branches)));
        records += visits.getLast().records();
      }
    }
    behind = index(visits, holdings) || more || visited < units;
    return behind;
  }

  Pair progress(long nextEpoch) {
    List<Strand> strands = new ArrayList<>(strandCount);
    unmatched.values().forEach(strands::addAll);
    logs.values().forEach(log -> strands.addAll(log.strands()));
    return new IndexProgress(nextEpoch, strands).toPair();
  }

  private Visit plan(int ordinal, IndexedLog log) {
    List<Share> shares = new ArrayList<>(1);
    log.gaps().forEach(gap -> shares.add(new Share(gap, shareOf(gap.length()))));
    return new Visit(ordinal, log, shares);
  }

  /** Returns whether these logs have more that can be indexed. */
  private boolean index(List<Visit> visits, Holdings holdings) {
    List<List<Visit>> batches = batches(visits);
    Executor reader =
        batches.size() >= MIN_SHARED_BATCHES && isFarBehind(holdings)
            ? helpers.readers()
            : Runnable::run;
    List<CompletableFuture<List<Visited>>> reads =
        batches.stream()
            .map(batch -> CompletableFuture.supplyAsync(() -> read(batch), reader))
            .toList();
    boolean more = false;
    for (CompletableFuture<List<Visited>> read : reads) {
      for (Visited visited : read.join()) {
        more |= finish(visited, holdings);
      }
    }
    return more;
  }

  private boolean isFarBehind(Holdings holdings) {
    return behind
        && new IndexCoverage(holdings, logs).backlogRecords() > helpers.maxUnhelpedRecords();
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

  private static List<Visited> read(List<Visit> batch) {
    List<Visited> read = new ArrayList<>(batch.size());
    long bytes = 0;
    for (Visit visit : batch) {
      Visited visited = bytes < MAX_BATCH_BYTES ? read(visit) : new Visited(visit, null, true);
      bytes += visited.run() == null ? 0 : visited.run().bytes();
      read.add(visited);
    }
    return read;
  }

  private static Visited read(Visit visit) {
    boolean deferred = false;
    for (Share share : visit.shares()) {
      try {
        if (share.records() > 0) {
          return new Visited(visit, ReadRun.of(share.gap(), share.records()), deferred);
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
    long left = run == null ? 0 : run.gap().length() - run.items().size();
    if (added) {
      longestGapThisRound = Math.max(longestGapThisRound, left);
    }
    boolean done = added ? visit.shares().size() == 1 && left == 0 : visit.shares().isEmpty();
    finished.set(visit.ordinal(), done ? visit.log().branches() : null);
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
      List<Strand> strands = log == null ? unmatched.getOrDefault(unit, List.of()) : log.strands();
      log = IndexedLog.match(unit, strands, branches);
      logs.put(unit, log);
      unmatched.remove(unit);
    }
    return log;
  }

  /** Returns false if that needs a record that is damaged. */
  private boolean add(IndexedLog log, ReadRun run, Holdings holdings) {
    store.makeRoom(this::progress);
    IndexedLog.Gap gap = run.gap().numbered(strandCount);
    try {
      Entries entries = new RunIndexer(store, holdings, log, gap).index(run.items());
      Strand strand = gap.strand().grownTo(gap.strand().end() + run.items().size(), run.root());
      // All that can fail is done, so the entries and the strand's new end go in together.
      store.add(entries);
      store.judgements().touches().note(entries.touched(), holdings);
      strandCount = Math.max(strandCount, strand.id() + 1);
      logs.put(log.unit(), log.with(strand, gap.branch()));
      return true;
    } catch (DamagedException _) {
      return false;
    }
  }
}
