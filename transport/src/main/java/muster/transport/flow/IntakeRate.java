package muster.transport.flow;

/**
 * How fast a hub takes one kind of records from its units, set from the queue that they cause
 * somewhere on their way to every hub. All hubs see about the same queue, and cut by about the same
 * share. So the queue stays short, and what does not fit waits in the units' outboxes.
 */
public final class IntakeRate {
  /** What a quiet spell may save up. */
  private static final long BURST_MILLIS = 100;

  /** A queue is drained over this many rounds. Fewer would overshoot, as its news comes late. */
  private static final double ROUNDS_TO_DRAIN = 2;

  /** A queue that stands still takes this much off the steady rate in each round. */
  private static final double STANDING_CUT = 0.04;

  /** On a long path, a queue that is short beside a round is no reason to cut. */
  private static final int ROUND_FOR_EACH_QUEUE_MILLI = 20;

  private static final double MAX_CUT = 0.5;
  private static final double FIRST_GROWTH = 0.025;

  private static final double MAX_GROWTH = 0.7;

  /** News of a queue comes late, so the links were full at about this share of the rate then. */
  private static final double FULL_SHARE = 0.85;

  /** A rate within this multiple of the least is too low to have caused a queue. */
  private static final double NEAR_LEAST = 1.5;

  private static final long USE_MEMORY_MILLIS = 300;

  /**
   * How one kind of records meets a queue.
   *
   * @param targetMillis the queue to keep while there is more to take than the cluster can carry
   * @param standingMillis a queue that lasts less is a burst or a pause, and cuts nothing
   * @param gathering what growth is multiplied by in each round with no queue
   * @param regrowth growth after a queue that took over half of the rate, and may have been a stall
   * @param approach growth is at most this times the distance from the rate that last filled the
   *     links, so that it is gentlest there, as in CUBIC (RFC 9438)
   * @param restarts whether a queue that came while next to nothing was taken is forgotten once it
   *     is gone
   */
  public record Tuning(
      int targetMillis,
      long standingMillis,
      double gathering,
      double regrowth,
      double approach,
      boolean restarts) {}

  private final Tuning tuning;
  private final TokenBucket bucket;
  private final RateMeter use;

  /** The rate, but for any cut that is only to drain a queue. */
  private double steadyBytesPerSecond;

  /** What was being taken when the last queue appeared. */
  private double uncutBytesPerSecond;

  private double growth = MAX_GROWTH;
  private double mostGrowth = MAX_GROWTH;
  private boolean limited;
  private int lastQueueMillis;
  private long roundSinceMillis;
  private long clearAtMillis;

  public IntakeRate(Tuning tuning, double firstBytesPerSecond, long nowMillis) {
    this.tuning = tuning;
    this.steadyBytesPerSecond = firstBytesPerSecond;
    this.bucket = new TokenBucket(firstBytesPerSecond, BURST_MILLIS, nowMillis);
    this.use = new RateMeter(USE_MEMORY_MILLIS, nowMillis);
    this.roundSinceMillis = nowMillis;
    this.clearAtMillis = nowMillis;
  }

  /** Whether more may be taken now. Ask only when there is more. */
  public boolean allows(long nowMillis) {
    boolean allowed = bucket.balance(nowMillis) >= 0;
    limited |= !allowed;
    return allowed;
  }

  double bytesPerSecond() {
    return steadyBytesPerSecond;
  }

  /** From now on a round adds no more than this share. */
  void limitGrowth(double share) {
    mostGrowth = share;
  }

  public void took(int bytes, long nowMillis) {
    bucket.spend(bytes, nowMillis);
    use.add(bytes, nowMillis);
  }

  /**
   * Sets the rate, if a round has ended.
   *
   * @param roundMillis how long a change of rate takes to show in the queue
   * @param least no queue cuts the rate below this. Growth adds a share of it, which evens out the
   *     rates of hubs.
   * @param idle the rate to start from after a calm spell
   */
  public void review(int queueMillis, long roundMillis, double least, double idle, long nowMillis) {
    long targetMillis = Math.max(tuning.targetMillis(), roundMillis / ROUND_FOR_EACH_QUEUE_MILLI);
    clearAtMillis = queueMillis <= targetMillis ? nowMillis : clearAtMillis;
    boolean onset = queueMillis > targetMillis && lastQueueMillis <= targetMillis;
    boolean standing = nowMillis - clearAtMillis >= tuning.standingMillis();
    if (onset ? !standing : nowMillis - roundSinceMillis < roundMillis) {
      return;
    }

    double rate = steadyBytesPerSecond;
    double drain = 0;
    if (queueMillis > targetMillis) {
      // A queue that grows by a tenth of the time shows a tenth too much load. Half of that is cut
      // now, since the next round will still show the same growth.
      double excess = (double) (queueMillis - lastQueueMillis) / roundMillis;
      rate = onset ? Math.min(rate, use.perSecond(nowMillis)) : rate;
      rate *= 1 - Math.clamp(STANDING_CUT + excess / 2, 0, MAX_CUT);
      drain = Math.min(MAX_CUT, (queueMillis - targetMillis) / (ROUNDS_TO_DRAIN * roundMillis));
      growth = FIRST_GROWTH;
      uncutBytesPerSecond =
          onset ? Math.min(steadyBytesPerSecond, use.perSecond(nowMillis)) : uncutBytesPerSecond;
    } else {
      if (lastQueueMillis > targetMillis) {
        rate = afterQueue(least, idle, nowMillis);
      }
      if (limited) {
        double distance = Math.abs(1 - FULL_SHARE * uncutBytesPerSecond / rate);
        rate +=
            Math.min(
                    Math.min(growth, mostGrowth),
                    Math.max(FIRST_GROWTH, tuning.approach() * distance))
                * (rate + least);
      } else if (growth == MAX_GROWTH) {
        rate = Math.max(idle, Math.min(rate, 2 * use.perSecond(nowMillis)));
      }
      growth =
          2L * queueMillis > targetMillis
              ? growth
              : Math.min(MAX_GROWTH, tuning.gathering() * growth);
    }
    steadyBytesPerSecond = Math.max(least, rate);
    bucket.setPerSecond(steadyBytesPerSecond * (1 - drain));
    limited = false;
    lastQueueMillis = queueMillis;
    roundSinceMillis = nowMillis;
  }

  /** The rate to go on from. What was taken beyond the rate has got through, so nothing is owed. */
  private double afterQueue(double least, double idle, long nowMillis) {
    bucket.forgiveDebt(nowMillis);
    if (tuning.restarts() && uncutBytesPerSecond <= NEAR_LEAST * least) {
      growth = MAX_GROWTH;
      uncutBytesPerSecond = 0;
      return Math.max(steadyBytesPerSecond, idle);
    }
    growth = steadyBytesPerSecond < uncutBytesPerSecond / 2 ? tuning.regrowth() : growth;
    return steadyBytesPerSecond;
  }
}
