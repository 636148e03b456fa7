package muster.cli.table;

import java.util.BitSet;
import java.util.List;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import org.jspecify.annotations.Nullable;

/** What the log shows of one import. */
final class ImportTrace {
  private final BitSet rows = new BitSet();
  private final BitSet undoings = new BitSet();
  private @Nullable FieldRecord firstRow;
  private boolean timesDiffer;
  private boolean someRowStands;
  private long from = Long.MAX_VALUE;
  private long to;
  private long takenBack;
  private long takenBackTo;

  /** The first record that takes it back, if that has no blob, as from Muster 0.1 or 0.2. */
  private @Nullable FieldRecord oldUndo;

  private long oldUndoAt;

  /** {@code stands} is whether the record is known not to be superseded. */
  void note(FieldRecord record, RowId id, long position, boolean stands) {
    BitSet seen = id.undoes() ? undoings : rows;
    if (seen.get(id.index())) {
      return;
    }
    seen.set(id.index());
    if (id.undoes()) {
      takenBack += record.op() == Op.ADD ? 1 : record.supersedes().size();
      takenBackTo = position + 1;
      if (oldUndo == null && record.blob().length == 0) {
        oldUndo = record;
        oldUndoAt = position;
      }
    } else {
      firstRow = firstRow == null ? record : firstRow;
      timesDiffer |= record.timeMillis() != firstRow.timeMillis();
      someRowStands |= stands && record.op() != Op.ADD;
      from = Math.min(from, position);
      to = Math.max(to, position + 1);
    }
  }

  /** The rows before the last were written too, though they may be trimmed, or not carried here. */
  boolean endsWithRow(long count) {
    return count > 0 && rows.length() == count;
  }

  boolean hasFirstRow() {
    return rows.get(0);
  }

  /** The index of the first row that was seen, or -1. */
  int firstIndex() {
    return rows.nextSetBit(0);
  }

  int rowCount() {
    return rows.cardinality();
  }

  boolean hasRows() {
    return !rows.isEmpty();
  }

  /** What an undo superseded may have been only repeats of another branch's rows. */
  boolean isWithdrawn() {
    return !undoings.isEmpty() && !someRowStands && takenBack >= rows.cardinality();
  }

  /** How many records that take it back have been written. */
  int undoings() {
    return undoings.length();
  }

  boolean isUndone(int index) {
    return undoings.get(index);
  }

  /** Muster 0.1 named no successor, but wrote its rows just before it took the old ones back. */
  boolean mayBeReplacedInPlaceBy(ImportTrace other) {
    return oldUndo != null
        && other != this
        && other.to == oldUndoAt
        && (oldUndo.op() != Op.ADD || oldUndo.supersedes().isEmpty());
  }

  /**
   * Only 0.1 wrote opposites that supersede nothing. Its other records are like an undo of 0.2,
   * unless the rows took their time from the same command.
   */
  boolean isReplacedInPlaceBy(ImportTrace other) {
    return oldUndo != null
        && other.firstRow != null
        && mayBeReplacedInPlaceBy(other)
        && (oldUndo.op() == Op.ADD || oldUndo.timeMillis() == other.firstRow.timeMillis());
  }

  long withdrawnTo() {
    return takenBackTo;
  }

  /** The entry at its place in the log. Its own span is kept if it holds the rows. */
  ImportEntry place(ImportEntry entry) {
    return entry.from() <= from && to <= entry.to() ? entry : entry.at(from, to);
  }

  /** An entry for an import that the book lacks, or null if no row was seen. */
  @Nullable ImportEntry entry(String id) {
    return firstRow == null
        ? null
        : new ImportEntry(
            ImportEntry.VERSION,
            id,
            "",
            "",
            List.of(),
            "a file that the unit has no note of",
            firstRow.kind(),
            firstRow.op(),
            timesDiffer,
            0,
            0,
            rows.length(),
            from,
            to,
            null);
  }
}
