package muster.protocol.intake;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import muster.proof.log.Head;
import muster.proof.log.UnitId;
import muster.protocol.Moment;
import muster.protocol.node.Turn;
import muster.protocol.view.Heard;
import org.jspecify.annotations.Nullable;

/** The last head that has come from each unit, by any way. */
public final class HeardUnits {
  /**
   * A head that follows the last so soon is not worth its check. Each unit that changes hubs sends
   * one. The next heartbeat still finds the last one recent.
   */
  private static final long NO_NEWS_MILLIS = 4_000;

  /** A head that is dated longer ago came by pouch, or else a clock is wrong. */
  private static final long STALE_MILLIS = 95_000;

  private static final long STEADY_MILLIS = 5_000;
  private static final long MAX_LAG_MILLIS = Duration.ofDays(3_650).toMillis();

  /** The first of a unit's last heads that all came about so long after their dates. */
  private record Lag(long headMillis, long millis) {}

  private final Map<Long, Lag> lags = new HashMap<>();
  private final LogsOnDisk onDisk;
  private final Turn turn;
  private final Replays replays = new Replays();
  private final Map<Integer, Heard> byOrdinal = new HashMap<>();
  private @Nullable Map<Integer, Heard> copy;

  HeardUnits(LogsOnDisk onDisk, Turn turn) {
    this.onDisk = onDisk;
    this.turn = turn;
  }

  /** By ordinal. The same map is returned until there is news. */
  public Map<Integer, Heard> all() {
    if (copy == null) {
      copy = Map.copyOf(byOrdinal);
    }
    return copy;
  }

  public @Nullable Heard last(long unit) {
    return byOrdinal.get(UnitId.ordinal(unit));
  }

  /** Notes that a unit has been heard from, and says whether it really signed this head. */
  public boolean hear(Head head) {
    Heard last = last(head.unit());
    if (last != null && last.head().equals(head)) {
      return true;
    }
    boolean signed = onDisk.roster().signed(head);
    if (signed) {
      note(head);
    }
    return signed;
  }

  /**
   * As {@link #hear}, for a head that a peer passes on. It says whether that was of any use: a unit
   * is news only now and then.
   */
  boolean overhear(Head head, Moment at) {
    Heard last = last(head.unit());
    if (last != null && last.at().monotonicNanos() > at.monotonicNanos()) {
      // Later news has overtaken it here, which is not the peer's fault.
      return true;
    }
    if (last != null
        && at.millisSince(last.at()) < NO_NEWS_MILLIS
        && head.size() <= onDisk.writtenSize(head.unit())) {
      return false;
    }
    boolean due = last == null || at.millisSince(last.at()) > Heard.RECENT_MILLIS / 2;
    boolean known = last != null && last.head().equals(head);
    boolean news =
        !known && onDisk.roster().signed(head) && (last == null || replays.admit(head, last, at));
    if (news) {
      set(head, at);
    }
    return (known || news) && due;
  }

  /** Takes a checked head that came with a new record. */
  void note(Head head) {
    replays.seenAlive(head.unit());
    set(head, turn.now());
  }

  private void set(Head head, Moment arrived) {
    long ageMillis = ageOf(head, arrived);
    Moment at =
        new Moment(
            arrived.monotonicNanos() - ageMillis * 1_000_000, arrived.wallMillis() - ageMillis);
    Heard last = last(head.unit());
    if (ageMillis > 0 && last != null && last.at().monotonicNanos() > at.monotonicNanos()) {
      at = last.at();
    }
    byOrdinal.put(UnitId.ordinal(head.unit()), new Heard(head, at));
    copy = null;
  }

  /** It is 0 for a live unit. With a wrong clock, its heads keep coming equally late. */
  private long ageOf(Head head, Moment arrived) {
    long dated = Math.max(head.timeMillis(), arrived.wallMillis() - MAX_LAG_MILLIS);
    if (dated >= arrived.wallMillis() - STALE_MILLIS) {
      return 0;
    }
    long lagMillis = arrived.wallMillis() - head.timeMillis();
    Lag known = lags.get(head.unit());
    if (known == null || Math.abs(known.millis - lagMillis) > STALE_MILLIS / 2) {
      lags.put(head.unit(), new Lag(head.timeMillis(), lagMillis));
    } else if (head.timeMillis() - known.headMillis
        >= STEADY_MILLIS + 2 * Math.abs(known.millis - lagMillis)) {
      return 0;
    }
    return arrived.wallMillis() - dated;
  }
}
