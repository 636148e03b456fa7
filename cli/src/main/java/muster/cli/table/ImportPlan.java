package muster.cli.table;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;

import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import muster.cli.CommandFailure;
import muster.cli.table.ImportBook.Entry;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.Op;
import muster.proof.merge.SharedIds;
import org.jspecify.annotations.Nullable;

/**
 * What importing some rows has to do, given what the unit has imported before.
 *
 * @param entry the import that has these rows; it is queued already if they need no appending
 * @param withdrawn the import to take back, if any
 */
record ImportPlan(Entry entry, @Nullable Entry withdrawn) {
  private static final int SUCCESSOR_DIGITS = 8;

  static ImportPlan of(ImportBook book, CheckedRows rows, String file, @Nullable String replaces)
      throws IOException {
    Hash content = rows.fingerprint().rows();
    List<Entry> entries = book.entries();
    Entry old = replaces == null ? null : named(entries, replaces);
    Entry same = withContent(entries, content, old != null);
    Entry overtaker = same == null ? null : overtaker(entries, same, file, old);
    if (overtaker != null) {
      same = null;
    }
    if (same != null && (old == null || old.id().equals(same.id()) || old.replacedBy() != null)) {
      return new ImportPlan(same, null);
    }
    if (old != null) {
      requireReplaceable(old, book);
    }
    if (same != null) {
      return new ImportPlan(same, old);
    }
    // A request id counts once for good, so rows that come back need another id.
    Entry before = old == null ? overtaker : old;
    String id = idOf(content, before);
    Entry fresh =
        new Entry(
            ImportBook.VERSION,
            id,
            content.hex(),
            rows.fingerprint().cells().hex(),
            file,
            rows.kind(),
            rows.op(),
            rows.hasTimes(),
            rows.count(),
            List.of(),
            0,
            0,
            null);
    return new ImportPlan(
        entries.stream().filter(entry -> entry.id().equals(id)).findAny().orElse(fresh), old);
  }

  /** The plan that puts an import of no rows in place of the one that has these. */
  static ImportPlan undoing(ImportBook book, CheckedRows rows) throws IOException {
    List<Entry> entries = book.entries();
    Entry old = withContent(entries, rows.fingerprint().rows(), true);
    if (old == null) {
      throw CommandFailure.badInput(
          "No import of these rows stands at this unit, so there is nothing to undo.",
          "Give the file and the options that it was imported with.");
    }
    requireReplaceable(old, book);
    String none = Hash.ZERO.hex();
    Entry empty =
        new Entry(
            ImportBook.VERSION,
            idOf(Hash.ZERO, old),
            none,
            none,
            old.file(),
            old.kind(),
            old.op(),
            old.timed(),
            0,
            List.of(),
            0,
            0,
            null);
    return new ImportPlan(empty, old);
  }

  /** It starts alike for the same rows at any unit, so that readers can tell if two have them. */
  private static String idOf(Hash content, @Nullable Entry before) {
    String first = Hash.of(new Encoder().hash(content).text("")).hex();
    String id = first.substring(0, SharedIds.CONTENT_DIGITS);
    return before == null
        ? id
        : id + Hash.of(new Encoder().text(before.id())).hex().substring(0, SUCCESSOR_DIGITS);
  }

  boolean changesNothing() {
    return entry.queued() && withdrawn == null;
  }

  /** The imports that would count beside these rows. One that was cut short may be in the log. */
  List<Entry> rivals(ImportBook book) throws IOException {
    return book.entries().stream()
        .filter(other -> other.replacedBy() == null && !other.id().equals(entry.id()))
        .filter(other -> withdrawn == null || !other.id().equals(withdrawn.id()))
        .toList();
  }

  /** A file that was replaced comes back only in place of another, never by being run again. */
  private static @Nullable Entry withContent(List<Entry> entries, Hash content, boolean replacing) {
    return entries.stream()
        .filter(entry -> entry.queued() && entry.content().equals(content.hex()))
        .filter(entry -> entry.replacedBy() == null || !replacing)
        .max(comparing((Entry entry) -> entry.replacedBy() == null).thenComparingLong(Entry::to))
        .orElse(null);
  }

  /**
   * Under {@code set} the last record wins, so values that return must be appended again. This is
   * the last import since {@code same}, unless the user is only running the same old file again.
   */
  private static @Nullable Entry overtaker(
      List<Entry> entries, Entry same, String file, @Nullable Entry old) {
    List<Entry> later =
        entries.stream()
            .filter(other -> other.isLike(same) && other.to() > same.to())
            .sorted(comparingLong(Entry::to))
            .toList();
    boolean rewritten =
        !same.file().equals(file) || later.stream().anyMatch(other -> other.file().equals(file));
    boolean returns = old == null ? rewritten && !same.timed() : old.replacedBy() == null;
    return same.op() == Op.SET && returns && !later.isEmpty() ? later.getLast() : null;
  }

  private static Entry named(List<Entry> entries, String id) {
    for (Entry entry : entries) {
      if (entry.id().equals(id)) {
        return entry;
      }
    }
    throw CommandFailure.badInput(
        "This unit has made no import " + id + ".",
        entries.stream()
            .filter(entry -> entry.replacedBy() == null)
            .limit(20)
            .map(entry -> "  " + entry.id() + "  " + entry.file())
            .collect(Collectors.joining("\n", "Give the id that `muster import` printed.\n", "")));
  }

  private static void requireReplaceable(Entry old, ImportBook book) {
    if (old.replacedBy() != null) {
      throw CommandFailure.badInput(
          "Import " + old.id() + " has been replaced by " + old.replacedBy() + ".",
          "Give --replaces " + old.replacedBy() + ".");
    }
    if (!book.hasRecords(old.id())) {
      throw CommandFailure.failed(
          "The unit's copy of import " + old.id() + " is gone, so it cannot be taken back.",
          "Restore imports/" + old.id() + ".records in the unit's folder.");
    }
  }
}
