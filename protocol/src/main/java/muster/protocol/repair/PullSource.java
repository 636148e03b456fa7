package muster.protocol.repair;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import muster.proof.log.Entry;
import muster.protocol.link.Peer;
import muster.transport.flow.RateMeter;

/** One peer as a place to pull from. */
final class PullSource {
  private static final long MAX_REST_MILLIS = 30_000;
  private static final long MIN_REST_MILLIS = 500;

  private static final long FLOW_MEMORY_MILLIS = 1_000;
  private static final long DECLINE_MILLIS = 1_000;
  private static final int DECLINES_FOR_A_FAILURE = 8;

  final Peer peer;

  /**
   * Logs for which this peer's records did not fit ours, so that we must find where the branches
   * part; each with the last prefix that it was seen to share.
   */
  final Map<Long, Entry> parting = new HashMap<>();

  int pulls;

  /** Its place in this round of asking. */
  double rank;

  /** How long its last answer in bulk took. A donor that every hub needs is slow, yet working. */
  long answerMillis;

  /** The id of the newest pull in bulk for which it has given records. */
  long answeredId;

  private final RateMeter flow;
  private long answerBytes;
  private long flowedAtMillis = Long.MIN_VALUE / 2;
  private final BitSet declined = new BitSet();
  private long declinedAtMillis = Long.MIN_VALUE / 2;
  private int declines;
  private int failures;
  private long failedAtMillis = Long.MIN_VALUE / 2;

  PullSource(Peer peer, long nowMillis) {
    this.peer = peer;
    this.flow = new RateMeter(FLOW_MEMORY_MILLIS, nowMillis);
  }

  /** Takes the transport's count of what has come of its answers. */
  void follow(long totalBytes, long nowMillis) {
    if (totalBytes > answerBytes) {
      flow.add(totalBytes - answerBytes, nowMillis);
      flowedAtMillis = nowMillis;
    }
    answerBytes = totalBytes;
  }

  /** How fast its answers have been arriving. */
  double bytesPerSecond(long nowMillis) {
    return flow.perSecond(nowMillis);
  }

  /** When a part of an answer last came. */
  long flowedAtMillis() {
    return flowedAtMillis;
  }

  /** Whether it is a suspect, or has failed so lately that others should be asked first. */
  boolean isResting(long nowMillis) {
    long restMillis = Math.min(MAX_REST_MILLIS, MIN_REST_MILLIS << Math.min(failures, 10));
    return peer.suspicion(nowMillis) != null
        || (failures > 0 && nowMillis - failedAtMillis < restMillis);
  }

  /** Whether it may be asked for what nobody else offers. */
  boolean isLastResort(long nowMillis) {
    return pulls == 0 && nowMillis - failedAtMillis >= MIN_REST_MILLIS;
  }

  void failed(long nowMillis) {
    failures++;
    failedAtMillis = nowMillis;
  }

  void served() {
    failures = 0;
    declines = 0;
  }

  /** The ordinals of the logs that it has just left out of an answer; see {@link Handouts}. */
  BitSet declinedLogs(long nowMillis) {
    if (nowMillis - declinedAtMillis >= DECLINE_MILLIS) {
      declined.clear();
      declinedAtMillis = nowMillis;
    }
    return declined;
  }

  /** An honest donor declines a whole pull too, but not time after time. */
  void declinedAll(long nowMillis) {
    if (++declines >= DECLINES_FOR_A_FAILURE) {
      failed(nowMillis);
    }
  }
}
