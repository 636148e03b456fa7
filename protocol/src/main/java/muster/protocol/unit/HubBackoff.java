package muster.protocol.unit;

import java.util.HashMap;
import java.util.Map;
import muster.proof.roster.HubInfo;

/**
 * How long a unit keeps away, while it has the choice, from each hub that has failed it. A hub that
 * saves nothing has no load, so its quote alone would always draw the unit back.
 */
final class HubBackoff {
  static final long MIN_MILLIS = 10_000;
  private static final long MAX_MILLIS = 300_000;
  private static final int GROWTH = 4;

  /** For a hub that took records, and from the start did not save them. */
  private static final long BARREN_MILLIS = 160_000;

  private record Backoff(long millis, long untilMillis) {}

  private final Map<HubInfo, Backoff> byHub = new HashMap<>();

  /** The hubs that have failed since the last save, each with the least that it has earned. */
  private final Map<HubInfo, Long> suspects = new HashMap<>();

  /** In a partition all hubs fail alike, so this counts only once another hub has saved. */
  void failed(HubInfo hub, long stayedMillis, boolean barren) {
    suspects.put(hub, barren ? BARREN_MILLIS : MIN_MILLIS);
    if (stayedMillis >= MIN_MILLIS && !barren) {
      byHub.remove(hub);
    }
  }

  /** Whether it has failed since the last save. */
  boolean isSuspect(HubInfo hub) {
    return suspects.containsKey(hub);
  }

  int suspects() {
    return suspects.size();
  }

  /** If a hub that had failed like the others has saved, the fault was none of theirs. */
  void savedAt(HubInfo hub, long nowMillis) {
    if (isSuspect(hub)) {
      suspects.clear();
    }
    suspects.forEach((suspect, leastMillis) -> {
      Backoff last = byHub.get(suspect);
      long millis = Math.clamp(last == null ? 0 : GROWTH * last.millis, leastMillis, MAX_MILLIS);
      byHub.put(suspect, new Backoff(millis, nowMillis + millis));
    });
    suspects.clear();
  }

  /** When the unit may next move to this hub by choice. */
  long untilMillis(HubInfo hub, long nowMillis) {
    Backoff backoff = byHub.get(hub);
    long untilMillis = backoff == null ? nowMillis : backoff.untilMillis;
    return suspects.containsKey(hub) ? Math.max(untilMillis, nowMillis + MIN_MILLIS) : untilMillis;
  }
}
