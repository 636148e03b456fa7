package muster.hub.index.doubt;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.hub.index.format.Group;
import muster.hub.index.format.ImportBatch;
import muster.hub.index.format.Posting;
import muster.hub.index.format.RecordAddress;
import muster.hub.index.format.Span;
import muster.hub.index.format.Subtotal;
import muster.hub.index.format.Trait;
import muster.hub.index.judge.AddsAfterCount;
import muster.hub.index.judge.ByStatus;
import muster.hub.index.judge.Dependencies;
import muster.hub.index.judge.ListedLogs;
import muster.hub.index.judge.OpenSeries;
import muster.hub.index.judge.QuerySource;
import muster.hub.index.judge.SheetReader;
import muster.hub.index.value.SetReader;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.OldImport;
import muster.proof.log.Op;
import muster.proof.log.SheetRow;
import muster.proof.log.SheetVersion;
import muster.proof.merge.BatchName;
import muster.proof.merge.Cause;
import muster.proof.merge.Content;
import muster.proof.merge.ImportTraits;
import muster.proof.merge.QueryVersion;
import muster.proof.merge.Report;
import muster.proof.merge.SerialNumbers;
import muster.proof.merge.Series;
import muster.proof.merge.SheetChoice;
import muster.proof.merge.SheetLoads;
import org.jspecify.annotations.Nullable;

/** The doubts of one series that follow from the totals of its {@link ImportBatch}es. */
final class BatchDoubts {
  /** The totals of some groups, in which an opposite counts against a row. */
  private final class Rows {
    private @Nullable RecordAddress first;
    private @Nullable RecordAddress last;
    private @Nullable RecordAddress firstOpposite;
    private long count;
    private BigInteger sum = BigInteger.ZERO;

    void add(Subtotal some, boolean opposites) {
      RecordAddress lowest = new RecordAddress(some.segment(), some.first());
      RecordAddress highest = new RecordAddress(some.segment(), some.last());
      if (opposites) {
        firstOpposite = isBefore(firstOpposite, lowest) ? firstOpposite : lowest;
      } else {
        first = isBefore(first, lowest) ? first : lowest;
        last = last == null || isBefore(last, highest) ? highest : last;
      }
      count += opposites ? -some.count() : some.count();
      sum = sum.add(some.sum());
    }

    boolean isEven() {
      return count == 0 && sum.signum() == 0;
    }

    /** What two versions of a sheet must agree in. */
    List<Object> effect() {
      FieldRecord record = source.read(Objects.requireNonNull(last));
      return record.op() == Op.ADD ? List.of(sum) : List.of(count, Content.of(record, false));
    }

    private boolean isBefore(@Nullable RecordAddress one, RecordAddress other) {
      return one != null && source.idOrder().compare(one, other) < 0;
    }
  }

  private record Live(
      RecordAddress first, @Nullable RecordAddress firstOnTop, ImportTraits traits) {}

  private final OpenSeries series;
  private final QuerySource source;
  private final AddsAfterCount onTop;
  private final Map<Series, Set<BigInteger>> amounts = new HashMap<>();
  private final Map<Series, SheetLoads> loads = new HashMap<>();
  private final BiConsumer<Cause, RecordAddress> found;

  BatchDoubts(OpenSeries series, AddsAfterCount onTop, BiConsumer<Cause, RecordAddress> found) {
    this.series = series;
    this.source = series.source();
    this.onTop = onTop;
    this.found = found;
  }

  /** Finds where another candidate of a sheet would give the series other rows. */
  void findRivalVersions() {
    List<Series> contested =
        sheets().filter(sheet -> !source.sheets().choice(sheet).rivals().isEmpty()).toList();
    if (contested.isEmpty()) {
      return;
    }
    Map<Group, Subtotal> totals = series.selector().totalsByGroup(ByStatus.STANDING_ONCE);
    for (Series sheet : contested) {
      SheetChoice choice = source.sheets().choice(sheet);
      Report current = Objects.requireNonNull(choice.current());
      Rows ours = rowsOf(current, totals);
      for (Report rival : choice.rivals()) {
        Rows theirs = rowsOf(rival, totals);
        RecordAddress shown = theirs.first == null ? ours.first : theirs.first;
        boolean agree =
            ours.first != null && theirs.first != null && ours.effect().equals(theirs.effect());
        if (shown != null
            && !(isCovered(current) && isCovered(rival))
            && isOpen(shown)
            && (!agree || differInNames(current, rival, ours))) {
          found.accept(Cause.RIVAL_VERSIONS, shown);
        }
      }
    }
  }

  /** Two clerks may each have added a load of one size. It reads the rows that only one has. */
  private boolean differInNames(Report current, Report rival, Rows ours) {
    if (!source.version().isAtLeast(QueryVersion.V3)
        || source.read(Objects.requireNonNull(ours.last)).op() != Op.ADD) {
      return false;
    }
    Predicate<Group> inCurrent = listedBy(current);
    Predicate<Group> inRival = listedBy(rival);
    BigInteger[] balance = {BigInteger.ZERO};
    series
        .selector()
        .walk(
            ByStatus.STANDING_ONCE,
            some -> {
              int side = Boolean.compare(inCurrent.test(some.group()), inRival.test(some.group()));
              if (side != 0 && some.count() == 1) {
                FieldRecord row = source.read(new RecordAddress(some.segment(), some.last()));
                balance[0] =
                    balance[0].add(SerialNumbers.markOf(row).multiply(BigInteger.valueOf(side)));
              }
              return side != 0;
            });
    return balance[0].signum() != 0;
  }

  /** Finds the imports in a sum that may overlap, and old undos that do not cancel theirs. */
  void findImports() {
    Map<Object, Rows> all = byImport(new AddsAfterCount(null));
    Map<Object, Rows> added = onTop.count() == null ? all : byImport(onTop);
    for (Rows rows : added.values()) {
      if (rows.firstOpposite != null && !rows.isEven()) {
        found.accept(Cause.OLD_CORRECTION, rows.firstOpposite);
      }
    }
    Set<Long> hasUndo = new HashSet<>();
    all.forEach((name, rows) -> {
      if (name instanceof OldImport old && rows.firstOpposite != null) {
        hasUndo.add(old.unit());
      }
    });
    List<Live> live = new ArrayList<>();
    all.forEach((name, rows) -> {
      if (all.size() > 1 && rows.first != null && !rows.isEven()) {
        Rows more = added.get(name);
        live.add(
            new Live(
                rows.first, more == null ? null : more.first, traitsOf(name, rows.first, hasUndo)));
      }
    });
    for (Live one : live) {
      if (one.firstOnTop != null && live.stream().anyMatch(other -> overlap(one, other))) {
        found.accept(Cause.IMPORTED_TWICE, one.firstOnTop);
      }
    }
  }

  /** Finds the first record in the value that is a row of such a sheet. */
  void findFirstRow(Cause cause, Function<Series, Dependencies.Condition> such) {
    Set<Series> doubted =
        sheets()
            .filter(sheet -> source.holds(such.apply(sheet)))
            .collect(Collectors.toCollection(HashSet::new));
    if (!doubted.isEmpty()) {
      firstsInTheValue(group -> doubted.contains(sheetOf(group)))
          .min(source.idOrder())
          .ifPresent(row -> found.accept(cause, row));
    }
  }

  /** At least the first of each of these groups. */
  private Stream<RecordAddress> firstsInTheValue(Predicate<Group> groups) {
    Op op = series.series().op();
    if (op == Op.SET) {
      return new SetReader(series)
          .candidates().stream()
              .map(SetReader.Tip::posting)
              .filter(tip -> groups.test(tip.group()))
              .map(Posting::address);
    }
    return series
        .selector()
        .totalsByGroup(op == Op.ADD ? onTop : ByStatus.COUNTED_AND_NOT_SUPERSEDED)
        .values()
        .stream()
        .filter(some -> groups.test(some.group()))
        .map(some -> new RecordAddress(some.segment(), some.first()));
  }

  /** Those of which the series has rows that are not excluded. */
  private Stream<Series> sheets() {
    return series.selector().groups().keySet().stream()
        .map(this::sheetOf)
        .filter(Objects::nonNull)
        .distinct();
  }

  private @Nullable Series sheetOf(Group group) {
    return source.batchOf(group) instanceof ImportBatch.Part(SheetRow row)
        ? SheetReader.seriesOf(series.series().kind(), row)
        : null;
  }

  private Rows rowsOf(Report version, Map<Group, Subtotal> totals) {
    Predicate<Group> lists = listedBy(version);
    Rows rows = new Rows();
    totals.forEach((group, some) -> {
      if (lists.test(group)) {
        rows.add(some, false);
      }
    });
    return rows;
  }

  /** A test of whether a group's records are rows of a version. */
  private Predicate<Group> listedBy(Report version) {
    Set<Hash> parts = Set.copyOf(SheetChoice.sheetOf(version).parts());
    return group ->
        source.batchOf(group) instanceof ImportBatch.Part(SheetRow row)
            && row.sheet().equals(version.series().key())
            && parts.contains(row.part());
  }

  private boolean isCovered(Report sheetRecord) {
    ListedLogs covers = onTop.covers();
    return covers != null
        && covers.has(
            source.postingAt(Objects.requireNonNull(source.addressOf(sheetRecord.id()))),
            source.verdicts());
  }

  private boolean isOpen(RecordAddress row) {
    return series.series().op() == Op.ADD || !source.verdicts().isSuperseded(source.postingAt(row));
  }

  /** By the series of a sheet, or by an {@link OldImport}. */
  private Map<Object, Rows> byImport(AddsAfterCount adds) {
    Map<Object, Rows> imports = new HashMap<>();
    series
        .selector()
        .totalsByGroup(adds)
        .forEach((group, some) -> {
          Series sheet = sheetOf(group);
          if (sheet != null) {
            imports.computeIfAbsent(sheet, _ -> new Rows()).add(some, false);
          } else if (source.batchOf(group) instanceof ImportBatch.Old old && old.role() != null) {
            imports
                .computeIfAbsent(old.of(), _ -> new Rows())
                .add(some, old.role() == BatchName.Role.UNDO);
          }
        });
    return imports;
  }

  private ImportTraits traitsOf(Object name, RecordAddress first, Set<Long> hasUndo) {
    if (name instanceof OldImport old) {
      FieldRecord row = source.read(first);
      BatchName batch = Objects.requireNonNull(BatchName.of(Op.ADD, row.requestId()));
      return ImportTraits.of(batch, row, hasUndo.contains(old.unit()));
    }
    return ImportTraits.of(currentOf((Series) name));
  }

  private boolean overlap(Live one, Live other) {
    boolean together =
        source.scope().ownerOf(one.first.segment()).branches().stream()
            .anyMatch(
                branch -> Span.include(branch, one.first) && Span.include(branch, other.first));
    return !together
        && (one.traits.mayOverlap(other.traits, other.firstOnTop != null)
            || mayBeOneLedger(one, other)
            || (one.traits.needsRows(
                    other.traits,
                    source.read(one.first).isProtected() || source.read(other.first).isProtected())
                && !Collections.disjoint(amountsBeside(one.first), amountsBeside(other.first))));
  }

  private boolean mayBeOneLedger(Live one, Live other) {
    Series ours = sheetOf(source.postingAt(one.first).group());
    Series theirs = sheetOf(source.postingAt(other.first).group());
    if (ours == null
        || theirs == null
        || other.firstOnTop == null
        || !source.version().isAtLeast(QueryVersion.V4)) {
      return false;
    }
    if (loads.isEmpty()) {
      series
          .selector()
          .walk(
              onTop.without(Trait.ZERO),
              some -> {
                Series sheet = sheetOf(some.group());
                if (sheet != null && some.count() == 1) {
                  loadsOf(sheet)
                      .add(
                          some.sum(),
                          some.newestMillis(),
                          some.group().has(Trait.NAMED) && !some.group().has(Trait.MADE_NAME));
                }
                return sheet != null;
              });
    }
    return loadsOf(ours).mayBe(loadsOf(theirs));
  }

  private SheetLoads loadsOf(Series sheet) {
    return loads.computeIfAbsent(sheet, _ -> new SheetLoads(currentOf(sheet)));
  }

  private SheetVersion currentOf(Series sheet) {
    return SheetChoice.sheetOf(Objects.requireNonNull(source.sheets().choice(sheet).current()));
  }

  /** Those of the counted rows of that row's sheet, but for 0. */
  private Set<BigInteger> amountsBeside(RecordAddress row) {
    if (amounts.isEmpty()) {
      sheets().forEach(sheet -> amounts.put(sheet, new HashSet<>()));
      series
          .selector()
          .walk(
              new AddsAfterCount(null).without(Trait.ZERO),
              some -> {
                Set<BigInteger> ofSheet = amounts.get(sheetOf(some.group()));
                if (ofSheet != null && some.count() == 1) {
                  ofSheet.add(some.sum());
                }
                return ofSheet != null;
              });
    }
    return Objects.requireNonNull(amounts.get(sheetOf(source.postingAt(row).group())));
  }
}
