package muster.proof.merge;

import java.math.BigInteger;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.proof.log.OldImport;
import muster.proof.log.Op;
import muster.proof.log.SheetRow;
import muster.proof.log.SheetVersion;
import org.jspecify.annotations.Nullable;

/** Finds the imports in a sum that may overlap, and old undos that do not cancel their imports. */
final class ImportDoubts {
  /** One import's counted records in the sum. */
  private static final class Rows {
    @Nullable PlacedRecord first;
    @Nullable PlacedRecord firstAdded;
    @Nullable PlacedRecord firstAddedUndo;
    final Balance all = new Balance();
    final Balance added = new Balance();
  }

  /** Rows less their opposites. */
  private static final class Balance {
    long count;
    BigInteger sum = BigInteger.ZERO;

    void add(PlacedRecord record, boolean undo) {
      count += undo ? -1 : 1;
      sum = sum.add(record.amount());
    }

    boolean isEven() {
      return count == 0 && sum.signum() == 0;
    }
  }

  private record Live(PlacedRecord first, @Nullable PlacedRecord firstAdded, ImportTraits traits) {}

  private final MergedSum merged;
  private final SeriesRecords sum;
  private final Map<String, SheetLoads> loads = new HashMap<>();
  private final Map<String, Rows> sheets = new HashMap<>();
  private final Map<OldImport, Rows> old = new HashMap<>();
  private final Map<String, Set<BigInteger>> amounts = new HashMap<>();
  private final Set<Long> hasUndo = new HashSet<>();

  private ImportDoubts(MergedSum merged) {
    this.merged = merged;
    sum = merged.records();
    CountCoverage coverage = merged.coverage();
    sum.counted()
        .filter(one -> one.record().op() == Op.ADD)
        .forEach(one -> note(one, coverage == null || !coverage.takesIn(one)));
  }

  static void find(MergedSum merged, BiConsumer<Cause, PlacedRecord> found) {
    ImportDoubts doubts = new ImportDoubts(merged);
    for (Rows rows : doubts.old.values()) {
      if (rows.firstAddedUndo != null && !rows.added.isEven()) {
        found.accept(Cause.OLD_CORRECTION, rows.firstAddedUndo);
      }
    }
    List<Live> live = doubts.live();
    for (Live one : live) {
      if (one.firstAdded != null && live.stream().anyMatch(other -> doubts.overlap(one, other))) {
        found.accept(Cause.IMPORTED_TWICE, one.firstAdded);
      }
    }
  }

  private void note(PlacedRecord record, boolean added) {
    SheetRow row = record.details().row();
    BatchName batch = record.batch();
    Rows rows;
    if (row != null) {
      rows = sheets.computeIfAbsent(row.sheet(), _ -> new Rows());
    } else if (batch != null && batch.hasRows()) {
      rows = old.computeIfAbsent(Objects.requireNonNull(record.oldImport()), _ -> new Rows());
    } else {
      return;
    }
    boolean undo = batch != null && batch.role() == BatchName.Role.UNDO;
    rows.all.add(record, undo);
    if (added) {
      rows.added.add(record, undo);
    }
    if (undo) {
      hasUndo.add(record.identity().unit());
      rows.firstAddedUndo = added ? lower(rows.firstAddedUndo, record) : rows.firstAddedUndo;
    } else {
      rows.first = lower(rows.first, record);
      rows.firstAdded = added ? lower(rows.firstAdded, record) : rows.firstAdded;
    }
  }

  private List<Live> live() {
    return Stream.concat(sheets.values().stream(), old.values().stream())
        .filter(rows -> rows.first != null && !rows.all.isEven())
        .map(rows -> {
          PlacedRecord first = Objects.requireNonNull(rows.first);
          return new Live(first, rows.firstAdded, traitsOf(first));
        })
        .toList();
  }

  private ImportTraits traitsOf(PlacedRecord first) {
    SheetRow row = first.details().row();
    if (row == null) {
      return ImportTraits.of(
          Objects.requireNonNull(first.batch()),
          first.record(),
          hasUndo.contains(first.identity().unit()));
    }
    return ImportTraits.of(currentOf(row));
  }

  private SheetVersion currentOf(SheetRow row) {
    SheetChoice choice = sum.sheets().of(CurrentSheets.seriesOf(sum.series().kind(), row));
    return SheetChoice.sheetOf(Objects.requireNonNull(choice.current()));
  }

  private boolean mayBeOneLedger(@Nullable SheetRow one, @Nullable SheetRow other) {
    if (one == null || other == null || !sum.version().isAtLeast(QueryVersion.V4)) {
      return false;
    }
    if (loads.isEmpty()) {
      merged
          .added()
          .filter(add -> add.details().row() != null && add.record().op() == Op.ADD)
          .filter(add -> add.amount().signum() != 0)
          .forEach(add ->
              loadsOf(Objects.requireNonNull(add.details().row()))
                  .add(add.amount(), add.record().timeMillis(), hasOwnName(add)));
    }
    return loadsOf(one).mayBe(loadsOf(other));
  }

  private static boolean hasOwnName(PlacedRecord row) {
    return !row.details().name().isEmpty() && !SerialNumbers.isMade(row.details().name());
  }

  private SheetLoads loadsOf(SheetRow row) {
    return loads.computeIfAbsent(row.sheet(), _ -> new SheetLoads(currentOf(row)));
  }

  private boolean overlap(Live one, Live other) {
    UnitBranches unit = sum.frontier().unit(one.first.unit());
    boolean apart =
        one.first.unit() != other.first.unit()
            || Collections.disjoint(unit.branchesOf(one.first), unit.branchesOf(other.first));
    return apart
        && (one.traits.mayOverlap(other.traits, other.firstAdded != null)
            || mayBeOneLedger(one.first.details().row(), other.first.details().row())
            || (sum.version() != QueryVersion.V1
                && one.traits.needsRows(
                    other.traits,
                    one.first.record().isProtected() || other.first.record().isProtected())
                && !Collections.disjoint(amountsBeside(one.first), amountsBeside(other.first))));
  }

  /** Those of the counted rows of that row's sheet, but for 0. */
  private Set<BigInteger> amountsBeside(PlacedRecord row) {
    return amounts.computeIfAbsent(
        Objects.requireNonNull(row.details().row()).sheet(),
        sheet ->
            sum.counted()
                .filter(one ->
                    one.record().op() == Op.ADD
                        && one.details().row() != null
                        && one.details().row().sheet().equals(sheet))
                .map(PlacedRecord::amount)
                .filter(amount -> amount.signum() != 0)
                .collect(Collectors.toSet()));
  }

  private static PlacedRecord lower(@Nullable PlacedRecord one, PlacedRecord other) {
    return one == null || other.id().compareTo(one.id()) < 0 ? other : one;
  }
}
