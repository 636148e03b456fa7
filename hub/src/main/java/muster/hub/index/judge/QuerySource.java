package muster.hub.index.judge;

import java.math.BigInteger;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import muster.hub.index.format.BranchSegment;
import muster.hub.index.format.Group;
import muster.hub.index.format.HeldRecord;
import muster.hub.index.format.ImportBatch;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.format.IndexedLog;
import muster.hub.index.format.Posting;
import muster.hub.index.format.RecordAddress;
import muster.hub.index.format.Slot;
import muster.hub.index.format.Span;
import muster.hub.index.format.Trait;
import muster.hub.index.scope.Scope;
import muster.hub.index.store.BufferedStore;
import muster.hub.index.store.Prefetch;
import muster.hub.index.store.Relations;
import muster.hub.index.store.RequestIds;
import muster.hub.index.store.StoreView;
import muster.hub.index.table.KindTables;
import muster.hub.index.table.LiveTable;
import muster.proof.cache.BoundedCache;
import muster.proof.codec.Decoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Query;
import muster.proof.merge.QueryVersion;
import muster.proof.merge.Report;
import muster.proof.merge.Series;
import muster.protocol.replica.Branch;
import org.jspecify.annotations.Nullable;

/** All that one query reads from: the index at its frontier, and the replica's records. */
public final class QuerySource implements AutoCloseable {
  private static final int KEPT_RECORD_BYTES = 2 << 20;
  private static final int RECORD_OVERHEAD_BYTES = 400;
  private static final int KEPT_FINDINGS = 4096;

  /** Of about 350 bytes each. No one result counts for so many that it pushes out all others. */
  static final int KEPT_ITEMS = 1 << 16;

  /** A read has judged as many records as it may at once. */
  public static final class SliceEnded extends RuntimeException {
    private static final long serialVersionUID = 1;

    public SliceEnded() {
      super(null, null, false, false);
    }
  }

  private record BatchOnSegment(ImportBatch batch, int segment) {}

  private final BufferedStore store;
  private final VerdictCache judgements;
  private final Scope scope;
  private final Map<Long, IndexedLog> logs;
  private final KindTables tables;
  private final long since;
  private final Relations relations;
  private final Verdicts verdicts;
  private final SheetReader sheets = new SheetReader(this);
  private final BoundedCache<RecordAddress, FieldRecord> records =
      new BoundedCache<>(KEPT_RECORD_BYTES, record -> RECORD_OVERHEAD_BYTES + record.encodedSize());
  private final BoundedCache<RecordAddress, ImportBatch> batches =
      new BoundedCache<>(KEPT_FINDINGS);
  private final BoundedCache<BatchOnSegment, Long> batchNumbers = new BoundedCache<>(KEPT_FINDINGS);
  private final BoundedCache<Dependencies.Condition, Boolean> conditions =
      new BoundedCache<>(KEPT_FINDINGS);
  private final BoundedCache<Object, LinkResolver.Kept> kept =
      new BoundedCache<>(KEPT_ITEMS, one -> Math.min(one.items(), KEPT_ITEMS / 4));
  private final BoundedCache<Object, LinkResolver.Finding> findings =
      new BoundedCache<>(KEPT_FINDINGS, finding -> 1 + finding.dependencies().items());
  private final BoundedCache<ListedLogs, ListedLogs.Located> listed = new BoundedCache<>(4);

  private QueryVersion version = QueryVersion.LATEST;
  private long workLeft = Long.MAX_VALUE;
  private @Nullable Prefetch prefetch;
  private Runnable pace = () -> {};

  public QuerySource(
      BufferedStore store,
      VerdictCache judgements,
      Scope scope,
      Map<Long, IndexedLog> logs,
      KindTables tables) {
    this.tables = tables;
    this.store = store;
    this.judgements = judgements;
    this.scope = scope;
    this.logs = logs;
    this.since = store.touches().now();
    this.relations = new Relations(store);
    this.verdicts = new Verdicts(this, scope, null);
  }

  public BufferedStore store() {
    return store;
  }

  VerdictCache judgements() {
    return judgements;
  }

  public Scope scope() {
    return scope;
  }

  public Relations relations() {
    return relations;
  }

  /** They note no dependencies. */
  public Verdicts verdicts() {
    return verdicts;
  }

  public SheetReader sheets() {
    return sheets;
  }

  BoundedCache<Object, LinkResolver.Finding> findings() {
    return findings;
  }

  BoundedCache<Object, LinkResolver.Kept> kept() {
    return kept;
  }

  /** The {@code LastAffected.now} from before it looked at the store. */
  long since() {
    return since;
  }

  /** Lets a {@link Selector} do only so much work, and then throws {@link SliceEnded}. */
  public QuerySource limitedTo(long work) {
    workLeft = work;
    return this;
  }

  /**
   * It must come before any read. Verdicts are kept for all versions, so a selection that depends
   * on one must have it.
   */
  public QuerySource answering(Query query) {
    MalformedException.require(query.isAnswered(), "hubs no longer answer by those rules");
    version = query.version();
    return this;
  }

  public QueryVersion version() {
    return version;
  }

  /** See {@code QuestionThreads.run}. */
  public QuerySource pacedBy(Runnable check) {
    pace = check;
    return this;
  }

  /** A read that may be long calls this often. It may wait, or throw. */
  public void pace() {
    pace.run();
  }

  public QuerySource readingThrough(Prefetch reader) {
    prefetch = reader;
    return this;
  }

  public KindTables tables() {
    return tables;
  }

  /** Empty if the kind can have no table now. */
  public <T> Optional<T> withTable(String kind, Function<LiveTable, T> reader) {
    try (LiveTable table = tables.ask(kind, logs)) {
      return tables.unlessItFails(table, reader);
    }
  }

  void spend(long work) {
    workLeft -= work;
    if (workLeft < 0) {
      throw new SliceEnded();
    }
  }

  public boolean holds(Dependencies.Condition condition) {
    return conditions.get(condition, () -> condition.holdsIn(this));
  }

  ListedLogs.Located locate(ListedLogs some) {
    return listed.get(some, () -> new ListedLogs.Located(this, some));
  }

  /** Reads another series, in the midst of any. */
  public <T> T withSeries(Series series, Function<OpenSeries, T> reader) {
    try (StoreView view = store.view()) {
      return reader.apply(new OpenSeries(this, view, series));
    }
  }

  /** For the scope where pending records count, with the work that this read has left. */
  public QuerySource withPending() {
    return new QuerySource(store, judgements, scope.withPending(), logs, tables)
        .limitedTo(workLeft)
        .pacedBy(pace);
  }

  public Branch carrier(long unit, int segment) {
    return Objects.requireNonNull(logs.get(unit)).carrier(segment);
  }

  /** The records of an entry, newest span first. Null if the frontier lacks it. */
  public @Nullable List<Span> pathOf(Entry entry) {
    IndexedLog log = logs.get(entry.unit());
    BranchSegment tip = log == null ? null : log.segmentWith(entry);
    if (log == null || tip == null) {
      return null;
    }
    List<Span> path = log.path(tip, entry.size());
    return path.getFirst().end() <= scope.end(path.getFirst().segment()) ? path : null;
  }

  /** Null if the frontier lacks that record. */
  public @Nullable RecordAddress addressOf(RecordId id) {
    List<Span> path =
        id.position() == Long.MAX_VALUE
            ? null
            : pathOf(new Entry(id.unit(), id.position() + 1, id.root()));
    return path == null ? null : new RecordAddress(path.getFirst().segment(), id.position());
  }

  /** A record of the frontier. */
  public FieldRecord read(RecordAddress address) {
    return records.get(
        address,
        () -> {
          Branch branch = carrier(scope.unitOf(address.segment()), address.segment());
          return prefetch == null
              ? Prefetch.readNow(address, branch)
              : prefetch.read(address, branch);
        });
  }

  public RecordId idAt(RecordAddress address) {
    long unit = scope.unitOf(address.segment());
    Hash root = prefetch == null ? null : prefetch.rootAfter(address);
    return new RecordId(
        unit,
        address.position(),
        root != null ? root : carrier(unit, address.segment()).rootAt(address.position() + 1));
  }

  public Slot slotOf(RecordAddress address) {
    return new Slot(scope.unitOf(address.segment()), address.position());
  }

  /** The order of ids, which needs a root only where branches have a record each. */
  public Comparator<RecordAddress> idOrder() {
    return (one, other) ->
        one.equals(other)
            ? 0
            : Comparator.comparing(this::slotOf).thenComparing(this::idAt).compare(one, other);
  }

  public @Nullable ImportBatch batchOf(Group group) {
    if (group.batch() == Group.NO_BATCH) {
      return null;
    }
    return batches.get(
        new RecordAddress(group.segment(), group.batch()),
        () -> Objects.requireNonNull(store.batchOf(group)));
  }

  /** Made from the record, so it lacks the traits that only doubts and dates go by. */
  public Posting postingAt(RecordAddress address) {
    FieldRecord record = read(address);
    long unit = scope.unitOf(address.segment());
    boolean repeat =
        !record.requestId().isEmpty()
            && !RequestIds.firstUses(store, unit, record.requestId()).contains(address);
    ImportBatch batch = ImportBatch.of(unit, record);
    long number =
        batch == null
            ? Group.NO_BATCH
            : batchNumbers.get(
                new BatchOnSegment(batch, address.segment()),
                () ->
                    new Decoder(store.required(IndexKeys.numberOf(address.segment(), batch)))
                        .varint());
    int traits = Trait.of(unit, record, false) | (repeat ? Trait.REPEAT.bit() : 0);
    return new Posting(
        IndexKeys.series(Series.of(record)),
        Group.of(address.segment(), traits, number, record),
        address.position(),
        Posting.timeOf(record),
        record.op() == Op.ADD ? new BigInteger(record.valueText()) : BigInteger.ZERO);
  }

  /** A record of the frontier, with what the merge makes of it there. */
  public Report report(RecordAddress address, boolean blobs) {
    Posting posting = postingAt(address);
    return Report.of(
        idAt(address),
        read(address),
        blobs,
        verdicts.statusOf(posting),
        verdicts.isSuperseded(posting));
  }

  /** The same for one that has been read already. */
  public Report report(RecordAddress address, FieldRecord record, boolean blobs) {
    records.put(address, record);
    return report(address, blobs);
  }

  public Report report(HeldRecord held, boolean blobs) {
    return report(addressOf(held), blobs);
  }

  /** The record must be in the frontier. */
  public RecordAddress addressOf(HeldRecord held) {
    RecordId id = held.id();
    List<BranchSegment> segments = Objects.requireNonNull(logs.get(id.unit())).segments();
    RecordAddress address =
        segments.size() == 1
            ? new RecordAddress(segments.getFirst().id(), id.position())
            : Objects.requireNonNull(addressOf(id));
    records.put(address, held.record());
    return address;
  }

  @Override
  public void close() {
    relations.close();
  }
}
