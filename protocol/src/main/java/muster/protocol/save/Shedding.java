package muster.protocol.save;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import muster.protocol.link.Rate;
import muster.protocol.link.Weather;
import muster.protocol.node.Turn;
import muster.protocol.wire.HubMessage;

/**
 * Asks units to move while this hub is not keeping up and others may be. If their saves are late it
 * asks them all. If it only runs late, or has far more than its share of the work, it asks a few at
 * a time, since the busiest hub needs to lose only some.
 */
final class Shedding {
  /** Longer than a collector's pause or a burst, which pass sooner than a unit could move. */
  private static final long CROWDED_AFTER_MILLIS = 500;

  /** A single freeze, however long, counts for no more than this. */
  private static final long MAX_STEP_MILLIS = 200;

  private static final long HOPELESS_LAG_MILLIS = 100;
  private static final long ROUND_MILLIS = 500;

  /** The first round asks one busy unit in this many, and each further round twice the share. */
  private static final int FIRST_DIVISOR = 8;

  private static final long ASK_AGAIN_MILLIS = 10_000;

  /** Each batch costs a hub about eight packets, so this many take most of a core. */
  private static final double MANY_BATCHES_PER_SECOND = 1_000;

  /** Units stop coming a little before others are asked to go, or they would only trade places. */
  private static final double FULL_BATCHES_PER_SECOND = 850;

  private static final int MANY_SHARES = 3;

  /** While units gather for lack of CPU, a hub with this many shares is what holds them back. */
  private static final double GATHERING_MANY_SHARES = 2;

  private static final double GATHERING_FULL_SHARES = 1.5;

  /** Fewer batches than this are no burden, whatever their share. */
  private static final double SOME_BATCHES_PER_SECOND = 100;

  private final Weather weather;
  private final Turn turn;

  /** Time spent behind, less time spent keeping up, so that a lull does not clear the record. */
  private long behindMillis;

  private final Rate batchRate;
  private final Rate ownRate;
  private final Rate fairRate;
  private boolean gathering;
  private long batches;
  private long ownRecords;
  private long tickedAtMillis;
  private long roundAtMillis;
  private int divisor = FIRST_DIVISOR;

  Shedding(Weather weather, Turn turn) {
    this.weather = weather;
    this.turn = turn;
    this.batchRate = new Rate(turn.millis());
    this.ownRate = new Rate(turn.millis());
    this.fairRate = new Rate(turn.millis());
    this.tickedAtMillis = turn.millis();
    this.roundAtMillis = turn.millis();
  }

  boolean isCrowded() {
    return divisor < FIRST_DIVISOR
        || isBusiest(FULL_BATCHES_PER_SECOND, MANY_SHARES)
        || (gathering && isBusiest(SOME_BATCHES_PER_SECOND, GATHERING_FULL_SHARES));
  }

  void took(int records) {
    batches++;
    ownRecords += records;
  }

  /** Takes this hub's even share of all the records that it has stored. */
  void measure(long fairRecords) {
    batchRate.update(batches, turn.millis());
    ownRate.update(ownRecords, turn.millis());
    fairRate.update(fairRecords, turn.millis());
  }

  /**
   * @param late whether saves are late although most hubs have CPU to spare, as on a thin link
   * @param gathering whether units are being asked for fewer batches
   */
  void tick(Collection<Session> sessions, boolean late, boolean gathering) {
    this.gathering = gathering;
    long now = turn.millis();
    long stepMillis = Math.min(now - tickedAtMillis, MAX_STEP_MILLIS);
    tickedAtMillis = now;
    // When all hubs are nearly full each lags now and then, and moving costs them handshakes.
    boolean nearlyFull =
        gathering
            && !isBusiest(0, GATHERING_FULL_SHARES)
            && weather.strain().lagMillis() < HOPELESS_LAG_MILLIS;
    boolean behind = late || (weather.strain().isLaggard() && !nearlyFull);
    behindMillis =
        Math.clamp(behindMillis + (behind ? stepMillis : -stepMillis), 0, 2 * CROWDED_AFTER_MILLIS);
    if (behindMillis == 0) {
      divisor = FIRST_DIVISOR;
    }
    if (now < roundAtMillis) {
      return;
    }
    if (behind && behindMillis >= CROWDED_AFTER_MILLIS) {
      askSome(sessions, late ? 1 : divisor);
      divisor = Math.max(1, divisor / 2);
    } else if (isBusiest(MANY_BATCHES_PER_SECOND, MANY_SHARES)
        || (gathering
            && sessions.size() >= FIRST_DIVISOR
            && isBusiest(SOME_BATCHES_PER_SECOND, GATHERING_MANY_SHARES))) {
      askSome(sessions, FIRST_DIVISOR);
    }
  }

  private boolean isBusiest(double batchesPerSecond, double shares) {
    return batchRate.perSecond() > batchesPerSecond
        && ownRate.perSecond() > shares * fairRate.perSecond();
  }

  /** A hub's work goes by batches, and a unit with little under way loses least by moving. */
  private void askSome(Collection<Session> sessions, int oneIn) {
    roundAtMillis = turn.millis() + ROUND_MILLIS;
    List<Session> busy =
        sessions.stream()
            .filter(each -> each.waiting != null && turn.millis() >= each.mayShedAtMillis)
            .sorted(Comparator.comparingLong(Session::unsavedBytes))
            .toList();
    for (Session session : busy.subList(0, Math.ceilDiv(busy.size(), oneIn))) {
      session.mayShedAtMillis = turn.millis() + ASK_AGAIN_MILLIS;
      session.send(new HubMessage.Crowded());
    }
  }
}
