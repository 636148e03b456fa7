package muster.protocol.repair;

import muster.protocol.view.SyncStatus;
import org.jspecify.annotations.Nullable;

/** Says when this hub is catching up, how far it has got and how long it may still take. */
public final class CatchUpMeter {
  /** A hub is always a moment behind the others. Only more, and for longer, is a catch-up. */
  private static final long MIN_RECORDS = 20_000;

  private static final long MIN_MILLIS = 3_000;

  /** The estimate rests on the last one to two spans of this length. */
  private static final long SPAN_MILLIS = 10_000;

  private record Reading(long atMillis, long addedRecords, long behindRecords) {}

  /** The first reading of a catch-up, and those from which its last two spans began. */
  private record Readings(Reading first, Reading older, Reading newer) {}

  private @Nullable Readings readings;

  /** Null unless the hub is catching up. */
  public SyncStatus.@Nullable CatchUp read(long nowMillis, long addedRecords, long behindRecords) {
    if (behindRecords <= MIN_RECORDS) {
      readings = null;
      return null;
    }
    Reading now = new Reading(nowMillis, addedRecords, behindRecords);
    if (readings == null) {
      readings = new Readings(now, now, now);
    } else if (nowMillis - readings.newer().atMillis() >= SPAN_MILLIS) {
      readings = new Readings(readings.first(), readings.newer(), now);
    }
    if (nowMillis - readings.first().atMillis() < MIN_MILLIS) {
      return null;
    }
    // New records keep coming, so the pace is how fast the gap shrinks.
    double gained = (double) readings.older().behindRecords() - behindRecords;
    double leftMillis = behindRecords / gained * (nowMillis - readings.older().atMillis());
    return new SyncStatus.CatchUp(
        addedRecords - readings.first().addedRecords(), gained > 0 ? Math.round(leftMillis) : null);
  }
}
