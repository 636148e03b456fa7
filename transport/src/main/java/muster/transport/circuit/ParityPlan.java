package muster.transport.circuit;

import java.nio.ByteBuffer;

/**
 * Decides which of a path's packets form a {@link ParityGroup}, and how many parity packets end it.
 * A guarded message gets them as soon as it has left. Live records get one only where it is cheap
 * and still well ahead of a resend, which is on the paths that carry most. Those need it: they
 * nearly always have a loss outstanding, and it holds up the later runs of the same logs.
 */
final class ParityPlan {
  /** A path that loses less gets no parity. */
  private static final double CLEAN_LOSS = 0.001;

  /** Live records spend about one byte on parity for this many. */
  private static final int LIVE_BYTES_FOR_EACH = 14;

  /**
   * On a unit's link, whose bytes are few, a second parity packet follows if one would leave over
   * this share of the groups unmended.
   */
  private static final double UNMENDED_SHARE = 0.0005;

  /** But only if it adds no more than one byte for this many. */
  private static final double BYTES_FOR_SECOND = 2.5;

  /** A group ends once it is likely to lose this many packets. */
  private static final double LOSSES_IN_A_GROUP = 0.25;

  private static final int MIN_FULL_PACKETS = 10;
  private static final int MAX_FULL_PACKETS = 32;

  final ParityGroup group;
  final LossRate loss = new LossRate();
  private final boolean betweenHubs;
  private final RttEstimator rtt;
  private int groupBytes;
  private boolean groupGuarded;
  private long begunAtMicros;
  private long guardedAtMicros = Long.MIN_VALUE / 2;

  ParityPlan(boolean betweenHubs, RttEstimator rtt) {
    this.betweenHubs = betweenHubs;
    this.group = new ParityGroup(!betweenHubs);
    this.rtt = rtt;
  }

  /** The room that a packet leaves, so that its parity fits a packet too. */
  int labelBytes() {
    return betweenHubs ? ParityGroup.PLAIN_LABEL_BYTES : ParityGroup.WEIGHTED_LABEL_BYTES;
  }

  boolean hasBegun() {
    return group.packets() > 0;
  }

  /**
   * Whether a packet with pieces is worth beginning a group for.
   *
   * @param livePackets how many packets of live records are likely in the next half round trip
   */
  boolean isWorthAGroup(boolean guarded, int livePackets, long nowMicros) {
    // A unit's messages arrive in order, so any that is lost holds up the next guarded one.
    boolean inTheWay = !betweenHubs && nowMicros - guardedAtMicros < rtt.smoothedMicros();
    return (guarded || inTheWay || livePackets >= LIVE_BYTES_FOR_EACH) && loss.share() > CLEAN_LOSS;
  }

  /** Adds the pieces of a packet, from that position up to the buffer's. */
  void add(long number, ByteBuffer packet, int from, boolean guarded, long nowMicros) {
    begunAtMicros = hasBegun() ? begunAtMicros : nowMicros;
    guardedAtMicros = guarded ? nowMicros : guardedAtMicros;
    groupGuarded |= guarded;
    groupBytes += packet.position() - from;
    group.add(number, packet, from, packet.position());
  }

  /**
   * Whether the group ends with the packet that has just left.
   *
   * @param continues whether the next packet will have more of the same message, or of a resend
   * @param guarded whether that is guarded
   */
  boolean ends(boolean continues, boolean guarded, long nowMicros) {
    int packets = group.packets();
    if (packets >= MAX_FULL_PACKETS
        || (packets >= MIN_FULL_PACKETS && packets * loss.share() >= LOSSES_IN_A_GROUP)) {
      return true;
    }
    if (groupGuarded) {
      return !(continues && guarded) || (betweenHubs && packets >= MIN_FULL_PACKETS);
    }
    return !continues && (costsOneIn(LIVE_BYTES_FOR_EACH) || isStale(nowMicros));
  }

  /** How many parity packets the group gets, if it ends now. */
  int parityPackets() {
    if (!groupGuarded) {
      return costsOneIn(LIVE_BYTES_FOR_EACH - 1) ? 1 : 0;
    }
    double pairs = group.packets() * (group.packets() + 1) / 2.0;
    return pairs * loss.share() * loss.share() > UNMENDED_SHARE
            && costsOneIn(BYTES_FOR_SECOND)
            && group.weighs
        ? 2
        : 1;
  }

  /** By then a resend has mended its first packets. */
  private boolean isStale(long nowMicros) {
    return nowMicros - begunAtMicros > rtt.smoothedMicros();
  }

  void clear() {
    group.clear();
    groupBytes = 0;
    groupGuarded = false;
  }

  private boolean costsOneIn(double bytes) {
    return groupBytes >= bytes * group.plain.longestBytes();
  }
}
