package muster.protocol.unit;

import static muster.protocol.unit.SendWindow.NEVER;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import muster.proof.roster.HubInfo;

/**
 * How long a unit's records must have waited before it is worth going to each hub. That rests on
 * what that hub has offered, or done, and never on the word of the hub that keeps them waiting.
 * journal/unit-failover.md has the reasons.
 */
final class FailoverTimeouts {
  static final long MAX_MILLIS = 30_000;
  private static final long RETRY_MILLIS = 3_000;

  /** When so many hubs have said that they are slow too, the rest are not asked. */
  private static final int ENOUGH_OFFERS = 3;

  /** When so many have been tried in vain, the rest are taken to be no better. */
  private static final int ENOUGH_TRIES = 5;

  private static final long MIN_MEMORY_MILLIS = 15_000;
  private static final long MAX_MEMORY_MILLIS = 240_000;

  private final Map<HubInfo, Long> offeredMillis = new HashMap<>();
  private final Map<HubInfo, Long> unusableUntilMillis = new HashMap<>();
  private final Set<HubInfo> tried = new HashSet<>();

  /** The longest wait at any hub that was tried. */
  private long borneMillis;

  private long memoryMillis = MIN_MEMORY_MILLIS;
  private long forgetAtMillis = -NEVER;

  /**
   * When a wait has been long enough to dial this hub.
   *
   * @param leastMillis what a wait may take anywhere, over the unit's link
   */
  long dueMillis(HubInfo hub, long sinceMillis, long leastMillis) {
    long waitMillis = Math.max(leastMillis, sinceMillis < forgetAtMillis ? expectedMillis(hub) : 0);
    return Math.max(sinceMillis + waitMillis, unusableUntilMillis.getOrDefault(hub, -NEVER));
  }

  /** A hub has said that records may wait this long there. */
  void offered(HubInfo hub, long millis, long sinceMillis, long nowMillis) {
    remember(sinceMillis, nowMillis);
    offeredMillis.put(hub, millis);
  }

  void cannotUse(HubInfo hub, long sinceMillis, long nowMillis) {
    remember(sinceMillis, nowMillis);
    unusableUntilMillis.put(hub, nowMillis + RETRY_MILLIS);
  }

  /** The unit has gone to this hub, so its deeds count from now on, and not its word. */
  void using(HubInfo hub) {
    offeredMillis.remove(hub);
  }

  /** This hub has saved records in good time, so it was not tried in vain after all. */
  void savedAt(HubInfo hub) {
    tried.remove(hub);
  }

  void gaveUp(HubInfo hub, long sinceMillis, long nowMillis) {
    remember(sinceMillis, nowMillis);
    tried.add(hub);
    borneMillis = Math.max(borneMillis, nowMillis - sinceMillis);
  }

  private long expectedMillis(HubInfo hub) {
    Long offer = offeredMillis.get(hub);
    if (offer == null && !tried.contains(hub) && offeredMillis.size() >= ENOUGH_OFFERS) {
      return MAX_MILLIS;
    }
    long shownMillis = tried.contains(hub) || tried.size() >= ENOUGH_TRIES ? 2 * borneMillis : 0;
    return Math.max(Math.min(MAX_MILLIS, shownMillis), offer == null ? 0 : offer);
  }

  /** Trouble that outlasts the memory of it is remembered for twice as long. */
  private void remember(long sinceMillis, long nowMillis) {
    if (sinceMillis >= forgetAtMillis) {
      boolean lasting = sinceMillis < forgetAtMillis + MIN_MEMORY_MILLIS;
      memoryMillis = lasting ? Math.min(2 * memoryMillis, MAX_MEMORY_MILLIS) : MIN_MEMORY_MILLIS;
      offeredMillis.clear();
      unusableUntilMillis.clear();
      tried.clear();
      borneMillis = 0;
    }
    forgetAtMillis = nowMillis + memoryMillis;
  }
}
