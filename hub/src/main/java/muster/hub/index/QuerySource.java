package muster.hub.index;

import java.math.BigInteger;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongConsumer;
import muster.proof.cache.BoundedCache;
import muster.proof.codec.Decoder;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Report;
import muster.proof.merge.Series;
import muster.protocol.replica.Branch;
import org.jspecify.annotations.Nullable;

/** All that one query reads from: the index at its frontier, and the replica's records. */
final class QuerySource implements AutoCloseable {
  private static final int KEPT_RECORD_BYTES = 2 << 20;
  private static final int RECORD_OVERHEAD_BYTES = 400;
  private static final int KEPT_FINDINGS = 4096;

  private final BufferedStore store;
  private final Scope scope;
  private final Map<Long, IndexedLog> logs;
  private final KindTables tables;
  private final long since;
  private final Relations relations;
  private final Verdicts verdicts;
  private final SheetReader sheets = new SheetReader(this);
  private final BoundedCache<Spot, FieldRecord> records =
      new BoundedCache<>(KEPT_RECORD_BYTES, record -> RECORD_OVERHEAD_BYTES + record.encodedSize());
  private final BoundedCache<Spot, ImportBatch> batches = new BoundedCache<>(KEPT_FINDINGS);
  private final BoundedCache<Dependencies.Condition, Boolean> conditions =
      new BoundedCache<>(KEPT_FINDINGS);
  private final BoundedCache<Object, Tracer.Finding> findings =
      new BoundedCache<>(KEPT_FINDINGS, finding -> 1 + finding.dependencies().items());
  private final BoundedCache<ListedLogs, ListedLogs.Located> listed = new BoundedCache<>(4);

  private long workLeft = Long.MAX_VALUE;
  private LongConsumer onRead = _ -> {};
  private Runnable pace = () -> {};

  QuerySource(BufferedStore store, Scope scope, Map<Long, IndexedLog> logs, KindTables tables) {
    this.tables = tables;
    this.store = store;
    this.scope = scope;
    this.logs = logs;
    this.since = store.judgements().touches().now();
    this.relations = new Relations(store);
    this.verdicts = new Verdicts(this, scope, null);
  }

  BufferedStore store() {
    return store;
  }

  Scope scope() {
    return scope;
  }

  Relations relations() {
    return relations;
  }

  /** They note no dependencies. */
  Verdicts verdicts() {
    return verdicts;
  }

  SheetReader sheets() {
    return sheets;
  }

  BoundedCache<Object, Tracer.Finding> findings() {
    return findings;
  }

  /** The {@link Touches#now} from before it looked at the store. */
  long since() {
    return since;
  }

  /** Lets a {@link Selector} do only so much work, and then throws {@link LongReads.SliceEnded}. */
  QuerySource limitedTo(long work) {
    workLeft = work;
    return this;
  }

  /** See {@link QuestionThreads#run}. */
  QuerySource pacedBy(Runnable check) {
    pace = check;
    return this;
  }

  /** A read that may be long calls this often. It may wait, or throw. */
  void pace() {
    pace.run();
  }

  /** The listener is told how many nanoseconds each record took to read. */
  QuerySource timingReads(LongConsumer listener) {
    onRead = listener;
    return this;
  }

  KindTables tables() {
    return tables;
  }

  /** Empty if the kind can have no table now. */
  <T> Optional<T> withTable(String kind, Function<LiveTable, T> reader) {
    try (LiveTable table = tables.ask(kind, logs)) {
      return tables.unlessItFails(table, reader);
    }
  }

  void spend(long work) {
    workLeft -= work;
    if (workLeft < 0) {
      throw new LongReads.SliceEnded();
    }
  }

  boolean holds(Dependencies.Condition condition) {
    return conditions.get(condition, () -> condition.holdsIn(this));
  }

  ListedLogs.Located locate(ListedLogs some) {
    return listed.get(some, () -> new ListedLogs.Located(this, some));
  }

  /** Reads another series, in the midst of any. */
  <T> T withSeries(Series series, Function<OpenSeries, T> reader) {
    try (StoreView view = store.view()) {
      return reader.apply(new OpenSeries(this, view, series));
    }
  }

  Branch carrier(long unit, int strand) {
    return Objects.requireNonNull(logs.get(unit)).carrier(strand);
  }

  /** The records of an entry, newest span first. Null if the frontier lacks it. */
  @Nullable List<Span> pathOf(Entry entry) {
    IndexedLog log = logs.get(entry.unit());
    Strand tip = log == null ? null : log.strandWith(entry);
    if (log == null || tip == null) {
      return null;
    }
    List<Span> path = log.path(tip, entry.size());
    return path.getFirst().end() <= scope.end(path.getFirst().strand()) ? path : null;
  }

  /** Null if the frontier lacks that record. */
  @Nullable Spot spotOf(RecordId id) {
    List<Span> path =
        id.position() == Long.MAX_VALUE
            ? null
            : pathOf(new Entry(id.unit(), id.position() + 1, id.root()));
    return path == null ? null : new Spot(path.getFirst().strand(), id.position());
  }

  /** A record of the frontier. */
  FieldRecord read(Spot spot) {
    return records.get(
        spot,
        () -> {
          long startNanos = System.nanoTime();
          Branch branch = carrier(scope.unitOf(spot.strand()), spot.strand());
          FieldRecord record = branch.read(spot.position(), spot.position() + 1, 1).getFirst();
          onRead.accept(System.nanoTime() - startNanos);
          return record;
        });
  }

  RecordId idAt(Spot spot) {
    long unit = scope.unitOf(spot.strand());
    return new RecordId(
        unit, spot.position(), carrier(unit, spot.strand()).rootAt(spot.position() + 1));
  }

  Slot slotOf(Spot spot) {
    return new Slot(scope.unitOf(spot.strand()), spot.position());
  }

  /** The order of ids, which needs a root only where branches have a record each. */
  Comparator<Spot> idOrder() {
    return (one, other) ->
        one.equals(other)
            ? 0
            : Comparator.comparing(this::slotOf).thenComparing(this::idAt).compare(one, other);
  }

  @Nullable ImportBatch batchOf(Group group) {
    if (group.batch() == Group.NO_BATCH) {
      return null;
    }
    return batches.get(
        new Spot(group.strand(), group.batch()),
        () -> Objects.requireNonNull(ImportBatch.of(group, store)));
  }

  /** Made from the record, so it lacks the traits that only doubts and dates go by. */
  Posting postingAt(Spot spot) {
    FieldRecord record = read(spot);
    long unit = scope.unitOf(spot.strand());
    boolean repeat =
        !record.requestId().isEmpty()
            && !RequestIds.firstUses(store, unit, record.requestId()).contains(spot);
    ImportBatch batch = ImportBatch.of(unit, record);
    long number =
        batch == null
            ? Group.NO_BATCH
            : new Decoder(store.required(IndexKeys.numberOf(spot.strand(), batch))).varint();
    int traits = Trait.of(unit, record, false) | (repeat ? Trait.REPEAT.bit() : 0);
    return new Posting(
        IndexKeys.series(Series.of(record)),
        Group.of(spot.strand(), traits, number, record),
        spot.position(),
        Posting.timeOf(record),
        record.op() == Op.ADD ? new BigInteger(record.valueText()) : BigInteger.ZERO);
  }

  /** A record of the frontier, with what the merge makes of it there. */
  Report report(Spot spot, boolean blobs) {
    Posting posting = postingAt(spot);
    return Report.of(
        idAt(spot), read(spot), blobs, verdicts.statusOf(posting), verdicts.isSuperseded(posting));
  }

  /** The same for one that has been read already. */
  Report report(Spot spot, FieldRecord record, boolean blobs) {
    records.put(spot, record);
    return report(spot, blobs);
  }

  Report report(HeldRecord held, boolean blobs) {
    return report(spotOf(held), blobs);
  }

  boolean anyHasRivals(List<ChangeScan.UnitsId> ids) {
    return ids.stream()
        .anyMatch(id -> RequestIds.firstUses(store, id.unit(), id.requestId()).size() > 1);
  }

  /** The record must be in the frontier. */
  Spot spotOf(HeldRecord held) {
    RecordId id = held.id();
    List<Strand> strands = Objects.requireNonNull(logs.get(id.unit())).strands();
    Spot spot =
        strands.size() == 1
            ? new Spot(strands.getFirst().id(), id.position())
            : Objects.requireNonNull(spotOf(id));
    records.put(spot, held.record());
    return spot;
  }

  @Override
  public void close() {
    relations.close();
  }
}
