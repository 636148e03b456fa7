package muster.hub.index;

import java.util.Map;
import java.util.function.Function;
import muster.hub.index.format.IndexedLog;
import muster.hub.index.format.Tuning;
import muster.hub.index.judge.QuerySource;
import muster.hub.index.judge.VerdictCache;
import muster.hub.index.kv.OrderedStore;
import muster.hub.index.kv.StoreException;
import muster.hub.index.kv.StoreHome;
import muster.hub.index.scope.Scope;
import muster.hub.index.scope.Scopes;
import muster.hub.index.store.BufferedStore;
import muster.hub.index.store.HeavySeries;
import muster.hub.index.table.KindTables;
import muster.hub.index.table.SavedTables;
import muster.hub.index.table.TableSources;
import muster.hub.index.write.ExposedRecords;
import muster.hub.index.write.Follower;
import muster.hub.index.write.IndexHelpers;
import muster.hub.index.write.IndexProgress;
import muster.proof.log.Frontier;
import muster.proof.merge.Series;
import muster.proof.roster.Roster;
import muster.protocol.view.Holdings;
import org.jspecify.annotations.Nullable;

/** One opening of the store, with all that is known or cached of it. They are dropped together. */
public final class OpenIndex implements AutoCloseable {
  private final BufferedStore store;
  private final VerdictCache judgements = new VerdictCache();
  private final Follower follower;
  private final Scopes scopes;
  private final KindTables tables;
  private final SavedTables saved;
  private volatile @Nullable StoreException corruption;
  private volatile boolean caughtUp;

  OpenIndex(StoreHome home, Tuning tuning, IndexHelpers helpers) {
    OrderedStore opened = home.open();
    IndexProgress stored;
    try {
      stored = IndexProgress.load(opened);
    } catch (StoreException e) {
      opened.close();
      throw e;
    }
    store = new BufferedStore(opened, stored.nextEpoch(), tuning, helpers.writer());
    saved = new SavedTables(home, store);
    tables =
        new KindTables(
            new TableSources(
                home,
                store,
                saved,
                stored.segmentsByUnit().keySet(),
                helpers.prefetchers(),
                helpers.readers()));
    follower = new Follower(store, stored, helpers, tables);
    scopes = new Scopes(follower.logs());
  }

  boolean step(Holdings holdings) {
    StoreException found = corruption;
    if (found != null) {
      throw found;
    }
    if (saved.addStamps()) {
      store.endEpoch(follower::progress);
    }
    boolean more = follower.step(holdings);
    if (!more) {
      caughtUp = true;
    }
    return more;
  }

  boolean hasCaughtUp() {
    return caughtUp;
  }

  BufferedStore store() {
    return store;
  }

  public KindTables tables() {
    return tables;
  }

  public Map<Long, IndexedLog> logs() {
    return follower.logs();
  }

  long indexedRecords() {
    return follower.indexedRecords();
  }

  @Nullable Series heavyAfter(@Nullable Series after) {
    return HeavySeries.next(store, after);
  }

  @Nullable StoreException writeFailure() {
    return store.failure();
  }

  /**
   * Returns null if the frontier is not reflected. Corruption is left for the next step to mend.
   */
  <T> @Nullable T read(Frontier frontier, Roster roster, Function<QuerySource, T> reader) {
    Scope scope = corruption == null ? scopes.of(frontier, roster) : null;
    if (scope == null) {
      return null;
    }
    try (QuerySource source = new QuerySource(store, judgements, scope, follower.logs(), tables)) {
      return reader.apply(source);
    } catch (StoreException e) {
      if (!e.corrupt()) {
        throw e;
      }
      corruption = e;
      return null;
    }
  }

  /** Writes out what is in memory, so that the next opening need not index it again. */
  @Override
  public void close() {
    tables.close();
    var _ = saved.addStamps();
    store.close(follower::progress);
  }

  ExposedRecords exposed() {
    return follower.exposed();
  }
}
