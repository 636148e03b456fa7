package muster.client.outbox;

import java.io.IOException;
import muster.proof.log.RecordId;

/** A unit's log no longer has a record that an app was told it had. Nothing was appended. */
public final class RecordsLostException extends IOException {
  private RecordsLostException(long position, long size) {
    super(
        ("Nothing was written. This unit's log, of %d records, no longer has the expected one at"
                + " seq %d: its outbox was restored or lost a file. Flush the unit, append again"
                + " what `muster query HUB --unit NAME` does not show, and expect \"none\".")
            .formatted(size, position));
  }

  /** Throws if the record lies off a log of this size, or beyond its end. */
  public static void check(RecordId expected, Lineage place, long size)
      throws RecordsLostException {
    if (place.isLost()) {
      throw new RecordsLostException(expected.position(), size);
    }
  }
}
