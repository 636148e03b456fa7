package muster.protocol.repair;

import muster.protocol.link.Budget;
import muster.protocol.link.Weather;
import muster.protocol.node.Turn;

/** How fast a donor may answer: as fast as its uplink and CPU allow beside live traffic. */
final class DonorPace {
  private static final double MIN_BYTES_PER_SECOND = 16e3;
  private static final double START_BYTES_PER_SECOND = 1e6;
  private static final double MAX_BYTES_PER_SECOND = 1e9;
  private static final double GROWTH = 1.25;

  /** A link this short is likely to be wide, and soon shows it if it is not. */
  private static final double NEAR_GROWTH = 3;

  /** Every peer pulls what a full link is slow to push, and answering them all would jam it. */
  private static final double FULL_LINK_SHARE = 0.05;

  private static final int BUSY_LAG_MILLIS = 4;

  /** Serving this much takes about 1% of a core, so a hub that lags even then has another cause. */
  private static final double BUSY_BYTES_PER_SECOND = 5e6;

  /** Once answers have filled the uplink, it takes this many rounds to grow bold again. */
  private static final int CAUTIOUS_ROUNDS = 100;

  private static final double LEAST_GROWTH = 1.03;

  /** Live traffic waits behind a whole answer, so on such a link none takes longer than this. */
  private static final int BURST_MILLIS = 20;

  private static final int MIN_BURST_BYTES = 32 << 10;

  /** A queue that comes later than this after a large answer has another cause. */
  private static final long BLAME_MILLIS = 2_000;

  /** Above this, a catch-up gives way well before live records would, which recover slowly. */
  private static final double MODEST_BYTES_PER_SECOND = 2e6;

  private static final double EARLY_QUEUE_SHARE = 0.4;

  private static final long EARLY_SAVE_WAIT_MILLIS = 25;
  private static final double EARLY_SHRINK = 0.85;
  private static final double AMPLE_GROWTH = 1.1;

  private final boolean forCatchUps;
  private final Weather weather;
  private final Turn turn;
  private final Budget budget;
  private long adjustedAtMillis;
  private long burstAtMillis = Long.MIN_VALUE / 2;
  private int clearRounds = CAUTIOUS_ROUNDS;
  private boolean wasCongested;
  private boolean heldBack;

  /** {@code forCatchUps} is for askers that are far behind, for whom no proof is waiting. */
  DonorPace(boolean forCatchUps, Weather weather, Turn turn) {
    this.forCatchUps = forCatchUps;
    this.weather = weather;
    this.turn = turn;
    this.budget = new Budget(START_BYTES_PER_SECOND, 100, turn.millis());
    this.adjustedAtMillis = turn.millis();
  }

  long debtMillis() {
    return budget.debtMillis(turn.millis());
  }

  void spend(int bytes) {
    budget.spend(bytes, turn.millis());
    burstAtMillis = bytes >= MIN_BURST_BYTES ? turn.millis() : burstAtMillis;
  }

  /** The most that one answer may have. */
  int burstBytes() {
    return clearRounds < CAUTIOUS_ROUNDS
        ? (int) Math.max(MIN_BURST_BYTES, budget.perSecond() * BURST_MILLIS / 1000)
        : Integer.MAX_VALUE;
  }

  /** More was asked for than the pace allows. */
  void noteHeldBack() {
    heldBack = true;
  }

  /** Takes the rate of new records in the whole cluster. */
  void tick(double liveBytesPerSecond) {
    if (turn.millis() - adjustedAtMillis >= 50 + 2 * weather.roundTripMillis()) {
      adjustedAtMillis = turn.millis();
      // One sign of a queue may be a stall.
      boolean filled =
          wasCongested && weather.uplinkCongested() && turn.millis() - burstAtMillis < BLAME_MILLIS;
      boolean harming = showsHarm() && isAmple() && budget.perSecond() > MODEST_BYTES_PER_SECOND;
      clearRounds = filled || harming ? 0 : Math.min(CAUTIOUS_ROUNDS, clearRounds + 1);
      wasCongested = weather.uplinkCongested();
      budget.setPerSecond(
          Math.clamp(nextRate(liveBytesPerSecond), MIN_BYTES_PER_SECOND, MAX_BYTES_PER_SECOND));
      heldBack = false;
    }
  }

  /** Between near hubs, the early signs show only a lack of CPU. */
  private boolean isAmple() {
    return forCatchUps && !weather.isNear() && budget.perSecond() >= MODEST_BYTES_PER_SECOND;
  }

  /** Late saves show a queue anywhere in the cluster. */
  private boolean showsHarm() {
    return weather.uplinkQueueOverTolerable() > EARLY_QUEUE_SHARE
        || weather.strain().usualSaveWaitMillis() >= EARLY_SAVE_WAIT_MILLIS;
  }

  private double nextRate(double liveBytesPerSecond) {
    double rate = budget.perSecond();
    if (weather.uplinkCongested()) {
      return Math.min(0.7 * rate, FULL_LINK_SHARE * weather.widths().train().bytesPerSecond());
    }
    if (isAmple() && showsHarm()) {
      return Math.max(MODEST_BYTES_PER_SECOND, EARLY_SHRINK * rate);
    }
    // A few donors must together outrun the live records, or a hub would never catch up.
    double gaining = forCatchUps ? 2 * liveBytesPerSecond / (weather.heardPeers() + 1) : 0;
    double least = Math.max(BUSY_BYTES_PER_SECOND, gaining);
    if (weather.strain().lagMillis() >= BUSY_LAG_MILLIS && rate >= least) {
      return Math.max(least, rate * 0.8);
    }
    if (heldBack || rate < START_BYTES_PER_SECOND) {
      double boldness = Math.pow((double) clearRounds / CAUTIOUS_ROUNDS, 2);
      double gain = (weather.isNear() ? NEAR_GROWTH : isAmple() ? AMPLE_GROWTH : GROWTH) - 1;
      return rate * Math.max(LEAST_GROWTH, 1 + boldness * gain);
    }
    // What the link bore a while ago says little about now.
    return Math.max(START_BYTES_PER_SECOND, rate * 0.98);
  }
}
