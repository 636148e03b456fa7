package muster.cli.table;

import static java.util.Comparator.comparing;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.cli.CommandFailure;
import muster.cli.table.Sheet.Saving;
import muster.proof.log.Op;
import org.jspecify.annotations.Nullable;

/** Decides whether a sheet has been imported before, and makes its {@link ImportPlan}. */
final class ImportPlanner {
  private final Imports imports;
  private final Sheet sheet;
  private final boolean separate;

  /** The imports of this very saving of the rows or, if it has had none, of any. */
  private final List<ImportEntry> earlier;

  ImportPlanner(Imports imports, Sheet sheet, boolean separate) throws IOException {
    this.imports = imports;
    this.sheet = sheet;
    this.separate = separate;
    List<ImportEntry> all =
        imports.entries().stream().filter(entry -> entry.has(sheet.content())).toList();
    List<ImportEntry> own = new ArrayList<>();
    for (ImportEntry entry : all) {
      if (savingBeside(entry) == Saving.SAME) {
        own.add(entry);
      }
    }
    earlier = own.isEmpty() ? all : own;
  }

  ImportPlan plan(@Nullable String replaces) throws IOException {
    // A file that was replaced comes back only in place of another, never by being run again.
    ImportEntry same =
        earlier.stream()
            .filter(entry -> entry.replacedBy() == null || replaces == null)
            .max(
                comparing((ImportEntry entry) -> entry.replacedBy() == null)
                    .thenComparingLong(ImportEntry::to))
            .orElse(null);
    if (same != null && same.replacedBy() == null && imports.lacksRows(same)) {
      return completing(same, replaces);
    }
    if (replaces != null) {
      return replacing(same, ImportPlan.named(imports, replaces));
    }
    if (same != null) {
      return repeating(same);
    }
    if (separate) {
      requireNoOlderReading();
    }
    // New rows must count even if a copy of the unit that it has not heard of has the same.
    String suffix = separate ? sheet.occasion() : "";
    String id = ImportEntry.idOf(sheet.content()) + suffix;
    return fresh(imports.hasUndone(id) ? ImportEntry.suffixOf(id) : suffix, null);
  }

  /** The last import of this file, or the only one of its rows, if that stands. */
  @Nullable ImportEntry standing() {
    List<ImportEntry> found = narrowed(earlier, sheet::hasNameOf);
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
              + ImportPlan.listing(found));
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

  /** Under --separate, a saving that was passed over is still to be written. */
  private Saving savingBeside(ImportEntry entry) throws IOException {
    Saving saving = sheet.savingBeside(entry, imports.book());
    if (saving == Saving.PASSED_OVER) {
      return separate ? Saving.LATER_REPORT : Saving.SAME;
    }
    return saving;
  }

  /** The file's order may have changed, so all its rows come in place of those that are left. */
  private ImportPlan completing(ImportEntry part, @Nullable String replaces) {
    if (replaces != null && !replaces.equals(part.id())) {
      throw CommandFailure.badInput(
          "Only a part of these rows was carried here, as import "
              + part.id()
              + ". Nothing was written.",
          "Import the file with no --replaces, and take back "
              + replaces
              + " with --undo if it stands.");
    }
    return fresh(ImportEntry.suffixOf(part.id()), part);
  }

  private ImportPlan replacing(@Nullable ImportEntry same, ImportEntry old) throws IOException {
    if (same != null && !isNewsInPlaceOf(old, same)) {
      if (old.replacedBy() != null || same.id().equals(old.id())) {
        return again(same);
      }
      // Taking the other back restates the rows that it hid. A second copy would outlive an undo.
      boolean queued = imports.isQueued(same);
      if (queued || same.op() != Op.SET || same.from() >= old.to()) {
        return new ImportPlan(same, !queued, old);
      }
      if (same.from() < imports.reach().from()) {
        throw OwnHistory.hubNeeded("what became of import " + same.id());
      }
    }
    ImportPlan.requireStanding(old);
    return fresh(ImportEntry.suffixOf(old.id()), old);
  }

  private boolean isNewsInPlaceOf(ImportEntry old, ImportEntry same) throws IOException {
    Saving saving = savingBeside(same);
    return saving == Saving.LATER_REPORT || (!same.id().equals(old.id()) && isAnotherLoad(saving));
  }

  /** Rows that were imported before. Another saving of them may be new. */
  private ImportPlan repeating(ImportEntry same) throws IOException {
    Saving saving = savingBeside(same);
    if (saving == Saving.LATER_REPORT) {
      boolean stands = same.replacedBy() == null;
      boolean overtaken = !stands || new LaterReports(sheet).haveOvertaken(same, imports.history());
      if (!overtaken && imports.wasCutShort(same)) {
        return new ImportPlan(imports.noteSaving(same, sheet), true, null);
      }
      return overtaken || separate || !sheet.hasNameOf(same)
          ? fresh(sheet.occasion(), null)
          : again(imports.noteSaving(same, sheet));
    }
    if (saving == Saving.SIBLING_REPORT || isAnotherLoad(saving)) {
      return fresh(sheet.occasion(), null);
    }
    requireNotUndone(same);
    return again(same);
  }

  /** Refuses if it cannot tell: a retry may have fetched its file again, with a new time. */
  private boolean isAnotherLoad(Saving saving) {
    if (!separate || saving == Saving.SAME) {
      return false;
    }
    for (ImportEntry entry : earlier) {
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

  /** An earlier release may have made other records of the same file under the same options. */
  private void requireNoOlderReading() throws IOException {
    List<ImportEntry> entries = imports.entries();
    for (ImportEntry entry : entries) {
      ImportEntry successor = successorOf(entries, entry);
      if (entry.version() < ImportEntry.VERSION
          && entry.rows() > 0
          && (successor == null || successor.rows() > 0)
          && sheet.mayBeFileOf(entry, imports.book())) {
        throw CommandFailure.badInput(
            "An earlier release made other records of this file, as import %s. Nothing was written."
                .formatted(entry.id()),
            "To have it read anew, give --replaces %s. If its rows are new, give the file another name."
                .formatted(entry.id()));
      }
    }
  }

  /** Once an undo has come after these rows, no later version counts for them. */
  private void requireNotUndone(ImportEntry same) {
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
  private ImportPlan again(ImportEntry same) {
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

  /**
   * A request id counts once for good, so rows that come back need a suffix to their id. They would
   * then count beside any import of them that the unit has forgotten.
   */
  private ImportPlan fresh(String suffix, @Nullable ImportEntry withdrawn) {
    if (imports.hasUnreadHole()) {
      throw CommandFailure.badInput(
          "This unit was restored or copied, and cannot tell whether its other copy imported these rows.",
          "Nothing was written. Give --hub once, so that it reads its log there. Until then, import at another unit.");
    }
    return new ImportPlan(
        ImportEntry.of(ImportEntry.idOf(sheet.content()) + suffix, sheet), true, withdrawn);
  }

  private static @Nullable ImportEntry successorOf(List<ImportEntry> entries, ImportEntry entry) {
    return entries.stream()
        .filter(other -> other.id().equals(entry.replacedBy()))
        .findAny()
        .orElse(null);
  }
}
