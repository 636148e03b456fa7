package muster.hub.index;

import java.lang.System.Logger.Level;
import java.util.Map;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import muster.hub.index.answer.Lookup;
import muster.hub.index.format.Tuning;
import muster.hub.index.judge.QuerySource;
import muster.hub.index.kv.StoreException;
import muster.hub.index.kv.StoreHome;
import muster.hub.index.write.ExposedRecords;
import muster.hub.index.write.IndexCoverage;
import muster.hub.index.write.IndexHelpers;
import muster.proof.log.Frontier;
import muster.proof.merge.Answer;
import muster.proof.merge.Query;
import muster.proof.merge.Series;
import muster.proof.roster.Roster;
import muster.protocol.replica.DamagedException;
import muster.protocol.view.Holdings;
import org.jspecify.annotations.Nullable;

/**
 * The query index with no thread or clock of its own. One thread calls {@link #step}, {@link
 * #resumeWrites} and {@link #close}; any thread may ask for answers.
 *
 * <p>It starts again from nothing when its store is corrupt, is of another version, or has a record
 * that the replica lacks.
 */
public final class Index implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(Index.class.getName());

  private final StoreHome home;
  private final Tuning tuning;
  private final IndexHelpers helpers;

  /** Readers hold this while they use the store, so that it is not closed under them. */
  private final ReadWriteLock inUse = new ReentrantReadWriteLock();

  private volatile @Nullable OpenIndex open;

  /** An index that does all its work within {@link #step}. */
  public Index(StoreHome home) {
    this(home, Tuning.DEFAULT, IndexHelpers.NONE);
  }

  /** Opens nothing until the first step. */
  public Index(StoreHome home, Tuning tuning, IndexHelpers helpers) {
    this.home = home;
    this.tuning = tuning;
    this.helpers = helpers;
  }

  /**
   * Indexes a bounded part of the holdings, which must be no older than those of the last step.
   *
   * @return whether another step could index more of them
   * @throws StoreException if the store cannot be used just now
   */
  public boolean step(Holdings holdings) {
    try {
      OpenIndex index = open;
      if (index == null) {
        index = new OpenIndex(home, tuning, helpers);
        open = index;
      }
      return index.step(holdings);
    } catch (StoreException e) {
      if (!e.corrupt()) {
        throw e;
      }
      LOG.log(Level.WARNING, "Rebuilding the query index from the records: " + e.getMessage());
      close();
      home.erase();
      return true;
    }
  }

  /**
   * Answers a query, or returns null if the index does not reflect the whole frontier.
   *
   * @param roster the roster at that frontier
   * @throws DamagedException if the answer needs a record that the replica cannot read
   * @throws StoreException if the store cannot be read just now
   */
  public @Nullable Answer answer(Query query, Frontier frontier, Roster roster) {
    return read(frontier, roster, source -> new Lookup(query, source.answering(query)).answer());
  }

  public <T> @Nullable T read(Frontier frontier, Roster roster, Function<QuerySource, T> reader) {
    return ifOpen(index -> index.read(frontier, roster, reader));
  }

  ExposedRecords exposed() {
    OpenIndex index = open;
    return index == null ? ExposedRecords.NONE : index.exposed();
  }

  /** See {@code HeavySeries.next}. */
  @Nullable Series heavyAfter(@Nullable Series after) {
    return ifOpen(index -> index.heavyAfter(after));
  }

  public <T> @Nullable T ifOpen(Function<OpenIndex, @Nullable T> reader) {
    inUse.readLock().lock();
    try {
      OpenIndex index = open;
      return index == null ? null : reader.apply(index);
    } finally {
      inUse.readLock().unlock();
    }
  }

  /** About how many of the held records are not yet indexed. */
  public long backlogRecords(Holdings holdings) {
    return coverage(holdings).backlogRecords();
  }

  /** Whether it has had nothing left to do at some time since it was opened or erased. */
  boolean hasCaughtUp() {
    OpenIndex index = open;
    return index != null && index.hasCaughtUp();
  }

  /** About the backlog, from totals alone. Forks can make it less. */
  long roughBacklogRecords(Holdings holdings) {
    OpenIndex index = open;
    long indexed = index == null ? 0 : index.indexedRecords();
    return Math.max(0, holdings.records() - holdings.sizeAt(0) - indexed);
  }

  /** As much of a frontier as is both held and reflected. It keeps that frontier's roster. */
  public Frontier reflected(Holdings holdings, Frontier limit) {
    return coverage(holdings).within(limit);
  }

  /** Why new entries are being kept in memory instead of on disk, or null if they are not. */
  public @Nullable String writesRefused() {
    OpenIndex index = open;
    StoreException refusal = index == null ? null : index.writeFailure();
    return refusal == null ? null : String.valueOf(refusal.getMessage());
  }

  /**
   * If the store has refused writes and there is room now, closes it. The next steps open it again
   * and index what it lacks.
   */
  public void resumeWrites() {
    if (writesRefused() != null && home.hasRoom()) {
      close();
    }
  }

  @Override
  public void close() {
    OpenIndex index = open;
    inUse.writeLock().lock();
    try {
      open = null;
    } finally {
      inUse.writeLock().unlock();
    }
    if (index != null) {
      index.close();
    }
  }

  private IndexCoverage coverage(Holdings holdings) {
    OpenIndex index = open;
    return new IndexCoverage(holdings, index == null ? Map.of() : index.logs());
  }
}
