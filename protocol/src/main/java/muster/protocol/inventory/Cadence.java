package muster.protocol.inventory;

import muster.protocol.link.Budget;
import muster.protocol.link.Rate;
import muster.protocol.link.Weather;
import muster.protocol.node.Turn;

/**
 * When the next inventory is due. While records flow it is soon, as far as the links and a budget
 * of messages allow; otherwise it is just often enough for a read to be fresh within a few seconds.
 * Reads have no say in it.
 */
final class Cadence {
  private static final long IDLE_MILLIS = 1_500;
  private static final long MIN_MILLIS = 8;
  private static final double MIN_REPORTS_PER_SECOND = 400;
  private static final double MAX_REPORTS_PER_SECOND = 1_100;
  private static final double REPORTS_FOR_EACH_RECORD = 0.2;
  private static final long MAX_STRAIN_MILLIS = 120;
  private static final double MAX_SLOWDOWN = 6;

  private final Weather weather;
  private final Turn turn;
  private final Budget reports;
  private final Rate records;
  private double slowdown = 1;
  private long madeAtMillis;
  private long activeUntilMillis;
  private long intervalMillis = MIN_MILLIS;

  Cadence(Weather weather, Turn turn) {
    this.weather = weather;
    this.turn = turn;
    this.reports = new Budget(MIN_REPORTS_PER_SECOND, 2_000, turn.millis());
    this.records = new Rate(turn.millis());
    this.madeAtMillis = turn.millis() - IDLE_MILLIS;
    this.activeUntilMillis = turn.millis();
  }

  /** There is news. Inventories keep coming until it has been echoed there and back. */
  void stir() {
    activeUntilMillis = turn.millis() + 100 + 2 * (weather.roundTripMillis() + 2 * intervalMillis);
  }

  long dueAtMillis() {
    boolean active = activeUntilMillis - madeAtMillis > 0;
    return madeAtMillis + (active ? intervalMillis : IDLE_MILLIS);
  }

  void made(int reportsSent, long recordsSoFar) {
    long now = turn.millis();
    slowdown = weather.hasLengthenedSince(madeAtMillis) ? 1 : slowdown;
    madeAtMillis = now;
    records.update(recordsSoFar, now);
    double perSecond = records.perSecond() * REPORTS_FOR_EACH_RECORD;
    reports.setPerSecond(Math.clamp(perSecond, MIN_REPORTS_PER_SECOND, MAX_REPORTS_PER_SECOND));
    reports.spend(reportsSent, now);
    slowdown = Math.clamp(slowdown * (weather.uplinkCongested() ? 1.1 : 0.97), 1, MAX_SLOWDOWN);
    // Inventories much closer together than a round trip would cost more than they gain.
    long roundTrip = weather.distanceMillis();
    long strained = Math.min(MAX_STRAIN_MILLIS, 2 * weather.strain().burdenMillis());
    long useful = Math.max(roundTrip / 3, roundTrip - 100) + strained;
    long affordable = (long) (1000 * reportsSent / MAX_REPORTS_PER_SECOND);
    long paced = (long) (slowdown * Math.max(MIN_MILLIS, Math.max(useful, affordable)));
    intervalMillis = Math.min(IDLE_MILLIS, Math.max(paced, reports.debtMillis(now)));
  }
}
