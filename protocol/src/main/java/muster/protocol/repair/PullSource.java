package muster.protocol.repair;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import muster.proof.log.Entry;
import muster.protocol.link.Peer;
import muster.protocol.wire.PeerMessage.Offer;
import muster.protocol.wire.PeerMessage.Pull;
import muster.protocol.wire.Wire;
import muster.transport.flow.HubLoad;
import muster.transport.flow.PathState;
import muster.transport.rate.RateMeter;
import org.jspecify.annotations.Nullable;

/** One peer as a place to pull from. */
final class PullSource {
  private static final long MAX_REST_MILLIS = 30_000;
  private static final long MIN_REST_MILLIS = 500;

  private static final long FLOW_MEMORY_MILLIS = 1_000;
  private static final long DECLINE_MILLIS = 1_000;
  private static final int DECLINES_FOR_A_FAILURE = 8;

  /** A slow answer is held against a donor for about so long, as each new trial may cost one. */
  private static final double TIMING_MEMORY_MILLIS = 60_000;

  /** What a donor is asked for at a time, once an answer has been cut short. */
  static final int FIRST_PART_BYTES = 8 << 10;

  private static final int MIN_PART_BYTES = 1 << 10;

  /** A part should take about so long, and two round trips. A break loses no more. */
  private static final long PART_MILLIS = 2_000;

  /** Several times as long as its sender leaves between repeats. */
  private static final long OFFER_MILLIS = 3_000;

  final Peer peer;

  /**
   * Logs for which this peer's records did not fit ours, so that we must find where the branches
   * part; each with the last prefix that it was seen to share.
   */
  final Map<Long, Entry> parting = new HashMap<>();

  int pulls;

  /** A guess at what those will bring. */
  long askedBytes;

  /** Its place in this round of asking. */
  double rank;

  /** The id of the newest pull in bulk for which it has given records. */
  long answeredId;

  /** When that answer came, and its size over its time. */
  long answeredAtMillis = Long.MIN_VALUE / 2;

  double answerBytesPerSecond;

  /** The id of the newest pull that was taken from it for a faster donor. */
  long outrunId;

  /** It is to give a larger record in parts. */
  int partBytes = Pull.WHOLE;

  private Offer offer = new Offer(0, 0);
  private long offeredAtMillis;
  private final RateMeter flow;
  private boolean silent;
  private long answerBytes;
  private long unfinishedBytes;
  private long flowedAtMillis = Long.MIN_VALUE / 2;
  private final BitSet declined = new BitSet();
  private long declinedAtMillis = Long.MIN_VALUE / 2;
  private double expectedMillis;
  private long timedAtMillis;
  private int declines;
  private int failures;
  private long failedAtMillis = Long.MIN_VALUE / 2;

  PullSource(Peer peer, long nowMillis) {
    this.peer = peer;
    this.timedAtMillis = nowMillis;
    this.flow = new RateMeter(FLOW_MEMORY_MILLIS, nowMillis);
  }

  /** Takes what the transport knows of it. */
  void follow(@Nullable PathState path, @Nullable HubLoad load, long nowMillis) {
    silent = path != null && load == null;
    long totalBytes = path == null ? 0 : path.answerBytes();
    long moreBytes = Math.max(0, totalBytes - answerBytes);
    if (moreBytes > 0) {
      flow.add(moreBytes, nowMillis);
      flowedAtMillis = nowMillis;
    }
    answerBytes = totalBytes;
    unfinishedBytes = path == null ? 0 : path.unfinishedBytes();
  }

  /** How much of what it was asked for has come, in answers that are not yet whole. */
  long arrivedBytes() {
    return Math.min(askedBytes, unfinishedBytes);
  }

  long unfinishedBytes() {
    return unfinishedBytes;
  }

  /** A pull for a peer that is not would wait in the link, and be answered when nobody needs it. */
  boolean isAnswering() {
    return peer.direct() && !silent;
  }

  void offered(Offer newest, long nowMillis) {
    partBytes = newest.equals(offer) ? partBytes : Math.min(partBytes, FIRST_PART_BYTES);
    offer = newest;
    offeredAtMillis = nowMillis;
  }

  /** How much of a log it is asking this hub to pull. */
  long offeredSize(long unit, long nowMillis) {
    return offer.unit() == unit && nowMillis - offeredAtMillis < OFFER_MILLIS ? offer.size() : 0;
  }

  /** Only an answer that is as large as a part may be can show that parts are too large. */
  void fitParts(long bytes, long tookMillis) {
    long fitting = bytes * (PART_MILLIS + 2 * peer.roundTripMillis()) / Math.max(1, tookMillis);
    int least = bytes < partBytes || partBytes == Pull.WHOLE ? partBytes : MIN_PART_BYTES;
    partBytes = Math.clamp(fitting, least, Math.min(Pull.WHOLE, 4 * partBytes));
  }

  /** An answer was cut short, be that its own or another donor's. */
  void shortenParts(boolean own) {
    partBytes = Math.clamp(own ? partBytes / 2 : partBytes, MIN_PART_BYTES, FIRST_PART_BYTES);
  }

  /** It has given records in bulk. */
  void answered(long pullId, long bytes, long tookMillis, long nowMillis) {
    answeredId = Math.max(answeredId, pullId);
    answeredAtMillis = nowMillis;
    unfinishedBytes = Math.max(0, unfinishedBytes - bytes);
    answerBytesPerSecond =
        1000.0 * bytes / Math.max(1, Math.max(tookMillis, peer.roundTripMillis()));
  }

  /** A pull has been answered, or given up, after so long. */
  void timed(long tookMillis, long nowMillis) {
    expectedMillis = (expectedMillis(nowMillis) + tookMillis) / 2;
    timedAtMillis = nowMillis;
  }

  /** How long a pull is likely to take. Its room says nothing of the path from there. */
  double expectedMillis(long nowMillis) {
    return Math.max(
        (double) peer.roundTripMillis(),
        expectedMillis * StrictMath.exp((timedAtMillis - nowMillis) / TIMING_MEMORY_MILLIS));
  }

  /** Such an answer says nothing of this hub's link, and ends no rest. */
  boolean wasOutrun(OpenPull asked) {
    return asked.pull().id() <= outrunId;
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

  boolean mayBeAsked(long nowMillis) {
    return isAnswering()
        && (isResting(nowMillis) ? isLastResort(nowMillis) : pulls < Wire.MAX_PULLS);
  }

  void failed(long nowMillis) {
    failures++;
    failedAtMillis = nowMillis;
  }

  void served(OpenPull asked) {
    failures = wasOutrun(asked) ? failures : 0;
    declines = 0;
  }

  /**
   * The ordinals of the logs that it has just left out of an answer, since it is about to push
   * them.
   */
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
