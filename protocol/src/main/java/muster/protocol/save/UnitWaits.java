package muster.protocol.save;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * How long this hub's units now wait for progress, which it tells those who say hello. A unit whose
 * own hub is late goes only where it would wait less, so it stays when all hubs are slow alike.
 */
final class UnitWaits {
  /** A crowd may say hello at once, and each answer would look at all the others. */
  private static final long KEEP_MILLIS = 100;

  /** Every unit bears a wait of this long unasked. */
  private static final long USUAL_MILLIS = 300;

  private record Wait(long unit, long millis) {}

  private List<Wait> shortestFirst = List.of();
  private long atMillis = Long.MIN_VALUE / 2;

  /**
   * Twice the upper quartile: a few stuck units do not count, and few others wait for longer.
   *
   * @param asker knows its own wait here, which may be for a gap that only it can fill
   * @param sessions all that have anything under way
   */
  long millis(long asker, Collection<UnitSession> sessions, long nowMillis) {
    if (nowMillis - atMillis >= KEEP_MILLIS) {
      atMillis = nowMillis;
      shortestFirst =
          sessions.stream()
              .filter(UnitSession::isBusy)
              .map(session -> new Wait(session.unit, session.waitMillis()))
              .sorted(Comparator.comparingLong(Wait::millis))
              .toList();
    }
    int at = Math.min(shortestFirst.size() * 3 / 4, shortestFirst.size() - 1);
    while (at >= 0 && shortestFirst.get(at).unit == asker) {
      at--;
    }
    long quartile = at < 0 ? 0 : shortestFirst.get(at).millis;
    return quartile < USUAL_MILLIS ? 0 : 2 * quartile;
  }
}
