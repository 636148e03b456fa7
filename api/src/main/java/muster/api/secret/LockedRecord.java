package muster.api.secret;

import muster.proof.codec.Bytes;
import muster.proof.log.RecordId;
import muster.proof.log.RecordProtection;
import muster.proof.merge.Candidate;
import muster.proof.merge.Series;
import org.jspecify.annotations.Nullable;

/**
 * A protected record as an answer gives it.
 *
 * @param blob null if the answer lacks it
 */
public record LockedRecord(
    RecordId id,
    String kind,
    String key,
    long timeMillis,
    RecordProtection protection,
    @Nullable Bytes blob) {
  /** Null for a plain one. */
  public static @Nullable LockedRecord of(Series series, Candidate report) {
    RecordProtection protection = report.content().protection();
    return protection == null
        ? null
        : new LockedRecord(
            report.id(),
            series.kind(),
            series.key(),
            report.timeMillis(),
            protection,
            report.content().blob());
  }

  WantedKey wanted() {
    return new WantedKey(id, protection.keyHash(), kind, key, timeMillis);
  }
}
