package muster.cli.table;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import muster.cli.CommandFailure;
import muster.cli.write.Spool;
import org.jspecify.annotations.Nullable;

/**
 * A unit's imports: its {@link ImportBook}, corrected by what its log shows. After a kill, a
 * restore or a lost outbox the two differ, and the log is right.
 */
final class Imports {
  private final ImportBook book;
  private final OwnHistory history;
  private final Map<String, ImportTrace> traces = new HashMap<>();
  private final Set<String> cutShort = new HashSet<>();
  private final OwnHistory.Reach reach;
  private final boolean hasUnreadHole;

  /** As the book has them, once it is brought up to date. */
  private final Map<String, ImportEntry> noted = new TreeMap<>();

  Imports(ImportBook book, OwnHistory history) throws IOException {
    this.book = book;
    this.history = history;
    reach =
        history.visit((record, id, superseded) -> {
          RowId row = RowId.of(record);
          if (row != null) {
            traces
                .computeIfAbsent(row.importId(), _ -> new ImportTrace())
                .note(record, row, id.position(), history.hasHub() && !superseded);
          }
        });
    book.entries().forEach(entry -> noted.put(entry.id(), entry));
    noteRows();
    noteWithdrawals();
    if (history.hasHub()) {
      book.markChecked(history.extent());
    }
    hasUnreadHole = reach.holeEnd() > book.checkedSize();
  }

  ImportBook book() {
    return book;
  }

  OwnHistory history() {
    return history;
  }

  OwnHistory.Reach reach() {
    return reach;
  }

  /** Whether another copy of the unit may have made imports of which the book knows nothing. */
  boolean hasUnreadHole() {
    return hasUnreadHole;
  }

  /** Every import that may be in the log. One is replaced only if the log does not deny it. */
  List<ImportEntry> entries() {
    return noted.values().stream()
        .filter(entry -> entry.rows() > 0 || tookEffect(entry))
        .map(entry -> isReplaced(entry) ? entry : entry.replaced(null))
        .toList();
  }

  /** Whether the log surely has these rows. If not, appending them again does no harm. */
  boolean isQueued(ImportEntry entry) {
    boolean trimmed = entry.to() > reach.holeEnd() && entry.to() <= reach.from();
    return entry.rows() == 0 ? tookEffect(entry) : (trimmed || isSeen(entry));
  }

  /** Whether a carry brought the end of this import, and some rows before that count nowhere. */
  boolean lacksRows(ImportEntry entry) throws IOException {
    ImportTrace trace = traceOf(entry);
    if (!entry.content().isEmpty() || trace.hasFirstRow() || !history.isHeir()) {
      return false;
    }
    if (!history.hasHub()) {
      throw OwnHistory.hubNeeded("the first rows of import " + entry.id());
    }
    return trace.hasRows()
        && trace.rowCount() + new InheritedRows(this, entry).count() < entry.rows();
  }

  /** Whether its command was killed before it could say that its rows were queued. */
  boolean wasCutShort(ImportEntry entry) {
    return cutShort.contains(entry.id());
  }

  /**
   * Has an import stand for a later saving of its rows, which is then no news if it comes again.
   */
  ImportEntry noteSaving(ImportEntry entry, Sheet sheet) throws IOException {
    note(noted.getOrDefault(entry.id(), entry).standingFor(sheet));
    return entry.standingFor(sheet);
  }

  private boolean isSeen(ImportEntry entry) {
    return traceOf(entry).endsWithRow(entry.rows());
  }

  /** The import that this one was to take back. */
  @Nullable ImportEntry predecessorOf(ImportEntry entry) {
    return noted.values().stream()
        .filter(other -> entry.id().equals(other.replacedBy()))
        .findAny()
        .orElse(null);
  }

  /** Refuses if what passes for an undo may have been a replacement that still stands. */
  void requireNoneInPlaceOf(ImportEntry undo) {
    for (ImportEntry other : entries()) {
      if (undo.rows() == 0
          && other.rows() > 0
          && other.replacedBy() == null
          && other.from() == undo.from()) {
        throw CommandFailure.badInput(
            "The log does not show whether %s was an undo, or import %s replaced those rows."
                .formatted(undo.id(), other.id()),
            "Nothing was written. If this file corrects that import, give --replaces %s. If both should count, add --separate."
                .formatted(other.id()));
      }
    }
  }

  /** Forgets a correction of this import that never reached the log, now that another has. */
  void forgetLostSuccessorOf(ImportEntry old, ImportEntry successor) throws IOException {
    for (ImportEntry other : noted.values()) {
      ImportEntry before = predecessorOf(other);
      if (before != null && before.id().equals(old.id()) && !other.id().equals(successor.id())) {
        book.remove(other);
      }
    }
  }

  ImportTrace traceOf(ImportEntry entry) {
    return traces.getOrDefault(entry.id(), new ImportTrace());
  }

  /** Whether the log has records that take back rows of this id, as a carried log may. */
  boolean hasUndone(String id) {
    return traces.getOrDefault(id, new ImportTrace()).undoings() > 0;
  }

  private boolean tookEffect(ImportEntry undo) {
    ImportEntry undone = predecessorOf(undo);
    return undone != null && isReplaced(undone);
  }

  boolean isReplaced(ImportEntry entry) {
    ImportEntry successor = entry.replacedBy() == null ? null : noted.get(entry.replacedBy());
    if (successor == null) {
      return false;
    }
    // No record takes back an undo.
    boolean shown =
        entry.rows() == 0
            ? (successor.rows() > 0 && isQueued(successor))
            : traceOf(entry).isWithdrawn();
    return shown || successor.to() <= reach.from();
  }

  /** An import that was lost later stays in the book, since it may be on another branch. */
  private boolean wasKilledBeforeItsAppend(ImportEntry entry) {
    return entry.to() == 0 && entry.from() >= reach.from() && !traceOf(entry).hasRows();
  }

  private void noteRows() throws IOException {
    for (ImportEntry entry :
        noted.values().stream().filter(this::wasKilledBeforeItsAppend).toList()) {
      book.remove(entry);
      noted.remove(entry.id());
    }
    for (ImportEntry entry : List.copyOf(noted.values())) {
      if (isSeen(entry)) {
        if (entry.to() == 0) {
          cutShort.add(entry.id());
        }
        note(traceOf(entry).place(entry));
      }
    }
    List<ImportEntry> unnoted = new ArrayList<>();
    traces.forEach((id, trace) -> {
      ImportEntry found = noted.containsKey(id) ? null : trace.entry(id);
      if (found != null) {
        unnoted.add(found);
      }
    });
    copyFromLog(unnoted);
    for (ImportEntry entry : unnoted) {
      note(entry);
    }
  }

  private void noteWithdrawals() throws IOException {
    for (ImportEntry entry : List.copyOf(noted.values())) {
      ImportTrace trace = traceOf(entry);
      if (trace.isWithdrawn() && !isReplaced(entry)) {
        String suffix = ImportEntry.suffixOf(entry.id());
        ImportEntry successor =
            noted.values().stream()
                .filter(other ->
                    other.id().endsWith(suffix) || trace.isReplacedInPlaceBy(traceOf(other)))
                .findAny()
                .orElseGet(() -> undoOf(entry));
        note(successor);
        note(entry.replaced(successor.id()));
      }
    }
  }

  /** It spans all that its command may have written. See {@link #requireNoneInPlaceOf}. */
  private ImportEntry undoOf(ImportEntry entry) {
    ImportTrace trace = traceOf(entry);
    long from =
        noted.values().stream()
            .filter(other -> trace.mayBeReplacedInPlaceBy(traceOf(other)))
            .mapToLong(ImportEntry::from)
            .min()
            .orElse(trace.withdrawnTo() - 1);
    return entry.undo().at(from, trace.withdrawnTo());
  }

  private void note(ImportEntry entry) throws IOException {
    if (!entry.equals(noted.put(entry.id(), entry))) {
      book.put(entry);
    }
  }

  /** Copies the rows that the log has, which after a carry or a trim may not be the first. */
  private void copyFromLog(Collection<ImportEntry> entries) throws IOException {
    if (entries.isEmpty()) {
      return;
    }
    Map<String, Map<Integer, Long>> offsets = new HashMap<>();
    entries.forEach(entry -> offsets.put(entry.id(), new TreeMap<>()));
    try (Spool held = history.newSpool()) {
      history.visit((record, _, _) -> {
        RowId row = RowId.of(record);
        Map<Integer, Long> rows = row == null || row.undoes() ? null : offsets.get(row.importId());
        if (row != null && rows != null && !rows.containsKey(row.index())) {
          rows.put(row.index(), held.add(record));
        }
      });
      for (ImportEntry entry : entries) {
        Iterator<Long> rows = offsets.getOrDefault(entry.id(), Map.of()).values().iterator();
        book.keep(entry, () -> rows.hasNext() ? held.at(rows.next()) : null);
      }
    }
  }
}
