package muster.protocol.view;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One hub's recent inventories, oldest first. The newest prove freshness, and older ones are what a
 * hub that lags can still cover, so it keeps them densely near the present and sparsely further
 * back.
 */
public record WitnessLog(List<Sighting> sightings) {
  public static final WitnessLog EMPTY = new WitnessLog(List.of());
  private static final int MAX_SIGHTINGS = 24;

  public @Nullable Sighting newest() {
    return sightings.isEmpty() ? null : sightings.getLast();
  }

  /** The newest that had arrived by that time on the monotonic clock. */
  public @Nullable Sighting arrivedBy(long millis) {
    for (Sighting sighting : sightings.reversed()) {
      if (sighting.arrivedAt().millis() <= millis) {
        return sighting;
      }
    }
    return null;
  }

  /** Whether any of them {@linkplain Sighting#isBulky would swell} a proof. */
  public boolean isBulky(Holdings held) {
    for (Sighting sighting : sightings) {
      if (sighting.isBulky(held)) {
        return true;
      }
    }
    return false;
  }

  /** Adds one, keeping only one that is older than {@code maxAgeMillis}. */
  public WitnessLog with(Sighting added, long maxAgeMillis) {
    List<Sighting> kept = new ArrayList<>(sightings.size() + 1);
    kept.addAll(sightings);
    kept.add(added);
    long now = added.arrivedAt().millis();
    while (kept.size() > 1 && now - kept.get(1).arrivedAt().millis() > maxAgeMillis) {
      kept.removeFirst();
    }
    if (kept.size() > MAX_SIGHTINGS) {
      kept.remove(leastMissed(kept, now));
    }
    return new WitnessLog(Collections.unmodifiableList(kept));
  }

  /** The one whose removal leaves the smallest hole for its age. */
  private static int leastMissed(List<Sighting> all, long now) {
    int best = 1;
    double smallest = Double.MAX_VALUE;
    for (int i = 1; i < all.size() - 1; i++) {
      long later = all.get(i + 1).arrivedAt().millis();
      double hole = (later - all.get(i - 1).arrivedAt().millis()) / (now - later + 1.0);
      if (hole < smallest) {
        smallest = hole;
        best = i;
      }
    }
    return best;
  }
}
