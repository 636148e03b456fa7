package muster.protocol.repair;

/**
 * How long one peer may keep the job of moving a large record. It keeps it while it is on course,
 * and each successor has twice as long. So a peer that trickles soon loses it, and at any rate
 * above zero some peer finishes.
 */
public final class Tenure {
  private static final long FIRST_STEP_MILLIS = 4_000;

  /** A peer has one step to begin, and one more for each such share of the record. */
  private static final int STEPS = 16;

  /** A longer gap between two calls was a time when nothing could move. */
  private static final long MAX_GAP_MILLIS = 1_500;

  /** While this hub's own link has such a queue, another peer would do no better. */
  private static final int FULL_QUEUE_MILLIS = 60;

  /** Time then counts for this much less. It still counts, as other traffic may make the queue. */
  private static final int SLOWER_WHEN_FULL = 8;

  private long stepMillis = FIRST_STEP_MILLIS;
  private double usedMillis;
  private long ranAtMillis = Long.MIN_VALUE / 2;

  /** Call it about every second or more often, while some peer could be doing the job. */
  public void run(int ownQueueMillis, long nowMillis) {
    double millis =
        nowMillis - ranAtMillis > MAX_GAP_MILLIS ? 0 : (double) (nowMillis - ranAtMillis);
    usedMillis += ownQueueMillis > FULL_QUEUE_MILLIS ? millis / SLOWER_WHEN_FULL : millis;
    ranAtMillis = nowMillis;
  }

  public boolean isOver(int movedBytes, int recordBytes) {
    return usedMillis > stepMillis * (1 + STEPS * Math.min(1, (double) movedBytes / recordBytes));
  }

  /** Another peer has the job. */
  public void passOn() {
    stepMillis *= 2;
    usedMillis = 0;
  }
}
