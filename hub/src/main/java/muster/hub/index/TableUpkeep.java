package muster.hub.index;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.format.RecordAddress;
import muster.hub.index.store.KindScan;
import muster.hub.index.store.KindSeries;
import muster.hub.index.store.StoreView;
import muster.hub.index.table.KindTables;
import muster.hub.index.table.LiveTable;
import muster.proof.log.Op;
import muster.proof.merge.RowReport;

/**
 * Spares questions the wait for a {@code KindTable}. It keeps up and saves those that were asked
 * about or imported lately. While the hub is quiet it keeps up the rest too, and makes one for each
 * large kind with fields.
 */
final class TableUpkeep {
  static final Duration PERIOD = Duration.ofMillis(250);

  private static final Duration WANTED_FOR = Duration.ofHours(1);

  private static final long QUIET_RECORDS_PER_SECOND = 2_000;
  private static final long ROUND_NANOS = 1_000_000_000;

  /**
   * A busy hub holds more only as each round of head checks ends, so a shorter pause is no lull.
   */
  private static final Duration LULL = Duration.ofSeconds(2);

  private static final class RoundEnded extends RuntimeException {
    RoundEnded() {
      super(null, null, false, false);
    }
  }

  private long lastNanos = System.nanoTime();
  private long quietFromNanos = lastNanos;
  private long lastRecords;
  private long recordsAtLastLook;

  /** Works for a second at most, and returns whether more is left. */
  boolean round(OpenIndex index, long heldRecords, LongSupplier unindexedRecords) {
    long startNanos = System.nanoTime();
    double seconds = (double) (startNanos - lastNanos) / 1e9;
    if ((double) (heldRecords - lastRecords) > QUIET_RECORDS_PER_SECOND * seconds) {
      quietFromNanos = startNanos + LULL.toNanos();
    }
    boolean quiet = startNanos - quietFromNanos >= 0;
    lastNanos = startNanos;
    lastRecords = heldRecords;
    KindTables tables = index.tables();
    if (quiet
        && heldRecords - recordsAtLastLook
            >= Math.clamp(heldRecords / 20, LiveTable.LARGE_RECORDS, 50_000)
        && unindexedRecords.getAsLong() < LiveTable.LARGE_RECORDS) {
      recordsAtLastLook = heldRecords;
      KindScan.first(index.store(), null, _ -> true, 4 * KindTables.MAX_TABLES).stream()
          .filter(kind -> !tables.has(kind) && isLargeWithFields(kind, index))
          .forEach(kind -> tables.begin(kind, index.logs()));
    }
    tables.takeImported().stream()
        .filter(kind -> tables.has(kind) || isLargeWithFields(kind, index))
        .forEach(kind -> tables.expect(kind, index.logs()));
    tables.renew(index.logs());
    List<LiveTable> due = new ArrayList<>(tables.retained(true, WANTED_FOR));
    due.addAll(quiet ? tables.retained(false, WANTED_FOR) : List.of());

    try {
      due.stream()
          .filter(table -> !table.isCaughtUp() && !table.isShared())
          .forEach(table -> catchUp(table, tables, startNanos + ROUND_NANOS));
      due.forEach(table -> {
        var _ =
            tables.unlessItFails(
                table,
                _ -> {
                  table.saveIfDue();
                  return table;
                });
      });
      return false;
    } catch (RoundEnded _) {
      return true;
    } finally {
      due.forEach(LiveTable::close);
    }
  }

  private static void catchUp(LiveTable table, KindTables tables, long endNanos) {
    var _ =
        tables.unlessItFails(
            table,
            _ ->
                table.caughtUp(() -> {
                  // A question must not wait for this thread, whose priority is low.
                  if (System.nanoTime() - endNanos > 0 || table.isShared()) {
                    throw new RoundEnded();
                  }
                }));
  }

  /** It goes by one record's value. */
  private static boolean isLargeWithFields(String kind, OpenIndex index) {
    KindSeries all = new KindSeries(index.store(), List.of(kind));
    List<RecordAddress> first = new ArrayList<>();
    long listings = 0;
    try (StoreView view = index.store().view()) {
      byte[] series;
      for (int seen = 0;
          seen < 2 * LiveTable.LARGE_RECORDS
              && first.size() < LiveTable.LARGE_RECORDS
              && (series = all.next(view)) != null;
          seen++) {
        if (IndexKeys.opOf(series) == Op.SET || IndexKeys.opOf(series) == Op.LOG) {
          listings +=
              index
                  .store()
                  .read(view, series)
                  .visitUnlisted(posting -> {
                    if (first.size() < LiveTable.LARGE_RECORDS) {
                      first.add(new RecordAddress(posting.segment(), posting.position()));
                    }
                  });
        }
      }
    }
    return first.size() >= (listings > 0 ? 1 : LiveTable.LARGE_RECORDS)
        && hasFields(first.getLast(), index);
  }

  private static boolean hasFields(RecordAddress address, OpenIndex index) {
    return index.logs().values().stream()
        .filter(log ->
            log.segments().stream()
                .anyMatch(one -> one.id() == address.segment() && address.position() < one.end()))
        .map(log ->
            log.carrier(address.segment())
                .read(address.position(), address.position() + 1, 1)
                .getFirst())
        .anyMatch(record -> RowReport.of(record).value().isObject());
  }
}
