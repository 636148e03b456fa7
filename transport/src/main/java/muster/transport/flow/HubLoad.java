package muster.transport.flow;

/**
 * What a hub tells the others of its load, in nearly every packet. It steers traffic, and has no
 * part in any proof.
 *
 * @param roomBytesPerSecond what its uplink has to spare, for relaying and for answering pulls
 * @param sendWaitMillis how long live records wait for its uplink
 * @param downlinkMillis the queue on its downlink
 * @param lagMillis how far its processor or its disk is behind
 * @param limitBytesPerSecond its {@link IntakeLimit}
 */
public record HubLoad(
    Feeding feeding,
    double roomBytesPerSecond,
    int sendWaitMillis,
    int downlinkMillis,
    int lagMillis,
    double limitBytesPerSecond) {
  private static final int MAX_MILLIS = (1 << 12) - 1;
  private static final int STEPS_TO_DOUBLE = 8;
  private static final int MAX_STEP = 255;

  /** Of a hub with no queue anywhere. */
  public static HubLoad calm(Feeding feeding, double roomBytesPerSecond) {
    return new HubLoad(feeding, roomBytesPerSecond, 0, 0, 0, IntakeLimit.UNKNOWN);
  }

  public boolean takesPushes() {
    return feeding == Feeding.PUSHED;
  }

  /** How long records take to get in, beyond the way there. */
  public int intakeMillis() {
    return Math.max(downlinkMillis, lagMillis);
  }

  /** The word 0, of a hub that has said nothing yet, takes pushes and has no room. */
  public long pack() {
    long word = Feeding.ALL.indexOf(feeding);
    word = word << 8 | stepOf(limitBytesPerSecond);
    word = word << 8 | stepOf(roomBytesPerSecond);
    word = word << 12 | Math.clamp(sendWaitMillis, 0, MAX_MILLIS);
    word = word << 12 | Math.clamp(downlinkMillis, 0, MAX_MILLIS);
    return word << 12 | Math.clamp(lagMillis, 0, MAX_MILLIS);
  }

  public static HubLoad unpack(long word) {
    return new HubLoad(
        Feeding.ALL.get((int) Math.min(word >>> 52, Feeding.ALL.size() - 1)),
        rateOf(word >>> 36 & MAX_STEP),
        (int) (word >>> 24 & MAX_MILLIS),
        (int) (word >>> 12 & MAX_MILLIS),
        (int) (word & MAX_MILLIS),
        (word >>> 44 & MAX_STEP) == 0 ? IntakeLimit.UNKNOWN : rateOf(word >>> 44 & MAX_STEP));
  }

  private static long stepOf(double bytesPerSecond) {
    double doublings = StrictMath.log(Math.max(1, bytesPerSecond)) / StrictMath.log(2);
    return (long) Math.min(MAX_STEP, STEPS_TO_DOUBLE * doublings);
  }

  private static double rateOf(long step) {
    return StrictMath.pow(2, (double) step / STEPS_TO_DOUBLE);
  }
}
