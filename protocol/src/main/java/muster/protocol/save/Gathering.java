package muster.protocol.save;

import muster.protocol.link.Rate;
import muster.protocol.link.Weather;
import muster.protocol.node.Turn;
import muster.protocol.wire.HubMessage.Gather;

/**
 * How long units should gather records for a batch. Each batch costs its unit a sync and every hub
 * a signature check, so hubs that fall behind ask for fewer. It goes by the median hub, so that all
 * hubs ask the same and no single one can slow the rest.
 */
final class Gathering {
  private static final double MAX_MILLIS = 700;

  /** Syncs and bursts delay saves by this much with no hub behind. */
  private static final long USUAL_WAIT_MILLIS = 25;

  private static final int TIMES_THE_WAIT = 6;

  /** Batches that are few anyway are not what holds the hubs up. */
  private static final double RECORDS_PER_SECOND_FOR_EACH_MILLI = 30;

  private static final double QUICK_MILLIS = 1_500;

  /** It falls slowly while hubs are busy, since it is the gathering that lets them keep up. */
  private static final double SLOW_MILLIS = 8_000;

  private static final long TELL_EVERY_MILLIS = 200;

  /** Units leave this long between batches unasked. */
  private static final long NEGLIGIBLE_MILLIS = 20;

  private final Weather weather;
  private final Turn turn;
  private final Rate records;
  private double millis;
  private long tickedAtMillis;

  Gathering(Weather weather, Turn turn) {
    this.weather = weather;
    this.turn = turn;
    this.records = new Rate(turn.millis());
    this.tickedAtMillis = turn.millis();
  }

  long millis() {
    return millis > NEGLIGIBLE_MILLIS ? (long) millis : 0;
  }

  /**
   * @param clusterRecords the total that this hub has stored, from every source
   * @param holding whether units are being held back, so that the total understates their load
   */
  void tick(long clusterRecords, boolean holding) {
    long elapsedMillis = turn.millis() - tickedAtMillis;
    tickedAtMillis = turn.millis();
    records.update(clusterRecords, turn.millis());
    // Lag that is small beside the round trip costs less time than gathering would.
    long lagMillis = weather.strain().burdenMillis() - weather.distanceMillis();
    // Between distant hubs late saves mostly mean full links, and gathering spares few bytes.
    boolean telling = weather.isNear() || weather.strain().isWidespread();
    long waitMillis = Math.max(telling ? weather.strain().usualSaveWaitMillis() : 0, lagMillis);
    double wanted = Math.max(0, TIMES_THE_WAIT * (waitMillis - USUAL_WAIT_MILLIS));
    double useful = records.perSecond() / RECORDS_PER_SECOND_FOR_EACH_MILLI;
    if (!holding && !weather.strain().isWidespread()) {
      wanted = Math.min(wanted, useful);
    }
    boolean spare = waitMillis <= 0 || millis > useful;
    double memoryMillis = wanted > millis || spare ? QUICK_MILLIS : SLOW_MILLIS;
    millis += (wanted - millis) * elapsedMillis / (elapsedMillis + memoryMillis);
    millis = Math.min(millis, MAX_MILLIS);
  }

  /** Tells a unit, if what it was last told is well off. */
  void advise(Session session, long shareBytes) {
    // Between distant hubs a large batch would hold up every link that carries it.
    long batchBytes = millis() > 0 && weather.isNear() ? shareBytes : 0;
    Gather next = new Gather(millis(), batchBytes);
    Gather last = session.gather;
    if (turn.millis() >= session.mayAdviseAtMillis
        && (differ(last.millis(), next.millis()) || differ(last.batchBytes(), next.batchBytes()))) {
      session.gather = next;
      session.mayAdviseAtMillis = turn.millis() + TELL_EVERY_MILLIS;
      session.send(next);
    }
  }

  private static boolean differ(long one, long other) {
    return 5 * Math.abs(one - other) > Math.max(one, other);
  }
}
