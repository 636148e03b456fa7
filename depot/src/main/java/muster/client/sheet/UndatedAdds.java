package muster.client.sheet;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.client.sheet.AbsentRows.Source;
import muster.proof.log.Op;
import muster.proof.merge.Report;
import org.jspecify.annotations.Nullable;

/**
 * Names and dates the rows of a file of adds with no times. Goods that a count has found must not
 * be added to it again, whichever earlier import had them.
 */
final class UndatedAdds {
  private final EarlierVersions versions;
  private final Absences inherited;
  private final Set<Integer> dealtWith;
  private final List<KnownImport> ended = new ArrayList<>();
  private final boolean holdersRead;

  UndatedAdds(
      String kind,
      EarlierVersions versions,
      KnownImports known,
      OwnRecords own,
      @Nullable SavedRecords hub)
      throws IOException {
    this.versions = versions;
    List<Long> holders = OwnRecords.holdersOf(own.unit());
    KnownImport newest =
        known.all().stream()
            .filter(one -> !one.old() && one.kind().equals(kind) && one.about().addsWithoutTimes())
            .filter(one -> holders.contains(one.writer()))
            .max(Comparator.comparingLong(KnownImport::timeMillis))
            .orElse(null);
    Absences left = newest == null ? null : newest.about().absent();
    inherited = Objects.requireNonNullElse(left, Absences.NONE);
    dealtWith = new LinkedHashSet<>(inherited.ended());
    holdersRead =
        holders.size() == 1
            || hub != null
            || (newest != null && newest.writer() == own.end().unit() && inherited.holdersRead());
    known
        .undone(kind)
        .forEach((one, undoMillis) -> {
          // Releases before 0.5 did not say which undos they had allowed for.
          boolean isPast = newest != null && left == null && undoMillis < newest.timeMillis();
          offer(one, isPast);
        });
    if (hub != null) {
      cutOff(kind, known, own, hub).forEach(one -> offer(one, false));
    }
  }

  /** The other lists that have ended since the unit's last such import. */
  List<KnownImport> ended() {
    return ended;
  }

  /** Whether an earlier holder of the unit's name may have imported rows that it cannot see. */
  boolean lacksHolders() {
    return !holdersRead;
  }

  /**
   * Gives each row of the file, and returns what stays absent.
   *
   * @param unseenMillis the time that any new row may have had, or {@code Long.MAX_VALUE}
   */
  Absences forEach(
      SheetComparison with,
      String seed,
      boolean keepsPlaces,
      long unseenMillis,
      Consumer<TableRow> action)
      throws IOException {
    AbsentRows absent = new AbsentRows(with);
    absent.addUnseen(unseenMillis);
    inherited.undone().forEach(row -> absent.add(row, Source.UNDONE));
    Stream.concat(Stream.ofNullable(versions.last()), versions.rivals().stream())
        .flatMap(one ->
            Objects.requireNonNullElse(one.about().absent(), Absences.NONE).dropped().stream())
        .distinct()
        .forEach(row -> absent.add(row, Source.DROPPED));
    for (TableRow old : ended.isEmpty() ? List.<TableRow>of() : with.earlier()) {
      if (old.has(EarlierRows.IN_ENDED)) {
        absent.add(old, Source.JUST_UNDONE);
      }
    }
    for (KnownImport one : ended) {
      if (!with.earlier().hasWhole(one)) {
        absent.add(Absences.Row.any(one.about().firstMillis()), Source.UNDONE);
      }
    }
    if (with.rows().description().byName()) {
      SortedRows file = with.sorts().by(TableRow.BY_FACT);
      with.rows().forEach(row -> file.add(row.tagged(0)));
      new NamedRows(with, absent, action).compare(file);
    } else {
      new LedgerRows(with, absent, seed).forEach(keepsPlaces, action);
    }

    return absent.left(List.copyOf(dealtWith), holdersRead);
  }

  private void offer(KnownImport one, boolean isPast) {
    boolean isOwnVersion =
        versions.all().stream().anyMatch(version -> version.sheet().equals(one.sheet()));
    if (one.about().op() == Op.ADD
        && dealtWith.add(one.identity().hashCode())
        && !isPast
        && !isOwnVersion) {
      ended.add(one);
    }
  }

  /** The last version of each sheet of an earlier holder that was cut off, and not carried. */
  private static Collection<KnownImport> cutOff(
      String kind, KnownImports known, OwnRecords own, SavedRecords hub) throws IOException {
    Map<String, KnownImport> bySheet = new LinkedHashMap<>();
    for (long holder : own.unit().roster().predecessors(own.end().unit())) {
      hub.visitLog(
          holder,
          report -> {
            if (report.status() == Report.Status.EXCLUDED && report.details().sheet() != null) {
              KnownImport one = KnownImport.of(report.toRecord(), report.id(), 0);
              if (one.kind().equals(kind) && !one.undoes()) {
                bySheet.put(one.sheet(), one);
              }
            }
          });
    }
    Set<String> carried =
        known.all().stream().map(KnownImport::identity).collect(Collectors.toSet());
    bySheet.values().removeIf(one -> carried.contains(one.identity()));
    return bySheet.values();
  }
}
