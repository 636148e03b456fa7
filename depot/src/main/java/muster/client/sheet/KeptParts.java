package muster.client.sheet;

import java.io.IOException;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import muster.proof.crypto.Hash;
import muster.proof.log.Count;
import muster.proof.log.Op;
import muster.proof.log.SheetRow;
import muster.proof.log.SheetVersion;
import org.jspecify.annotations.Nullable;

/**
 * Finds the parts of a sheet's last version whose rows are all in the new one. Those are listed
 * again, and not written again, so a ledger that has grown costs only its new rows.
 */
final class KeptParts {
  private static final Comparator<TableRow> WITHOUT_TIMES =
      TableRow.BY_FACT.thenComparing(TableRow::value);

  /** The new version's rows, to be added before they are compared. */
  final SortedRows fresh;

  private final Comparator<TableRow> order;
  private final SortedRows earlier;
  private final List<Hash> parts;
  private final long[] partRows;
  private final BitSet lost = new BitSet();

  /** With no {@code last} version, none is kept. */
  KeptParts(RowSorts sorts, @Nullable KnownImport last) {
    order =
        last != null && (last.about().timed() || last.about().op() == Op.ADD)
            ? TableRow.BY_KEY
            : WITHOUT_TIMES;
    earlier = sorts.by(order);
    fresh = sorts.by(order);
    parts = last == null ? List.of() : last.content().parts();
    partRows = new long[parts.size()];
  }

  /** Whether any part of that version could serve for these rows. */
  static boolean mayServe(KnownImport last, Description about) {
    Description its = last.about();
    // A report with no time is written again, since it may be older than the unit's last.
    return last.end() > 0
        && its.op() == about.op()
        && its.timed() == about.timed()
        && !about.reportsAsSaved()
        && last.content().parts().size() + SheetWriter.MAX_NEW_PARTS <= SheetVersion.MAX_ITEMS;
  }

  /**
   * Compares the last version's rows in the outbox with the new ones, which are counts if they have
   * {@code seen} a proof.
   */
  void compare(KnownImport last, OwnRecords own, @Nullable Count seen) throws IOException {
    Map<Hash, Integer> indexes = new HashMap<>();
    parts.forEach(part -> indexes.put(part, indexes.size()));
    own.visitKept((record, position) -> {
      SheetRow row = record.details().row();
      Integer part = row == null ? null : indexes.get(row.part());
      // Its clear fields cannot show that a protected row is the same.
      if (part != null
          && !record.isProtected()
          && own.isGranted(record, position)
          && Objects.equals(record.details().count(), seen)) {
        partRows[part]++;
        earlier.add(TableRow.of(record, part));
      }
    });
    boolean isSet = last.about().op() == Op.SET;
    String[] keyOfNewRow = {null};
    join((row, same) -> {
      if (row == null) {
        lost.set(Objects.requireNonNull(same).tag());
      } else if (same == null) {
        keyOfNewRow[0] = row.key();
      } else if ((isSet && row.key().equals(keyOfNewRow[0]))
          || (row.place() != null && !row.place().isStoredAs(same.place()))) {
        lost.set(same.tag());
      }
    });
    // A unit's last report of a key is its word, so none may be written after a later one.
    if (LongStream.of(partRows).sum() != last.about().written() || (isSet && !lost.isEmpty())) {
      lost.set(0, parts.size());
    }
  }

  List<Hash> parts() {
    return kept().mapToObj(parts::get).toList();
  }

  long rows() {
    return kept().mapToLong(part -> partRows[part]).sum();
  }

  /** Gives the new rows that the kept parts lack, in the order of their keys. */
  void forEachMissing(Consumer<TableRow> action) {
    join((row, same) -> {
      if (row != null && (same == null || lost.get(same.tag()))) {
        action.accept(row);
      }
    });
  }

  private IntStream kept() {
    return IntStream.range(0, parts.size()).filter(part -> !lost.get(part));
  }

  /** Gives each new row with the earlier one that is the same. One of the two may be null. */
  private void join(BiConsumer<@Nullable TableRow, @Nullable TableRow> action) {
    RowCursor olds = new RowCursor(earlier);
    for (TableRow row : fresh) {
      olds.takeWhile(old -> order.compare(old, row) < 0, old -> action.accept(null, old));
      action.accept(row, olds.takeIf(old -> order.compare(old, row) == 0));
    }
    olds.takeWhile(_ -> true, old -> action.accept(null, old));
  }
}
