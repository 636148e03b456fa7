package muster.transport.flow;

/**
 * What a hub tells the others of its load, in nearly every packet. It steers traffic, and has no
 * part in any proof.
 *
 * @param roomBytesPerSecond what its uplink has to spare, for relaying and for answering pulls
 * @param sendWaitMillis how long live records wait for its uplink
 * @param downlinkMillis the queue on its downlink
 * @param lagMillis how far its processor or its disk is behind
 */
public record HubLoad(
    Feeding feeding,
    double roomBytesPerSecond,
    int sendWaitMillis,
    int downlinkMillis,
    int lagMillis) {
  /** A link drops what it cannot queue. Memory holds far more, and a cold processor soon gains. */
  static final int LAG_FOR_EACH_QUEUE_MILLI = 8;

  private static final int MAX_MILLIS = (1 << 12) - 1;
  private static final int ROOM_STEPS_TO_DOUBLE = 8;
  private static final int MAX_ROOM_STEP = 255;

  public boolean takesPushes() {
    return feeding == Feeding.PUSHED;
  }

  /** The same, as a hub that pushes have outrun. */
  public HubLoad outrun() {
    return new HubLoad(
        Feeding.OUTRUN, roomBytesPerSecond, sendWaitMillis, downlinkMillis, lagMillis);
  }

  /** The queue on its downlink, unless packets seem rather to be waiting for its processor. */
  public int linkMillis() {
    return lagMillis < downlinkMillis / 4 ? downlinkMillis : 0;
  }

  /** How long records take to get in, beyond the way there. */
  public int intakeMillis() {
    return Math.max(downlinkMillis, lagMillis);
  }

  /** The word 0, of a hub that has said nothing yet, takes pushes and has no room. */
  public long pack() {
    double steps =
        ROOM_STEPS_TO_DOUBLE * StrictMath.log(Math.max(1, roomBytesPerSecond)) / StrictMath.log(2);
    long word = Feeding.ALL.indexOf(feeding);
    word = word << 8 | (long) Math.min(MAX_ROOM_STEP, steps);
    word = word << 12 | Math.clamp(sendWaitMillis, 0, MAX_MILLIS);
    word = word << 12 | Math.clamp(downlinkMillis, 0, MAX_MILLIS);
    return word << 12 | Math.clamp(lagMillis, 0, MAX_MILLIS);
  }

  public static HubLoad unpack(long word) {
    return new HubLoad(
        Feeding.ALL.get((int) Math.min(word >>> 44, Feeding.ALL.size() - 1)),
        StrictMath.pow(2, (double) (word >>> 36 & MAX_ROOM_STEP) / ROOM_STEPS_TO_DOUBLE),
        (int) (word >>> 24 & MAX_MILLIS),
        (int) (word >>> 12 & MAX_MILLIS),
        (int) (word & MAX_MILLIS));
  }
}
