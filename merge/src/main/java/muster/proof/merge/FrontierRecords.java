package muster.proof.merge;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.log.MaskedOrigin;
import muster.proof.log.OldImport;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;
import muster.proof.roster.WriteGrant;
import muster.proof.scratch.ScratchLists;
import muster.proof.scratch.ScratchTable;
import org.jspecify.annotations.Nullable;

/** The held records that lie at or below one frontier: which stand, and what refers to each. */
public final class FrontierRecords {
  /** How many series are sorted in the heap at once. */
  private static final int SERIES_AT_ONCE = 16_384;

  private record Rules(QueryVersion version, boolean countsPending, boolean abridges) {}

  /** A series in which the search for one key's doubts has found none. */
  record Undoubted(Keys asked, boolean findsHiddenReports, Series series) {}

  private record BranchOf(long unit, int index) {}

  private final HeldRecords held;
  private final Frontier frontier;
  private final Roster roster;
  private final boolean hasSuspects;
  private final Map<Long, UnitBranches> units = new HashMap<>();
  private final Rules rules;
  private final Map<Rules, FrontierRecords> underOtherRules = new HashMap<>();
  private final Map<Series, SummedAdds.Split> splits = new HashMap<>();
  private final Set<Undoubted> undoubted = new HashSet<>();

  /**
   * @param roster the frontier's own: only its cut-offs, grants and names are used
   * @throws IllegalArgumentException if the records of an entry are not held
   */
  public FrontierRecords(HeldRecords held, Frontier frontier, Roster roster) {
    this(held, frontier, roster, new Rules(QueryVersion.LATEST, false, false));
  }

  private FrontierRecords(HeldRecords held, Frontier frontier, Roster roster, Rules rules) {
    this.held = held;
    this.frontier = frontier;
    this.roster = roster;
    this.rules = rules;
    frontier.entries().forEach(entry -> unit(entry.unit()));
    hasSuspects = units.values().stream().anyMatch(UnitBranches::isSuspect);
  }

  /** The same records, by the rules of that version. */
  FrontierRecords in(QueryVersion other) {
    return under(new Rules(other, false, rules.abridges));
  }

  /** As a {@link Query.WithPending} sees them. */
  FrontierRecords withPending() {
    return under(new Rules(version(), true, rules.abridges));
  }

  /**
   * The same frontier with the same answers, for one who asks the same keys at many. Its sums list
   * only the records that are not {@link #summed}.
   */
  public FrontierRecords abridged() {
    return under(new Rules(version(), rules.countsPending, true));
  }

  /** The opposite of {@link #abridged}. */
  public FrontierRecords unabridged() {
    return under(new Rules(version(), rules.countsPending, false));
  }

  /** The additions of these series that {@link #of} leaves out. */
  public SummedAdds summed(Stream<Series> some) {
    return SummedAdds.of(held, some.filter(this::abridges).map(sum -> split(sum).summed()));
  }

  /** A decision asks for a key's doubts, and its value has a notice of them too. */
  Set<Undoubted> undoubted() {
    return undoubted;
  }

  private boolean abridges(Series series) {
    return rules.abridges && series.op() == Op.ADD;
  }

  private SummedAdds.Split split(Series sum) {
    return splits.computeIfAbsent(sum, _ -> SummedAdds.split(held, this, sum));
  }

  public Frontier frontier() {
    return frontier;
  }

  private FrontierRecords under(Rules other) {
    return other.equals(rules)
        ? this
        : underOtherRules.computeIfAbsent(
            other, _ -> new FrontierRecords(held, frontier, roster, other));
  }

  QueryVersion version() {
    return rules.version;
  }

  public Roster roster() {
    return roster;
  }

  /** The roster's own log has no branch here, since its records are in no answer. */
  public UnitBranches unit(long unit) {
    return units.computeIfAbsent(
        unit,
        _ -> {
          List<Entry> entries = unit == UnitId.ROSTER ? List.of() : frontier.entriesOf(unit);
          return new UnitBranches(held, unit, entries, roster, version(), rules.countsPending);
        });
  }

  /** In no order. */
  public Stream<PlacedRecord> of(Series series) {
    return listed(abridges(series) ? split(series).listed().mapToObj(held::at) : held.of(series));
  }

  /** Those that supersede or restate any record, in no order. */
  public Stream<PlacedRecord> referring() {
    return listed(held.referring());
  }

  /** The series that a query may have rows of, in order, from where its page starts. */
  public Stream<Series> seriesFor(Query query) {
    Keys keys = Objects.requireNonNull(query.keys());
    Place after = query.page().after();
    Series from = after == null ? null : after.series();
    if (!keys.exact()) {
      return Stream.iterate(
              lowest(keys, series -> from == null || series.compareTo(from) >= 0),
              some -> !some.isEmpty(),
              some ->
                  some.size() < SERIES_AT_ONCE
                      ? List.of()
                      : lowest(keys, series -> series.compareTo(some.getLast()) > 0))
          .flatMap(List::stream);
    }
    return query instanceof Query.Doubts doubts
        ? held.seriesLike(keys, doubts.rules())
            .filter(one -> doubts.rules() != DoubtRules.THIRD || keys.mayBe(one, query.version()))
        : Stream.of(Op.SET, Op.ADD, Op.LOG, Op.SHEET)
            .map(op -> new Series(keys.kind(), keys.text(), op));
  }

  /** In no order, which spares the many passes that sorting takes. */
  Stream<Series> seriesOf(Keys keys) {
    return held.seriesOf(keys.kind()).filter(keys::contains);
  }

  /** The held sheets of its kind whose names have its fold, in the frontier or not. */
  Stream<Series> sheetsLike(Series sheet) {
    return held.sheetsLike(sheet);
  }

  boolean hasSuspects() {
    return hasSuspects;
  }

  Stream<PlacedRecord> countsOf(Series sum) {
    return listed(held.countsOf(sum));
  }

  /** The copies in its series that have its identity, but for denied ones. */
  Stream<PlacedRecord> allCopiesOf(PlacedRecord record) {
    return withOrigin(record.identity())
        .filter(copy -> copy.series().equals(record.series()) && !unit(copy.unit()).isDenied(copy));
  }

  ScratchLists newLists() {
    return new ScratchLists(held.scratch());
  }

  ScratchTable newTable() {
    return new ScratchTable(held.scratch());
  }

  /** Keeps in a table the address of the first record of each fact. */
  void keepFirst(ScratchTable byFact, PlacedRecord record) {
    Hash fact = LookupKey.ofFact(record);
    if (!byFact.has(fact) || record.id().compareTo(at(byFact.get(fact)).id()) < 0) {
      byFact.put(fact, record.address());
    }
  }

  /** The denied records of its own unit that list it as superseded, and that are not cut off. */
  Stream<PlacedRecord> deniedSuccessors(PlacedRecord record) {
    UnitBranches unit = unit(record.unit());
    return listed(held.superseding(record.id()))
        .filter(by ->
            by.unit() == record.unit()
                && unit.isDenied(by)
                && unit.isFirstOnItsBranch(by)
                && !unit.branchesOf(by).isEmpty());
  }

  PlacedRecord at(long address) {
    return resolved(held.at(address));
  }

  @Nullable PlacedRecord find(RecordId id) {
    PlacedRecord found = unit(id.unit()).find(id);
    return found == null ? null : resolved(found);
  }

  public boolean lacks(RecordId id) {
    return id.position() == Long.MAX_VALUE
        || unit(id.unit())
            .startingWith(new Entry(id.unit(), id.position() + 1, id.root()))
            .isEmpty();
  }

  /** Whether it is not denied, excluded or a repeat. */
  public boolean stands(PlacedRecord record) {
    return unit(record.unit()).statusOf(record).stands();
  }

  /** A test of whether a record stands, and is a row of its sheet's current version. */
  public Predicate<PlacedRecord> currentRows() {
    CurrentSheets sheets = new CurrentSheets(this, _ -> true);
    return one -> one.details().row() != null && stands(one) && !sheets.leaveOut(one);
  }

  /** The standing records of its series that have its identity. It is among them if it stands. */
  Stream<PlacedRecord> copiesOf(PlacedRecord record) {
    RecordId origin = record.origin();
    PlacedRecord original = origin == null ? record : find(origin);
    return Stream.concat(
            Stream.ofNullable(original).filter(one -> one.details().origin() == null),
            withOrigin(record.identity()))
        .filter(one -> one.series().equals(record.series()) && stands(one));
  }

  /** Whether it is the id or the origin of a standing record of the series. */
  boolean namesStanding(RecordId id, Series series) {
    return Stream.concat(Stream.ofNullable(find(id)), withOrigin(id))
        .anyMatch(one -> one.series().equals(series) && stands(one));
  }

  /** Whether another record with its identity counts in its place. */
  boolean isSpareCopy(PlacedRecord record) {
    return record.details().origin() != null
        && copiesOf(record)
            .anyMatch(one -> one.details().origin() == null || one.id().compareTo(record.id()) < 0);
  }

  /** The standing records that supersede it, its origin or a copy. Some may come twice. */
  Stream<PlacedRecord> superseding(PlacedRecord record) {
    List<RecordId> ids = new ArrayList<>(record.ids().toList());
    allCopiesOf(record)
        .filter(copy -> version() != QueryVersion.V1 || stands(copy))
        .forEach(copy -> copy.ids().forEach(ids::add));
    return ids.stream().distinct().flatMap(this::superseding).filter(by -> mayEnd(by, record));
  }

  /**
   * A test of whether a record of the series is superseded, or the report that it restates.
   *
   * @param such whether to heed a record that supersedes the one with that id
   */
  Predicate<PlacedRecord> supersededBy(Series series, BiPredicate<PlacedRecord, RecordId> such) {
    Originals originals =
        new Originals(id -> {
          PlacedRecord original = find(id);
          return new Originals.Link(
              superseding(id)
                  .anyMatch(by ->
                      unit(by.unit()).isGranted(by, ending(series, Op.SET, by.unit() == id.unit()))
                          && such.test(by, id)),
              original == null ? null : Restatement.originalOf(original.record()));
        });
    return record -> {
      RecordId original = Restatement.originalOf(record.record());
      return superseding(record).anyMatch(by -> such.test(by, record.id()))
          || (original != null && originals.anyPasses(original));
    };
  }

  /** The standing sheet records that replace the old import of which the record is a part. */
  Stream<PlacedRecord> replacing(PlacedRecord record) {
    OldImport old = record.oldImport();
    return old == null
        ? Stream.empty()
        : Stream.of(old, new OldImport(record.unit(), old.name()))
            .flatMap(one -> listed(held.replacing(record.record().kind(), one)))
            .filter(this::stands);
  }

  /** Each branch's last of these records, in id order. */
  public List<PlacedRecord> lastOnEachBranch(Stream<PlacedRecord> records) {
    Map<BranchOf, PlacedRecord> last = new HashMap<>();
    records.forEach(record -> {
      for (int index : unit(record.unit()).branchesOf(record)) {
        last.merge(
            new BranchOf(record.unit(), index),
            record,
            (one, other) -> one.id().position() > other.id().position() ? one : other);
      }
    });
    TreeSet<PlacedRecord> distinct = new TreeSet<>(Comparator.comparing(PlacedRecord::id));
    distinct.addAll(last.values());
    return List.copyOf(distinct);
  }

  /** The standing records that list an id, with or without the right to. */
  public Stream<PlacedRecord> superseding(RecordId id) {
    return listed(held.superseding(id)).filter(this::stands);
  }

  /**
   * The standing takes of a kind, or else its deliveries, that have one of these {@link Trucks}
   * marks.
   */
  Stream<PlacedRecord> ofTrucks(String kind, List<String> marks, boolean takes) {
    return marks.stream()
        .flatMap(mark -> listed(held.ofTruck(kind, mark, takes)))
        .filter(this::stands);
  }

  /** Whether it is superseded by its id or its stated origin. That needs no copy to be held. */
  boolean isPlainlySuperseded(PlacedRecord record) {
    return Stream.of(record.id(), record.details().origin())
        .filter(Objects::nonNull)
        .flatMap(this::superseding)
        .anyMatch(by -> mayEnd(by, record));
  }

  /** Whether a record may have meant to supersede this copy, by the id that its origin masks. */
  boolean isMissed(PlacedRecord copy) {
    RecordId origin = copy.details().origin();
    if (origin == null || !origin.isMasked()) {
      return false;
    }
    Predicate<RecordId> mayBeItsOld =
        id ->
            id.unit() == origin.unit()
                && id.position() == origin.position()
                && !id.isMasked()
                && lacks(id);
    return listed(held.supersedingAt(origin))
        .filter(by -> stands(by) && mayEnd(by, copy))
        .anyMatch(by -> by.record().supersedes().stream().anyMatch(mayBeItsOld));
  }

  /** The authority may admit one unit's pending records, and refuse another's. */
  private boolean mayEnd(PlacedRecord by, PlacedRecord record) {
    boolean own = by.unit() == record.unit();
    Predicate<WriteGrant> right = ending(record.series(), record.record().op(), own);
    return (rules.countsPending && !own && unit(record.unit()).isReallyDenied(record))
        ? unit(by.unit()).isReallyGranted(by, right)
        : unit(by.unit()).isGranted(by, right);
  }

  private static Predicate<WriteGrant> ending(Series series, Op op, boolean own) {
    return grant -> grant.allowsEnding(op, series.kind(), series.key(), own);
  }

  private Stream<PlacedRecord> listed(Stream<PlacedRecord> records) {
    return records.filter(this::isListed).map(this::resolved);
  }

  private boolean isListed(PlacedRecord record) {
    return unit(record.unit()).lists(record);
  }

  /** The copies that state that origin, or a masked one that stands for it. */
  private Stream<PlacedRecord> withOrigin(RecordId origin) {
    return Stream.concat(
        listed(held.copiesOf(origin)),
        origin.isMasked()
            ? Stream.empty()
            : listed(held.copiesAt(origin, true)).filter(copy -> origin.equals(copy.origin())));
  }

  /** The record with the identity for which its origin stands, if that is masked. */
  private PlacedRecord resolved(PlacedRecord copy) {
    RecordId masked = copy.origin();
    if (masked == null || !masked.isMasked()) {
      return copy;
    }
    return Stream.concat(
            unit(masked.unit()).allAt(masked.position()).filter(one -> one.origin() == null),
            held.copiesAt(masked, false).filter(one -> isListed(one) && stands(one)))
        .filter(
            one -> one.series().equals(copy.series()) && MaskedOrigin.fits(masked, one.record()))
        .min(
            Comparator.comparing((PlacedRecord one) -> !stands(one))
                .thenComparing(PlacedRecord::identity))
        .map(one -> copy.withOrigin(one.identity()))
        .orElse(copy);
  }

  private List<Series> lowest(Keys keys, Predicate<Series> wanted) {
    TreeSet<Series> lowest = new TreeSet<>();
    seriesOf(keys)
        .filter(wanted)
        .forEach(series -> {
          lowest.add(series);
          if (lowest.size() > SERIES_AT_ONCE) {
            lowest.removeLast();
          }
        });
    return List.copyOf(lowest);
  }
}
