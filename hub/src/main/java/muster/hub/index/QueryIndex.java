package muster.hub.index;

import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import muster.hub.index.answer.DeniedSupersedes;
import muster.hub.index.answer.FieldScan;
import muster.hub.index.answer.Lookup;
import muster.hub.index.answer.PagePrefetch;
import muster.hub.index.format.Tuning;
import muster.hub.index.judge.MissedCopies;
import muster.hub.index.judge.QuerySource;
import muster.hub.index.kv.RocksHome;
import muster.hub.index.kv.StoreException;
import muster.hub.index.kv.StoreHome;
import muster.hub.index.store.KindScan;
import muster.hub.index.store.Prefetch;
import muster.hub.index.write.ExposedRecords;
import muster.hub.index.write.IndexHelpers;
import muster.hub.index.write.OmittedRecords;
import muster.proof.codec.MalformedException;
import muster.proof.log.Frontier;
import muster.proof.log.RecordId;
import muster.proof.merge.Answer;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.merge.Series;
import muster.proof.roster.Roster;
import muster.protocol.replica.DamagedException;
import muster.protocol.view.Holdings;
import org.jspecify.annotations.Nullable;

/** Runs an {@link Index} on its own thread, and lets readers wait for it. Thread-safe. */
public final class QueryIndex implements AutoCloseable {
  /** A reader's turn, which another may use until this is closed. */
  public interface Loan extends AutoCloseable {
    @Override
    void close();
  }

  private static final System.Logger LOG = System.getLogger(QueryIndex.class.getName());

  /** A longer backlog is not worth a query's wait. */
  public static final long MAX_AWAITED_RECORDS = 500_000;

  /** A hub that is short of CPU indexes this many well within a query's wait. */
  private static final long MAX_PUT_OFF_RECORDS = 100_000;

  /**
   * While no query is near, this many records gather for a step. Most of the cost of a short run is
   * that of finding its log, and a query that comes after all waits a few milliseconds.
   */
  private static final int GATHER_RECORDS = 6_000;

  private static final Duration MAX_GATHER = Duration.ofMillis(500);
  private static final Duration POLL = Duration.ofMillis(50);

  /** How often an idle index looks again, for repaired records and for room on the disk. */
  private static final Duration RETRY = Duration.ofSeconds(1);

  /** Reopening costs the entries that were in memory, so it is not tried at every retry. */
  private static final Duration REOPEN = Duration.ofSeconds(10);

  /** More would outrun the thread that writes epochs. */
  private static final int MAX_READERS = 4;

  private static final int MAX_KNOWN_KINDS = 1024;

  /** An epoch takes a quarter of a second of CPU, and nobody waits for it. */
  @SuppressWarnings("ThreadPriorityCheck") // Only speed depends on it.
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform()
              .daemon()
              .name("query-index-writer")
              .priority(Thread.MIN_PRIORITY)
              .factory());

  /** A rebuild must leave the cores to live records. So no query may wait for these threads. */
  @SuppressWarnings("ThreadPriorityCheck") // Only speed depends on it.
  private final ExecutorService readers =
      Executors.newFixedThreadPool(
          Math.min(Runtime.getRuntime().availableProcessors(), MAX_READERS),
          Thread.ofPlatform()
              .daemon()
              .name("query-index-", 1)
              .priority(Thread.MIN_PRIORITY)
              .factory());

  private final ExecutorService prefetchers =
      Executors.newFixedThreadPool(
          Prefetch.THREADS, Thread.ofPlatform().daemon().name("query-prefetch-", 1).factory());

  private final Index index;
  private final Thread thread = new Thread(this::run, "query-index");
  private final Preparer preparer;
  private final Set<String> knownKinds = ConcurrentHashMap.newKeySet();
  private final LongReads longReads;
  private final QuestionThreads questions;
  private final AtomicInteger waiting = new AtomicInteger();
  private volatile @Nullable Holdings holdings;
  private volatile @Nullable Holdings gatheringSince;
  private volatile CountDownLatch nextStep = new CountDownLatch(1);
  private volatile @Nullable String trouble;
  private volatile boolean givingWay;
  private volatile boolean queryExpected;
  private volatile boolean idle;
  private volatile boolean closed;

  private QueryIndex(StoreHome home, Supplier<? extends Loan> lendTurn, OmittedRecords omitted) {
    this.longReads = new LongReads(lendTurn);
    this.questions = new QuestionThreads(lendTurn);
    this.index =
        new Index(
            home,
            Tuning.DEFAULT.staggered(new SplittableRandom()),
            new IndexHelpers(writer, readers, prefetchers, MAX_AWAITED_RECORDS, omitted));
    this.preparer = new Preparer(this, index, () -> givingWay ? null : holdings);
  }

  /**
   * Starts an index that has this folder to itself. Deleting the folder loses only time.
   *
   * @param lendTurn called on a reader's thread when its read turns out to be long
   */
  public static QueryIndex start(Path folder, Supplier<? extends Loan> lendTurn) {
    return new QueryIndex(new RocksHome(folder), lendTurn, OmittedRecords.NONE).started(true);
  }

  /** For readers who take no turns. */
  public static QueryIndex start(StoreHome home) {
    return new QueryIndex(home, () -> () -> {}, OmittedRecords.NONE).started(true);
  }

  /** For one command. It prepares nothing for questions that may come later. */
  public static QueryIndex startBriefly(StoreHome home, OmittedRecords omitted) {
    return new QueryIndex(home, () -> () -> {}, omitted).started(false);
  }

  private QueryIndex started(boolean prepares) {
    thread.setDaemon(true);
    thread.start();
    if (prepares) {
      preparer.start();
    }
    return this;
  }

  /** Says what the hub now holds on disk. Never blocks. */
  public void follow(Holdings durable) {
    Holdings before = holdings;
    holdings = durable;
    if (!durable.equals(before) && (idle || waiting.get() > 0)) {
      LockSupport.unpark(thread);
    }
  }

  /** Has what is held indexed now, so that a query will not wait. Never blocks. */
  public void expectQuery() {
    if (Objects.equals(holdings, gatheringSince)) {
      return;
    }
    queryExpected = true;
    if (!idle) {
      LockSupport.unpark(thread);
    }
  }

  /**
   * While this is on, it indexes only when a query is waiting, or else one would wait too long.
   * Never blocks.
   *
   * @param lackedRecords how many the hub lacks. With very many, no answer is complete anyway.
   */
  public void giveWay(boolean on, long lackedRecords) {
    givingWay =
        on
            && (lackedRecords > MAX_PUT_OFF_RECORDS
                || (isFollowing() && roughBacklogRecords() < MAX_PUT_OFF_RECORDS));
  }

  /**
   * Answers a query at a frontier that the hub holds, once the index reflects all of it.
   *
   * @param roster the roster at that frontier
   * @throws IndexBehindException if that takes longer than {@code wait}, or the index is unreadable
   * @throws MalformedException if only an audit still {@link Query#isAnswered answers} it
   * @throws DamagedException if the answer needs a record that the replica cannot read
   */
  public Answer answer(Query query, Frontier frontier, Roster roster, Duration wait) {
    Function<QuerySource, Answer> reader =
        source -> PagePrefetch.answer(query, source.answering(query), prefetchers);
    return query instanceof Query.Select || query instanceof Query.Contested
        ? readAside(frontier, roster, wait, reader)
        : read(frontier, roster, wait, reader);
  }

  /** Whether it reflects all of a frontier that the hub holds, or comes to within the wait. */
  public boolean reaches(Frontier frontier, Roster roster, Duration wait) {
    try {
      return read(frontier, roster, wait, _ -> true);
    } catch (IndexBehindException _) {
      return false;
    }
  }

  /**
   * The doubts of a prefix that are on the series past {@code after} and up to {@code last}. A null
   * is no bound.
   */
  public Answer doubtsBetween(
      Query.Doubts query,
      @Nullable Series after,
      @Nullable Series last,
      Frontier frontier,
      Roster roster) {
    return readNow(
        frontier,
        roster,
        source -> Lookup.doubtsBetween(query, after, last, source.answering(query)));
  }

  /** Whether any record has that kind, at the frontier or beyond it. */
  public boolean hasKind(String kind, Frontier frontier, Roster roster) {
    boolean found =
        knownKinds.contains(kind)
            || readNow(frontier, roster, source -> KindScan.has(source.store(), kind));
    if (found && knownKinds.size() < MAX_KNOWN_KINDS) {
      knownKinds.add(kind);
    }
    return found;
  }

  /** The first wanted kinds after that one, if any. They include all those of the frontier. */
  public List<String> kinds(
      @Nullable String after,
      Predicate<String> wanted,
      int limit,
      Frontier frontier,
      Roster roster) {
    return readNow(
        frontier, roster, source -> KindScan.first(source.store(), after, wanted, limit));
  }

  /**
   * Some fields that the kind's records have, with all of the sought ones that any has. Null if the
   * kind has no record.
   */
  public @Nullable Set<String> fieldsOf(
      String kind, Set<String> sought, Frontier frontier, Roster roster) {
    return readAside(
            frontier,
            roster,
            Duration.ZERO,
            source -> Optional.ofNullable(FieldScan.of(kind, sought, source)))
        .orElse(null);
  }

  /** For a read that may pass over a whole kind. */
  private <T> T readAside(
      Frontier frontier, Roster roster, Duration wait, Function<QuerySource, T> reader) {
    var _ = read(frontier, roster, wait, _ -> true);
    T answer =
        questions.run(pace -> {
          try {
            return index.read(frontier, roster, source -> reader.apply(source.pacedBy(pace)));
          } catch (StoreException e) {
            throw behind(e.getMessage());
          }
        });
    if (answer == null) {
      throw behind(trouble);
    }
    return answer;
  }

  <T> T readNow(Frontier frontier, Roster roster, Function<QuerySource, T> reader) {
    return read(frontier, roster, Duration.ZERO, reader);
  }

  private <T> T read(
      Frontier frontier, Roster roster, Duration wait, Function<QuerySource, T> reader) {
    long deadlineNanos = System.nanoTime() + wait.toNanos();
    try {
      while (true) {
        CountDownLatch step = nextStep;
        T answer =
            longReads.run(work ->
                closed
                    ? null
                    : index.read(frontier, roster, source -> reader.apply(source.limitedTo(work))));
        if (answer != null) {
          return answer;
        }
        if (closed || !await(step, deadlineNanos - System.nanoTime())) {
          throw behind(trouble);
        }
      }
    } catch (StoreException e) {
      throw behind(e.getMessage());
    }
  }

  /**
   * The highest frontier within a held one at which {@link #answer} need not wait. It has the same
   * roster, and size 0 for a unit of which nothing is indexed.
   */
  public Frontier reflected(Holdings held, Frontier limit) {
    return index.reflected(held, limit);
  }

  /** About how many held records are not yet indexed, but for the few that are left to gather. */
  public long backlogRecords() {
    Holdings since = gatheringSince;
    Holdings held = since != null ? since : holdings;
    return held == null ? 0 : index.backlogRecords(held);
  }

  /** About how many held records are not yet indexed. It looks at no log. */
  public long roughBacklogRecords() {
    Holdings held = holdings;
    return held == null ? 0 : index.roughBacklogRecords(held);
  }

  /**
   * For each row of an answer at this frontier, any records that it lists and may not supersede. It
   * throws as {@link #answer} does, at once.
   */
  public Map<RecordId, List<RecordId>> supersedesDenied(
      Answer answer, Frontier frontier, Roster roster) {
    boolean ofLimitedUnit =
        answer.results().stream()
            .filter(row -> row instanceof Report || row instanceof Result.Log)
            .flatMap(Result::ids)
            .anyMatch(id -> roster.grants(id.unit()) != null);
    return ofLimitedUnit
        ? readNow(frontier, roster, source -> DeniedSupersedes.in(answer, source))
        : Map.of();
  }

  /**
   * The first few {@link MissedCopies} of each series. It throws as {@link #answer} does, at once.
   */
  public Map<Series, List<RecordId>> missedCopies(
      List<Series> among, int limit, Frontier frontier, Roster roster) {
    return roster.protections().isEmpty() || among.isEmpty()
        ? Map.of()
        : readNow(
            frontier,
            roster,
            source ->
                among.stream()
                    .collect(
                        Collectors.toMap(one -> one, one -> MissedCopies.in(one, limit, source))));
  }

  /** Among those that were indexed while their kinds were protected. It never waits. */
  public ExposedRecords exposed() {
    return index.exposed();
  }

  /**
   * Whether it is too far behind for a query to wait, or is behind and cannot go on. A rebuild
   * counts to its end, since a slow machine may need minutes for what a query would wait for.
   */
  public boolean isOutOfReach() {
    return backlogRecords() > (isFollowing() ? MAX_AWAITED_RECORDS : 0);
  }

  private boolean isFollowing() {
    return trouble == null && index.hasCaughtUp();
  }

  /** Stops the thread, and writes out what is in memory so that the next start is quick. */
  @Override
  public void close() {
    closed = true;
    LockSupport.unpark(thread);
    preparer.stop();
    questions.close();
    try {
      thread.join();
      preparer.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean await(CountDownLatch step, long nanos) {
    waiting.incrementAndGet();
    try {
      if (!idle) {
        LockSupport.unpark(thread);
      }
      return nanos > 0 && step.await(nanos, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    } finally {
      waiting.decrementAndGet();
    }
  }

  private IndexBehindException behind(@Nullable String cause) {
    return new IndexBehindException(
        cause != null
            ? "the query index cannot be used: " + cause
            : "the query index is still " + roughBacklogRecords() + " records behind");
  }

  private void run() {
    long reopenNanos = System.nanoTime();
    while (!closed) {
      queryExpected = false;
      Holdings held = holdings;
      if (System.nanoTime() - reopenNanos >= 0) {
        index.resumeWrites();
        reopenNanos = System.nanoTime() + REOPEN.toNanos();
      }
      if (givingWay && waiting.get() == 0) {
        LockSupport.parkNanos(POLL.toNanos());
      } else if (held == null || !step(held)) {
        rest(held);
      }
    }
    index.close();
    writer.close();
    readers.close();
    prefetchers.close();
    nextStep.countDown();
  }

  /** Returns whether there is more to do at once. */
  private boolean step(Holdings held) {
    try {
      boolean more = index.step(held);
      report(index.writesRefused(), null);
      CountDownLatch done = nextStep;
      nextStep = new CountDownLatch(1);
      done.countDown();
      return more;
    } catch (RuntimeException e) {
      report(String.valueOf(e.getMessage()), e instanceof StoreException ? null : e);
      return false;
    }
  }

  private void report(@Nullable String now, @Nullable Throwable bug) {
    if (now != null && !now.equals(trouble)) {
      LOG.log(Level.WARNING, "The query index cannot write, and will keep trying: " + now, bug);
    }
    trouble = now;
  }

  private void rest(@Nullable Holdings indexed) {
    long endNanos = System.nanoTime() + MAX_GATHER.toNanos();
    gatheringSince = indexed;
    while (!isStepDue(indexed) && System.nanoTime() - endNanos < 0) {
      LockSupport.parkNanos(POLL.toNanos());
    }
    gatheringSince = null;
    idle = true;
    if (!closed && Objects.equals(holdings, indexed)) {
      LockSupport.parkNanos(RETRY.toNanos());
    }
    idle = false;
  }

  private boolean isStepDue(@Nullable Holdings indexed) {
    Holdings held = holdings;
    return closed
        || queryExpected
        || waiting.get() > 0
        || indexed == null
        || Objects.requireNonNull(held).records() - indexed.records() >= GATHER_RECORDS;
  }
}
