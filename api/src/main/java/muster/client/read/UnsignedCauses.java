package muster.client.read;

import java.time.Instant;
import muster.io.json.CanonicalJson;
import muster.proof.log.Op;
import muster.proof.merge.BatchName;
import muster.proof.merge.Keys;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.merge.Series;

/**
 * Reads a row of the doubts of releases 0.2 and 0.3, which has no cause. Only their proofs and
 * decisions have such rows.
 */
final class UnsignedCauses {
  private UnsignedCauses() {}

  static KeyDoubt infer(Result row, Keys keys, Names names) {
    Series series = row.series();
    if (!keys.contains(series)) {
      return KeyDoubt.lookAlike(row, keys);
    }
    if (!(row instanceof Report report)) {
      String text = series.key() + " is below zero: more has been taken than was there.";
      return new KeyDoubt(series.kind(), series.key(), KeyDoubt.Cause.OVERDRAWN, text);
    }
    KeyDoubt.Cause cause = causeOf(report);
    String why =
        switch (cause) {
          case LACKED_CUT_OFF ->
              "is superseded only by a unit that is revoked at a record that the hubs lack, so a thief may have done that";
          case REUSED_ID -> reuseOf(report);
          case HIDDEN_REPORT ->
              "is dated %s, and is hidden by a report with an earlier time, or only repeats one that was superseded"
                  .formatted(Instant.ofEpochMilli(report.timeMillis()));
          case CORRECTED_TWICE ->
              "may count twice, because the sum has also been corrected by someone who had not seen it, or what it made up for no longer counts as it did, or a record that is dated before it has come since";
          default ->
              "may count twice, because another unit has added the same rows, or a version of them";
        };
    String text = "%s: %s %s.".formatted(series.key(), DoubtText.record(report, names), why);
    return new KeyDoubt(series.kind(), series.key(), cause, text);
  }

  private static KeyDoubt.Cause causeOf(Report report) {
    if (report.status() == Report.Status.REPEAT) {
      return KeyDoubt.Cause.REUSED_ID;
    }
    if (report.superseded()) {
      return KeyDoubt.Cause.LACKED_CUT_OFF;
    }
    BatchName batch = BatchName.of(report.series().op(), report.requestId());
    if (batch == null || batch.role() == BatchName.Role.TAKE) {
      return report.series().op() == Op.ADD
          ? KeyDoubt.Cause.REUSED_ID
          : KeyDoubt.Cause.HIDDEN_REPORT;
    }
    return batch.role() == BatchName.Role.IMPORT
        ? KeyDoubt.Cause.IMPORTED_TWICE
        : KeyDoubt.Cause.CORRECTED_TWICE;
  }

  private static String reuseOf(Report report) {
    if (report.status() == Report.Status.COUNTED) {
      return "may count twice, because its ref has taken from this sum more than once";
    }
    return (report.superseded()
            ? "was withdrawn, but another record counts under its id "
            : "does not count, because a different record has its id ")
        + CanonicalJson.string(report.requestId());
  }
}
