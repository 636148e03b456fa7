package muster.hub.read;

import java.util.function.Supplier;
import muster.protocol.Moment;
import muster.protocol.prove.Reasons;
import org.jspecify.annotations.Nullable;

/**
 * Why reads whose proof has grown too old are provisional. Working that out compares every log with
 * every hub's inventory, so such reads share it for a time that grows with the logs. Thread-safe.
 */
final class RecentReasons {
  private static final int LOGS_FOR_EACH_MILLI = 15;
  private static final long MAX_MILLIS = 1_000;

  private record Found(long era, long maxAgeMillis, Moment at, Reasons reasons) {}

  private volatile @Nullable Found last;

  /** {@code era} is the hub's {@link Published#era}. */
  Reasons get(long era, long maxAgeMillis, int logs, Moment now, Supplier<Reasons> find) {
    Found known = last;
    if (known == null
        || known.era != era
        || known.maxAgeMillis != maxAgeMillis
        || now.millisSince(known.at) >= Math.min(logs / LOGS_FOR_EACH_MILLI, MAX_MILLIS)) {
      known = new Found(era, maxAgeMillis, now, find.get());
      last = known;
    }
    return known.reasons;
  }
}
