package muster.client.count;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import muster.client.read.HubReads;
import muster.client.read.Names;
import muster.client.read.Reading;
import muster.proof.log.RecordId;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;

/**
 * Other units' records that reached a hub while a count was waiting for it. No unit's clock plays a
 * part in this.
 *
 * @param firstPositions by unit
 */
record LateArrivals(Map<Long, Long> firstPositions) {
  /** What comes so soon was on its way, or was made while the amount was being typed. */
  private static final long GRACE_MILLIS = 2_000;

  /** For a wait of that length, which ended so long ago. */
  static LateArrivals ofWait(long millis, long agoMillis, HubReads hub, Roster roster, long self)
      throws IOException {
    Map<Long, Long> first = new HashMap<>();
    if (millis > GRACE_MILLIS) {
      Names names = new Names(roster);
      for (Reading.Range range :
          hub.intake(Duration.ofMillis(Math.max(0, agoMillis) + millis - GRACE_MILLIS)).arrived()) {
        UnitInfo unit = names.find(range.unit());
        if (unit != null && unit.id() != self) {
          first.put(unit.id(), range.from());
        }
      }
    }
    return new LateArrivals(first);
  }

  boolean isEmpty() {
    return firstPositions.isEmpty();
  }

  boolean has(RecordId id) {
    return id.position() >= firstPositions.getOrDefault(id.unit(), Long.MAX_VALUE);
  }
}
