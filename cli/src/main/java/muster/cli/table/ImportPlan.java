package muster.cli.table;

import static java.util.Comparator.comparing;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import muster.cli.CommandFailure;
import muster.proof.crypto.Hash;
import muster.proof.log.Op;
import org.jspecify.annotations.Nullable;

/**
 * What importing some rows has to do, given what the unit has imported before.
 *
 * @param entry the import that has these rows
 * @param appendsRows false if the log has them, or they were replaced
 * @param withdrawn the import to take back, if any
 */
record ImportPlan(ImportEntry entry, boolean appendsRows, @Nullable ImportEntry withdrawn) {
  static ImportPlan of(Imports imports, Sheet sheet, @Nullable String replaces, boolean separate)
      throws IOException {
    ImportEntry same = withContent(imports.entries(), sheet.content(), replaces != null);
    if (same != null && same.replacedBy() == null && imports.lacksRows(same)) {
      return completing(sheet, same, replaces);
    }
    if (replaces != null) {
      return replacing(imports, sheet, same, named(imports, replaces));
    }
    if (same != null) {
      return repeating(imports, sheet, same, separate);
    }
    if (imports.hasUnreadHole() && !separate) {
      throw CommandFailure.badInput(
          "This unit was restored or copied, and cannot tell whether its other copy imported these rows.",
          "Nothing was written. Give --hub once, so that it reads its log there. If all the rows are new, give --separate.");
    }
    // A new report must count even if the same rows lie in a part of the log that cannot be seen.
    boolean mayReturn = sheet.isReport() && imports.hasUnreadHole();
    String plainId = ImportEntry.idOf(sheet.content());
    String suffix = imports.hasUndone(plainId) ? ImportEntry.suffixOf(plainId) : "";
    return fresh(sheet, mayReturn ? sheet.occasion() : suffix, null);
  }

  /** The file's order may have changed, so all its rows come in place of those that are left. */
  private static ImportPlan completing(Sheet sheet, ImportEntry part, @Nullable String replaces) {
    if (replaces != null && !replaces.equals(part.id())) {
      throw CommandFailure.badInput(
          "Only a part of these rows was carried here, as import "
              + part.id()
              + ". Nothing was written.",
          "Import the file with no --replaces, and take back "
              + replaces
              + " with --undo if it stands.");
    }
    return fresh(sheet, ImportEntry.suffixOf(part.id()), part);
  }

  private static ImportPlan replacing(
      Imports imports, Sheet sheet, @Nullable ImportEntry same, ImportEntry old)
      throws IOException {
    boolean isNews = same == null || (sheet.isReport() && sheet.isNewerThan(same, imports.book()));
    if (same != null && (old.replacedBy() != null || same.id().equals(old.id())) && !isNews) {
      return again(imports, same);
    }
    requireStanding(old);
    // Under set the last record wins, so rows that an import has overtaken must come again.
    if (same != null && !isNews && (same.op() != Op.SET || same.to() > old.to())) {
      return new ImportPlan(same, !imports.isQueued(same), old);
    }
    return fresh(sheet, ImportEntry.suffixOf(old.id()), old);
  }

  /** The plan that puts an import of no rows in place of another. */
  static ImportPlan undoing(ImportEntry old) {
    requireStanding(old);
    if (old.rows() == 0) {
      throw CommandFailure.badInput(
          "Import " + old.id() + " is itself an undo.",
          "To bring rows back, import their file with --replaces " + old.id() + ".");
    }
    return new ImportPlan(old.undo(), false, old);
  }

  /** The standing import of these rows, or null. If this file has had one, no other will do. */
  static @Nullable ImportEntry standing(Imports imports, Hash content, String path) {
    List<ImportEntry> ofFile =
        imports.entries().stream()
            .filter(one -> one.has(content) && one.file().equals(path))
            .toList();
    boolean several = !ofFile.isEmpty() && ofFile.getFirst().op() == Op.SET;
    return withContent(several ? ofFile : imports.entries(), content, true);
  }

  /** The import of this id, which must not be a correction that never took effect. */
  static ImportEntry named(Imports imports, String id) {
    List<ImportEntry> entries = imports.entries();
    for (ImportEntry entry : entries) {
      if (entry.id().equals(id)) {
        ImportEntry before = imports.predecessorOf(entry);
        if (before != null && !imports.isReplaced(before)) {
          throw CommandFailure.badInput(
              "Import " + id + " is not in the log, so the one that it was to replace stands.",
              "Give --replaces " + before.id() + ".");
        }
        return entry;
      }
    }
    if (imports.hasUnreadHole()) {
      throw OwnHistory.hubNeeded("import " + id);
    }
    throw CommandFailure.badInput(
        "This unit has made no import " + id + ".",
        "Give the id that `muster import` printed.\n" + listing(entries));
  }

  static String listing(List<ImportEntry> entries) {
    return entries.stream()
        .filter(entry -> entry.replacedBy() == null)
        .sorted(Comparator.comparingLong(ImportEntry::to).reversed())
        .limit(20)
        .map(entry -> "  " + entry.id() + "  " + entry.file())
        .collect(Collectors.joining("\n"));
  }

  boolean changesNothing() {
    return !appendsRows && withdrawn == null;
  }

  /** The imports that would count beside these rows. One that was cut short may be in the log. */
  List<ImportEntry> rivals(Imports imports) {
    return imports.entries().stream()
        .filter(other -> other.replacedBy() == null && !other.id().equals(entry.id()))
        .filter(other -> withdrawn == null || !other.id().equals(withdrawn.id()))
        .filter(other -> !isLostCorrectionOfWithdrawn(imports, other))
        .toList();
  }

  private boolean isLostCorrectionOfWithdrawn(Imports imports, ImportEntry other) {
    ImportEntry before = imports.predecessorOf(other);
    return withdrawn != null && before != null && before.id().equals(withdrawn.id());
  }

  /** Rows that were imported before. A sheet that was saved since may be a new report. */
  private static ImportPlan repeating(
      Imports imports, Sheet sheet, ImportEntry same, boolean separate) throws IOException {
    boolean newer = sheet.isReport() && sheet.isNewerThan(same, imports.book());
    if (newer || (sheet.isReport() && sheet.isSiblingOf(same))) {
      boolean stands = same.replacedBy() == null;
      boolean overtaken = !stands || new LaterReports(sheet).haveOvertaken(same, imports.history());
      if (!overtaken && imports.wasCutShort(same)) {
        return new ImportPlan(same, true, null);
      }
      if (overtaken || (newer && (separate || !sheet.hasNameOf(same)))) {
        return fresh(sheet, sheet.occasion(), null);
      }
    }
    ImportEntry successor = successorOf(imports.entries(), same);
    if (successor != null && successor.rows() == 0 && successor.replacedBy() == null) {
      throw CommandFailure.badInput(
          "These rows were import " + same.id() + ", which was taken back. Nothing was written.",
          "To have them count again, give --replaces " + successor.id() + ".");
    }
    return again(imports, same);
  }

  /** Finishes an import that the log may lack, with the taking back that went with it. */
  private static ImportPlan again(Imports imports, ImportEntry same) {
    if (same.replacedBy() != null) {
      return new ImportPlan(same, false, null);
    }
    boolean queued = imports.isQueued(same);
    ImportEntry before = imports.predecessorOf(same);
    boolean withdrawn =
        before == null
            || before.rows() == 0
            || imports.traceOf(before).isWithdrawn()
            || (queued && before.from() < imports.reach().from());
    return new ImportPlan(same, !queued, withdrawn ? null : before);
  }

  /** A request id counts once for good, so rows that come back need a suffix to their id. */
  private static ImportPlan fresh(Sheet sheet, String suffix, @Nullable ImportEntry withdrawn) {
    return new ImportPlan(
        ImportEntry.of(ImportEntry.idOf(sheet.content()) + suffix, sheet), true, withdrawn);
  }

  /** A file that was replaced comes back only in place of another, never by being run again. */
  private static @Nullable ImportEntry withContent(
      List<ImportEntry> entries, Hash content, boolean onlyStanding) {
    return entries.stream()
        .filter(entry -> entry.has(content) && (entry.replacedBy() == null || !onlyStanding))
        .max(
            comparing((ImportEntry entry) -> entry.replacedBy() == null)
                .thenComparingLong(ImportEntry::to))
        .orElse(null);
  }

  private static @Nullable ImportEntry successorOf(List<ImportEntry> entries, ImportEntry entry) {
    return entries.stream()
        .filter(other -> other.id().equals(entry.replacedBy()))
        .findAny()
        .orElse(null);
  }

  private static void requireStanding(ImportEntry old) {
    if (old.replacedBy() != null) {
      throw CommandFailure.badInput(
          "Import " + old.id() + " has been replaced by " + old.replacedBy() + ".",
          "Give --replaces " + old.replacedBy() + ".");
    }
  }
}
