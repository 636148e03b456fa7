package muster.protocol.save;

import java.util.Collection;
import muster.protocol.link.Peers;
import muster.protocol.link.Weather;
import muster.protocol.node.Turn;

/**
 * How fast this hub's units may work off their backlogs, all together. Every byte of a backlog
 * crosses every hub's link, so it gets only what live records leave: the budget grows while nothing
 * queues, and shrinks as soon as something does.
 */
final class FlushBudget {
  /** What the whole cluster starts with, should units come back at every hub at once. */
  private static final double CLUSTER_BYTES_PER_SECOND = 6e6;

  private static final double MIN_BYTES_PER_SECOND = 1e3;
  static final long UNLIMITED_BYTES_PER_SECOND = 10_000_000_000L;
  private static final double GROW = 1.15;
  private static final double SHRINK = 0.7;

  /** A unit that has not asked for its pace in this long has finished. */
  private static final long FLUSHING_MILLIS = 2_000;

  private static final long LATE_SAVE_MILLIS = 100;

  private final Peers peers;
  private final Weather weather;
  private final Turn turn;
  private double bytesPerSecond;
  private double startedAtBytesPerSecond;
  private int flushers;
  private long roundBytes;
  private long roundSinceMillis;

  FlushBudget(Peers peers, Weather weather, Turn turn) {
    this.peers = peers;
    this.weather = weather;
    this.turn = turn;
    this.roundSinceMillis = turn.millis();
  }

  /** The share of a unit that says that it is flushing. */
  long paceFor(Session session) {
    if (!isFlushing(session) && flushers++ == 0) {
      bytesPerSecond = startingBytesPerSecond();
      startedAtBytesPerSecond = bytesPerSecond;
      beginRound();
    }
    session.flushingAtMillis = turn.millis();
    // Near hubs run out of CPU before their links fill, and have batching and pauses for that.
    return weather.isNear()
        ? UNLIMITED_BYTES_PER_SECOND
        : (long) (bytesPerSecond / Math.max(1, flushers));
  }

  void took(Session session, int bytes) {
    roundBytes += isFlushing(session) ? bytes : 0;
  }

  /**
   * @param canSave false in a partition, where late saves say nothing about the links
   */
  void tick(Collection<Session> sessions, boolean canSave) {
    long roundMillis = turn.millis() - roundSinceMillis;
    // A change shows in the queues only after a round trip or two.
    if (flushers == 0 || roundMillis < 100 + 2 * weather.distanceMillis()) {
      return;
    }
    flushers = (int) sessions.stream().filter(this::isFlushing).count();
    if (startingBytesPerSecond() > 2 * startedAtBytesPerSecond) {
      // The links have recovered, from what may well have made the backlog.
      startedAtBytesPerSecond = startingBytesPerSecond();
      bytesPerSecond = Math.max(bytesPerSecond, startedAtBytesPerSecond);
    }
    long lateMillis = LATE_SAVE_MILLIS + 2 * weather.distanceMillis();
    if (weather.uplinkCongested()
        || weather.downlinkOverloaded()
        || weather.strain().isWidespread()
        || (canSave && Session.usualWaitMillis(sessions, false) > lateMillis)) {
      bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, SHRINK * bytesPerSecond);
    } else if (bytesPerSecond
        < Math.max(startingBytesPerSecond(), 2e3 * roundBytes / roundMillis)) {
      // A budget that is not being used has not been tested.
      bytesPerSecond *= GROW;
    }
    beginRound();
  }

  private void beginRound() {
    roundBytes = 0;
    roundSinceMillis = turn.millis();
  }

  private double startingBytesPerSecond() {
    // The average hub sends as much as the whole cluster takes in, and live records come first.
    double cluster = Math.min(CLUSTER_BYTES_PER_SECOND, weather.widths().usualBytesPerSecond() / 2);
    return cluster / (peers.all().size() + 1);
  }

  private boolean isFlushing(Session session) {
    return turn.millis() - session.flushingAtMillis < FLUSHING_MILLIS;
  }
}
