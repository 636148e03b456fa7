package muster.client.sheet;

import java.io.IOException;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;

/**
 * Stops reports with no time at all, if the unit has imported the same and has said more since.
 * They may be a retry, which must not hide what came between, or news, which must.
 */
final class UndatedRetry {
  private static final int KEY_BITS = 1 << 24;

  private UndatedRetry() {}

  static void requireNone(ImportJob job, CheckedRows rows) throws IOException {
    List<String> contents = rows.contents();
    KnownImport same =
        job.known.all().stream()
            .filter(one -> one.end() > 0 && contents.contains(one.about().content()))
            .max(Comparator.comparingLong(KnownImport::end))
            .orElse(null);
    if (same != null && mayHaveSaidMore(same, rows, job.own)) {
      throw new ImportRefusedException(
          "These rows were import %s, and the unit may have reported otherwise since, so they may be a retry or a new report."
              .formatted(same.id()),
          "If they are new, give saved, the time at which they were true.");
    }
  }

  private static boolean mayHaveSaidMore(KnownImport same, CheckedRows rows, OwnRecords own)
      throws IOException {
    BitSet keys = new BitSet();
    rows.forEach(row -> keys.set(bitOf(row.key())));
    long[] unexplained = {own.end().size() - same.end()};
    own.visitKeptFrom(
        same.end(),
        one -> {
          FieldRecord record = one.record();
          boolean bears =
              record.op() == Op.SHEET
                  ? same.old() || record.key().equals(same.sheet())
                  : keys.get(bitOf(record.key()));
          unexplained[0] -= bears && record.kind().equals(same.kind()) ? 0 : 1;
        });
    return unexplained[0] > 0;
  }

  private static int bitOf(String key) {
    return Math.floorMod(key.hashCode(), KEY_BITS);
  }
}
