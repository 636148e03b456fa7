package muster.protocol.link;

/**
 * The most that this hub's uplink has shown that it bears, in bytes of records a second. It falls
 * when a queue stands there, and otherwise rises, since the link may have got better.
 */
final class Ceiling {
  private static final double MIN_BYTES_PER_SECOND = 4e3;
  private static final double MAX_BYTES_PER_SECOND = 1e10;

  /** Longer than a collector's pause, which would pass for a queue. */
  private static final long STANDING_MILLIS = 200;

  private static final double MOST_KEPT = 0.85;
  private static final double LEAST_KEPT = 0.4;
  private static final double TRUSTED = 0.7;

  /** Other traffic may have made the queue, so what little we were sending is no measure. */
  private static final int DEEPEST_CUT = 16;

  /** Too bold a guess takes some round trips to undo, so long links are tried less often. */
  private static final int ROUND_TRIPS_OF_PATIENCE = 60;

  private static final long MIN_PATIENCE_MILLIS = 5_000;

  /** Inventories, receipts, headers and resends need the rest of a thin link. */
  private static final double RECORDS_SHARE = 0.4;

  private final Weather weather;
  private double bytesPerSecond = MAX_BYTES_PER_SECOND;
  private double measured = Double.POSITIVE_INFINITY;
  private double tried;
  private double lastGood;
  private long clearAtMillis;
  private long queuedAtMillis = Long.MIN_VALUE;
  private long adjustedAtMillis;
  private long loweredAtMillis;

  Ceiling(Weather weather, long nowMillis) {
    this.weather = weather;
    this.clearAtMillis = nowMillis;
    this.adjustedAtMillis = nowMillis;
    this.loweredAtMillis = nowMillis - 1;
  }

  double bytesPerSecond() {
    return Math.min(bytesPerSecond, RECORDS_SHARE * measured);
  }

  /** Takes rates of records: what the hub sends, what it allows itself, and its fair share. */
  void tick(double used, double allowed, double share, long nowMillis) {
    if (weather.uplinkCongested()) {
      queuedAtMillis = nowMillis;
    } else {
      clearAtMillis = nowMillis;
    }
    measured = weather.widths().train().bytesPerSecond();
    if (used > measured && !weather.uplinkCongested()) {
      // The link takes more than that, so it was the CPU that spread the train out.
      measured = Double.POSITIVE_INFINITY;
    }
    if (weather.hasLengthenedSince(loweredAtMillis)) {
      // The cuts were for no queue, and the new path may bear anything.
      bytesPerSecond = MAX_BYTES_PER_SECOND;
    }
    boolean standing = nowMillis - clearAtMillis >= STANDING_MILLIS;
    boolean firstSign = standing && loweredAtMillis != adjustedAtMillis;
    // A change shows in the queues only after a round trip or two.
    if (!firstSign && nowMillis - adjustedAtMillis < 200 + 2 * weather.roundTripMillis()) {
      return;
    }
    if (standing) {
      // One sign may be a stall, and only further ones show that the link is really that thin.
      tried = TRUSTED * (firstSign ? Math.min(allowed, Math.max(used, share)) : tried);
      lastGood = firstSign ? Math.max(tried, allowed / 2) : tried;
      double least = firstSign ? Math.min(allowed, share) / 2 : 0;
      set(Math.max(Math.max(least, allowed / DEEPEST_CUT), lowered(used)), nowMillis);
      loweredAtMillis = nowMillis;
    } else if (!weather.uplinkCongested()) {
      // Relaying is not held to the ceiling, and may show that the link takes more.
      double borne = queuedAtMillis < adjustedAtMillis ? TRUSTED * used : 0;
      set(Math.max(borne, raised(nowMillis)), nowMillis);
    }
  }

  private void set(double next, long nowMillis) {
    bytesPerSecond = Math.clamp(next, MIN_BYTES_PER_SECOND, MAX_BYTES_PER_SECOND);
    adjustedAtMillis = nowMillis;
  }

  private double lowered(double used) {
    double kept = Math.max(LEAST_KEPT, MOST_KEPT / weather.uplinkQueueOverTolerable());
    // Records that were held back further would be pulled instead, which costs the link more.
    double least = Double.isFinite(measured) ? RECORDS_SHARE * measured / 2 : 0;
    // Relaying is not held to the ceiling, so cuts must not compound while the use stays high.
    return Math.max(least, Math.min(bytesPerSecond, kept * used));
  }

  /** Quickly back to what last worked, then gently, and ever more boldly while no queue forms. */
  private double raised(long nowMillis) {
    if (bytesPerSecond < lastGood) {
      return Math.min(lastGood, 1.5 * bytesPerSecond);
    }
    double patienceMillis =
        (double) Math.max(MIN_PATIENCE_MILLIS, ROUND_TRIPS_OF_PATIENCE * weather.distanceMillis());
    double boldness = 1 + (nowMillis - loweredAtMillis) / patienceMillis;
    double step = (nowMillis - adjustedAtMillis) / patienceMillis;
    return bytesPerSecond * (1 + 0.1 * boldness * boldness * step);
  }
}
