package muster.client.sheet;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import muster.client.sheet.AbsentRows.Source;
import muster.proof.log.Op;
import muster.proof.merge.Report;

/**
 * Names and dates the rows of a file of adds with no times. Goods that a count has found must not
 * be added to it again, whichever earlier import had them.
 */
final class UndatedAdds {
  /** The other lists that have ended since the unit's last such import. */
  final List<KnownImport> ended = new ArrayList<>();

  /** Whether the unit has seen what the earlier holders of its name imported. */
  private final boolean holdersRead;

  private final EarlierVersions versions;
  private final Absences inherited;
  private final Set<Integer> dealtWith;

  UndatedAdds(ImportJob job, EarlierVersions versions) throws IOException {
    this.versions = versions;
    String kind = job.request.kind;
    List<Long> holders = job.own.holders();
    KnownImport newest =
        job.known.all().stream()
            .filter(one -> !one.old() && one.kind().equals(kind) && one.about().addsWithoutTimes())
            .filter(one -> holders.contains(one.writer()))
            .max(Comparator.comparingLong(KnownImport::timeMillis))
            .orElse(null);
    Absences left = newest == null ? null : newest.about().absent();
    inherited = Objects.requireNonNullElse(left, Absences.NONE);
    dealtWith = new LinkedHashSet<>(inherited.ended());
    holdersRead =
        holders.size() == 1
            || job.hub != null
            || (newest != null && newest.writer() == holders.getLast() && inherited.holdersRead());
    boolean restored = job.notes.mayLackImports();
    if (versions.last() == null && !job.request.separate && (restored || !holdersRead)) {
      throw new ImportRefusedException(
          "This unit %s, and cannot tell whether these rows were imported and counted before."
              .formatted(restored ? "was restored or copied" : "has a new key"),
          VersionCheck.GIVE_HUB + " If all the rows are new, give --separate.");
    }
    // Releases before 0.5 did not say which undos they had allowed for.
    long pastMillis = newest != null && left == null ? newest.timeMillis() : Long.MIN_VALUE;
    job.known.undone(kind).forEach((one, undoMillis) -> offer(one, undoMillis < pastMillis));
    if (job.hub != null) {
      // The last version of each sheet of an earlier holder that was cut off, and not carried.
      Map<String, KnownImport> cutOff = new LinkedHashMap<>();
      for (long holder : holders.subList(0, holders.size() - 1)) {
        job.hub.visitLog(
            holder,
            report -> {
              if (report.status() == Report.Status.EXCLUDED && report.details().sheet() != null) {
                KnownImport one = KnownImport.of(report);
                if (one.kind().equals(kind) && !one.undoes()) {
                  cutOff.put(one.sheet(), one);
                }
              }
            });
      }
      cutOff.values().stream().filter(one -> !job.known.has(one)).forEach(one -> offer(one, false));
    }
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
    String path = with.rows().description().path();
    boolean isUndoneFile =
        versions.last() == null && ended.stream().anyMatch(one -> one.about().path().equals(path));
    AbsentRows absent = new AbsentRows(with, isUndoneFile);
    absent.addUnseen(unseenMillis);
    inherited.undone().forEach(row -> absent.add(row, Source.UNDONE));
    versions
        .headsAndCopies()
        .flatMap(one ->
            Objects.requireNonNullElse(one.about().absent(), Absences.NONE).dropped().stream())
        .distinct()
        .forEach(row -> absent.add(row, Source.DROPPED));
    for (TableRow old : ended.isEmpty() ? List.<TableRow>of() : with.earlier()) {
      if (old.has(EarlierRows.IN_ENDED)) {
        absent.add(old, Source.JUST_UNDONE);
      }
    }
    ended.stream()
        .filter(one -> !with.earlier().hasWhole(one))
        .forEach(one -> absent.add(Absences.Row.any(one.about().firstMillis()), Source.UNDONE));
    if (with.rows().description().byName()) {
      new NamedRows(with, absent, action).compare(with.rows().sortedBy(TableRow.BY_FACT));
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
}
