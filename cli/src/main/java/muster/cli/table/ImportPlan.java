package muster.cli.table;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import muster.cli.CommandFailure;
import org.jspecify.annotations.Nullable;

/**
 * What importing some rows has to do, given what the unit has imported before.
 *
 * @param entry the import that has these rows
 * @param appendsRows false if the log has them, or they were replaced
 * @param withdrawn the import to take back, if any
 */
record ImportPlan(ImportEntry entry, boolean appendsRows, @Nullable ImportEntry withdrawn) {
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

  static void requireStanding(ImportEntry old) {
    if (old.replacedBy() != null) {
      throw CommandFailure.badInput(
          "Import " + old.id() + " has been replaced by " + old.replacedBy() + ".",
          "Give --replaces " + old.replacedBy() + ".");
    }
  }
}
