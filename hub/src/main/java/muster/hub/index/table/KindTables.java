package muster.hub.index.table;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Stream;
import muster.hub.index.format.Group;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.format.IndexedLog;
import muster.hub.index.format.Postings;
import muster.hub.index.format.Slot;
import muster.hub.index.format.TableUpdate;
import muster.hub.index.kv.OrderedStore;
import muster.hub.index.store.Entries;
import muster.proof.log.Op;
import muster.proof.merge.Spelling;
import org.jspecify.annotations.Nullable;

/** The {@link LiveTable}s of one opening of the index, by the folds of their kinds. Thread-safe. */
public final class KindTables implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(KindTables.class.getName());

  public static final int MAX_TABLES = 24;
  private static final int MAX_NEWS_BYTES = 24 << 20;
  private static final int MAX_FOLDS = 1024;
  private static final int IMPORT_RUN_RECORDS = 256;

  private final TableSources sources;

  /** The one that was asked about last comes last. */
  private final SequencedMap<String, LiveTable> tables = new LinkedHashMap<>();

  private final Map<String, Long> askedNanos = new HashMap<>();
  private final Map<String, String> folds = new HashMap<>();
  private final Set<String> imported = new HashSet<>();
  private final AtomicBoolean warned = new AtomicBoolean();
  private int notedSinceCheck;

  public KindTables(TableSources sources) {
    this.sources = sources;
  }

  /**
   * Notes what a unit's run has added to the store.
   *
   * @param publish shows the run in the indexed logs, so a new table has it in exactly one way
   */
  public synchronized void note(long unit, Entries entries, Runnable publish) {
    publish.run();
    noteImport(entries.postings());
    if (tables.isEmpty()) {
      return;
    }
    for (OrderedStore.Pair pair : entries.postings()) {
      LiveTable table = IndexKeys.isRequest(pair.key()) ? null : tableOf(pair.key());
      if (table != null) {
        Postings posting = new Postings(pair.value(), 0);
        posting.next();
        table.note(
            new TableUpdate(pair.key(), new Slot(unit, posting.position()), posting.group()));
      }
    }
    for (TableUpdate flag : entries.flags()) {
      (flag.series().length == 0
              ? tables.values().stream()
              : Stream.ofNullable(tableOf(flag.series())))
          .forEach(table -> table.note(flag));
    }
    notedSinceCheck += entries.postings().size() + entries.flags().size();
    if (notedSinceCheck > 1024) {
      notedSinceCheck = 0;
      if (tables.values().stream().mapToInt(LiveTable::newsBytes).sum() > MAX_NEWS_BYTES) {
        drop(Collections.max(tables.values(), Comparator.comparingInt(LiveTable::newsBytes)));
      }
    }
  }

  /** People ask about what they have just imported. It goes by a run's last record. */
  private void noteImport(List<OrderedStore.Pair> postings) {
    if (postings.size() < IMPORT_RUN_RECORDS) {
      return;
    }
    OrderedStore.Pair last = postings.getLast();
    Postings posting = new Postings(last.value(), 0);
    if (!IndexKeys.isRequest(last.key())
        && IndexKeys.opOf(last.key()) != Op.ADD
        && posting.next()
        && posting.batch() != Group.NO_BATCH
        && imported.size() < MAX_TABLES) {
      imported.add(IndexKeys.kindOf(last.key()));
    }
  }

  /** The kinds that have had many rows imported since the last call. */
  public synchronized List<String> takeImported() {
    List<String> kinds = List.copyOf(imported);
    imported.clear();
    return kinds;
  }

  /** Has it kept up as if it had been asked about, if there is room. */
  public synchronized void expect(String kind, Map<Long, IndexedLog> logs) {
    begin(kind, logs);
    if (has(kind)) {
      askedNanos.put(foldOf(kind), System.nanoTime());
    }
  }

  public synchronized boolean has(String kind) {
    return tables.containsKey(foldOf(kind));
  }

  /** How many rows of a kind's table may be read, or 0 if it is yet to be made. */
  public synchronized int rowsOf(String kind) {
    LiveTable table = tables.get(foldOf(kind));
    return table == null ? 0 : table.rows();
  }

  /** Whether it has one, or is likely to find one saved. */
  public boolean hasAtHand(String kind) {
    return has(kind) || sources.saved().mayHave(Spelling.fold(kind));
  }

  /** The table for a question, which must close it. It is begun if there is none. */
  public synchronized LiveTable ask(String kind, Map<Long, IndexedLog> logs) {
    String fold = foldOf(kind);
    LiveTable known = tables.get(fold);
    if (known != null && known.lacksAnyOf(logs)) {
      drop(known);
    }
    if (!tables.containsKey(fold) && tables.size() == MAX_TABLES) {
      drop(tables.firstEntry().getValue());
    }
    begin(kind, logs);
    LiveTable table = Objects.requireNonNull(tables.get(fold));
    tables.putLast(fold, table);
    askedNanos.put(fold, System.nanoTime());
    return table.retained();
  }

  /** Begins one that nobody has asked for yet, if there is room. */
  public synchronized void begin(String kind, Map<Long, IndexedLog> logs) {
    if (!has(kind) && tables.size() < MAX_TABLES) {
      tables.putFirst(foldOf(kind), new LiveTable(foldOf(kind), sources, logs, true));
    }
  }

  /** Those that were or were not asked about within that time. Each must be closed. */
  public synchronized List<LiveTable> retained(boolean asked, Duration within) {
    long sinceNanos = System.nanoTime() - within.toNanos();
    return tables.entrySet().stream()
        .filter(
            one -> asked == (askedNanos.getOrDefault(one.getKey(), sinceNanos) - sinceNanos > 0))
        .map(one -> one.getValue().retained())
        .toList();
  }

  /** Begins afresh each that {@link LiveTable#isSpent}. */
  public synchronized void renew(Map<Long, IndexedLog> logs) {
    for (Map.Entry<String, LiveTable> one : tables.entrySet()) {
      if (one.getValue().isSpent()) {
        one.setValue(new LiveTable(one.getKey(), sources, logs, false)).close();
      }
    }
  }

  /** Empty if the table has no room, or its file cannot be read. It is then dropped. */
  public <T> Optional<T> unlessItFails(LiveTable table, Function<LiveTable, T> use) {
    try {
      return Optional.of(use.apply(table));
    } catch (UncheckedIOException | InternalError e) {
      drop(table);
      if (!warned.getAndSet(true)) {
        LOG.log(System.Logger.Level.WARNING, "Filters and counts may be slow: " + e.getMessage());
      }
      return Optional.empty();
    }
  }

  /** Those who hold it may go on, since it has all the news of their frontiers. */
  private synchronized void drop(LiveTable table) {
    if (tables.values().remove(table)) {
      askedNanos.keySet().retainAll(tables.keySet());
      table.close();
    }
  }

  @Override
  public synchronized void close() {
    List.copyOf(tables.values()).forEach(this::drop);
  }

  private @Nullable LiveTable tableOf(byte[] series) {
    return tables.get(foldOf(IndexKeys.kindOf(series)));
  }

  private String foldOf(String kind) {
    if (folds.size() == MAX_FOLDS) {
      folds.clear();
    }
    return folds.computeIfAbsent(kind, Spelling::fold);
  }
}
