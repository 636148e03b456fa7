package muster.client.datagram;

import muster.protocol.link.Weather;

/**
 * Whether a circuit is worth using: full-sized datagrams get through, and the other hub is far off.
 * Between near hubs TCP mends a loss as quickly, and costs less CPU.
 */
final class Trial {
  /** Either side of what counts as near, so that a link at that distance keeps to one way. */
  private static final long FAR_MILLIS = Weather.NEAR_MILLIS * 6 / 5;

  private static final long NEAR_MILLIS = FAR_MILLIS / 2;
  private static final int FAR_ANSWERS = 3;

  /** Spread out, so that one stall at either end does not pass for distance. */
  private static final long PROBE_GAP_MILLIS = 120;

  private static final int MAX_TIMEOUTS = 4;

  /** A hub that is short of CPU answers late too, so a link that has been near is given time. */
  private static final long TRUST_FOR_EACH_NEAR_MILLIS = 500;

  private static final long MAX_TRUST_MILLIS = 10_000;

  private long nearUntilMillis = Long.MIN_VALUE;
  private int farAnswers;
  private long probeNumber;
  private long probeAtMillis = Long.MAX_VALUE;

  boolean passed() {
    return farAnswers == FAR_ANSWERS;
  }

  /** The first probe is small, since that is all that a near hub ever gets. */
  boolean wantsFullProbe() {
    return farAnswers > 0;
  }

  long dueAtMillis() {
    return probeAtMillis;
  }

  void probeBy(long millis) {
    probeAtMillis = Math.min(probeAtMillis, millis);
  }

  void probed(long number) {
    probeNumber = number;
    probeAtMillis = Long.MAX_VALUE;
  }

  void answered(Ack ack, long roundTripMillis, long nowMillis) {
    if (roundTripMillis < NEAR_MILLIS) {
      long earnedMillis = Math.max(nearUntilMillis, nowMillis) + TRUST_FOR_EACH_NEAR_MILLIS;
      nearUntilMillis = Math.min(earnedMillis, nowMillis + MAX_TRUST_MILLIS);
    }
    if (nowMillis < nearUntilMillis || (!passed() && roundTripMillis < FAR_MILLIS)) {
      farAnswers = 0;
      probeNumber = 0;
    } else if (!passed() && probeNumber != 0 && ack.covers(probeNumber)) {
      probeNumber = 0;
      if (++farAnswers < FAR_ANSWERS) {
        probeBy(nowMillis + PROBE_GAP_MILLIS);
      }
    }
  }

  void timedOut(int timeouts) {
    if (timeouts >= MAX_TIMEOUTS) {
      farAnswers = 0;
    }
  }
}
