package muster.cli.table;

import static java.util.Comparator.comparing;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.cli.CommandFailure;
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
    // A file that was replaced comes back only in place of another, never by being run again.
    ImportEntry same =
        importsOf(imports, sheet).stream()
            .filter(entry -> entry.replacedBy() == null || replaces == null)
            .max(
                comparing((ImportEntry entry) -> entry.replacedBy() == null)
                    .thenComparingLong(ImportEntry::to))
            .orElse(null);
    if (same != null && same.replacedBy() == null && imports.lacksRows(same)) {
      return completing(sheet, same, replaces);
    }
    if (replaces != null) {
      return replacing(imports, sheet, same, named(imports, replaces), separate);
    }
    if (same != null) {
      return repeating(imports, sheet, same, separate);
    }
    if (imports.hasUnreadHole() && !separate) {
      throw CommandFailure.badInput(
          "This unit was restored or copied, and cannot tell whether its other copy imported these rows.",
          "Nothing was written. Give --hub once, so that it reads its log there. If all the rows are new, give --separate.");
    }
    // New rows must count even if the same lie in a part of the log that cannot be seen.
    boolean mayReturn = separate || (sheet.isReport() && imports.hasUnreadHole());
    String suffix = mayReturn ? sheet.occasion() : "";
    String id = ImportEntry.idOf(sheet.content()) + suffix;
    return fresh(sheet, imports.hasUndone(id) ? ImportEntry.suffixOf(id) : suffix, null);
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
      Imports imports, Sheet sheet, @Nullable ImportEntry same, ImportEntry old, boolean separate)
      throws IOException {
    boolean isNews =
        same == null
            || (sheet.isReport() && sheet.isNewerThan(same, imports.book()))
            || (separate && !same.id().equals(old.id()) && isAnotherFile(imports, sheet, same));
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

  /** The last import of this file, or the only one of its rows, if that stands. */
  static @Nullable ImportEntry standing(Imports imports, Sheet sheet) throws IOException {
    List<ImportEntry> found = narrowed(importsOf(imports, sheet), sheet::hasNameOf);
    found = narrowed(found, one -> one.file().equals(sheet.path()));
    // An import whose file is not known may be of any.
    long files =
        found.stream()
            .map(one -> one.content().isEmpty() ? one.id() : one.file())
            .distinct()
            .count();
    if (files > 1 && found.stream().anyMatch(one -> one.replacedBy() == null)) {
      throw CommandFailure.badInput(
          "Several imports have these rows, and the unit cannot tell which is of this file.",
          "Nothing was written. Give its id with --replaces. The newest comes first:\n"
              + listing(found));
    }
    return found.stream()
        .max(Comparator.comparingLong(ImportEntry::to))
        .filter(last -> last.replacedBy() == null)
        .orElse(null);
  }

  /** Those that pass the test, or all if none does. */
  private static List<ImportEntry> narrowed(
      List<ImportEntry> entries, Predicate<ImportEntry> test) {
    return entries.stream().anyMatch(test) ? entries.stream().filter(test).toList() : entries;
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
        .filter(other -> other.rows() > 0)
        .filter(other -> other.replacedBy() == null && !other.id().equals(entry.id()))
        .filter(other -> withdrawn == null || !other.id().equals(withdrawn.id()))
        .filter(other -> !isLostCorrectionOfWithdrawn(imports, other))
        .toList();
  }

  private boolean isLostCorrectionOfWithdrawn(Imports imports, ImportEntry other) {
    ImportEntry before = imports.predecessorOf(other);
    return withdrawn != null && before != null && before.id().equals(withdrawn.id());
  }

  /** Rows that were imported before. Another saving of them may be new. */
  private static ImportPlan repeating(
      Imports imports, Sheet sheet, ImportEntry same, boolean separate) throws IOException {
    // Under --separate only the rows' own time counts, and not a saving that was merely noted.
    if (sheet.isReport() && sheet.isNewerThan(separate ? same.savedAt(0) : same, imports.book())) {
      boolean stands = same.replacedBy() == null;
      boolean overtaken = !stands || new LaterReports(sheet).haveOvertaken(same, imports.history());
      if (!overtaken && imports.wasCutShort(same)) {
        return new ImportPlan(imports.noteSaving(same, sheet), true, null);
      }
      return overtaken || separate || !sheet.hasNameOf(same)
          ? fresh(sheet, sheet.occasion(), null)
          : again(imports, imports.noteSaving(same, sheet));
    }
    if (sheet.isReport() && sheet.isSiblingOf(same)) {
      return fresh(sheet, sheet.occasion(), null);
    }
    if (separate && isAnotherFile(imports, sheet, same)) {
      return fresh(sheet, sheet.occasion(), null);
    }
    requireNotUndone(imports, sheet, same);
    return again(imports, same);
  }

  /** Refuses if it cannot tell: a retry may have fetched its file again, with a new time. */
  private static boolean isAnotherFile(Imports imports, Sheet sheet, ImportEntry same)
      throws IOException {
    if (sheet.isSavingOf(same, imports.book())) {
      return false;
    }
    for (ImportEntry entry : importsOf(imports, sheet)) {
      if (sheet.hasNameOf(entry) || entry.content().isEmpty()) {
        throw CommandFailure.badInput(
            "Import %s (%s) has these rows, and may be of this very file. Nothing was written."
                .formatted(entry.id(), entry.file()),
            "If they are new, give the file %s. If not, leave out --separate."
                .formatted(
                    entry.content().isEmpty()
                        ? "a column that tells the two apart"
                        : "another name"));
      }
    }
    return true;
  }

  /** Once an undo has come after these rows, no later version counts for them. */
  private static void requireNotUndone(Imports imports, Sheet sheet, ImportEntry same) {
    List<ImportEntry> entries = imports.entries();
    List<ImportEntry> line =
        Stream.iterate(same, Objects::nonNull, entry -> successorOf(entries, entry))
            .limit(entries.size())
            .toList();
    if (line.reversed().stream()
        .takeWhile(entry -> !entry.has(sheet.content()))
        .anyMatch(entry -> entry.rows() == 0)) {
      String when =
          entries.stream()
              .filter(entry -> entry.replacedBy() == null && entry.has(sheet.content()))
              .findFirst()
              .map(twin ->
                  "Import " + twin.id() + " has the same rows, and counts. To add them once more")
              .orElse("To have them count again");
      throw CommandFailure.badInput(
          "These rows were import " + same.id() + ", which was taken back. Nothing was written.",
          line.getLast().rows() == 0
              ? when + ", give --replaces " + line.getLast().id() + "."
              : when + ", import a copy under another name with --separate.");
    }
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

  /** The imports of this very saving of the rows or, if it has had none, of any. */
  private static List<ImportEntry> importsOf(Imports imports, Sheet sheet) throws IOException {
    List<ImportEntry> all =
        imports.entries().stream().filter(entry -> entry.has(sheet.content())).toList();
    List<ImportEntry> own = new ArrayList<>();
    for (ImportEntry entry : all) {
      if (sheet.isSavingOf(entry, imports.book())) {
        own.add(entry);
      }
    }
    return own.isEmpty() ? all : own;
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
