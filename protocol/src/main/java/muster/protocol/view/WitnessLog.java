package muster.protocol.view;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One hub's recent inventories, oldest first. The newest prove freshness, and older ones are what a
 * hub that lags can still cover, so it keeps them densely near the present and sparsely further
 * back.
 */
public final class WitnessLog {
  public static final WitnessLog EMPTY = new WitnessLog(List.of());
  private static final int MAX_INVENTORIES = 24;

  private final List<ReceivedInventory> inventories;

  /** When each arrived. Thinning reads them all for each update, and is quicker with them here. */
  private final long[] arrivals;

  /** So many of the oldest are known not to be bulky. */
  private volatile int foundLean;

  public WitnessLog(List<ReceivedInventory> inventories) {
    this(inventories, inventories.stream().mapToLong(each -> each.arrivedAt().millis()).toArray());
  }

  private WitnessLog(List<ReceivedInventory> inventories, long[] arrivals) {
    this.inventories = inventories;
    this.arrivals = arrivals;
  }

  public List<ReceivedInventory> inventories() {
    return inventories;
  }

  public @Nullable ReceivedInventory newest() {
    return inventories.isEmpty() ? null : inventories.getLast();
  }

  /** The newest's counter, or 0. */
  public long lastCounter() {
    return inventories.isEmpty() ? 0 : inventories.getLast().inventory().counter();
  }

  /** The newest that had arrived by that time on the monotonic clock. */
  public @Nullable ReceivedInventory arrivedBy(long millis) {
    for (int i = arrivals.length - 1; i >= 0; i--) {
      if (arrivals[i] <= millis) {
        return inventories.get(i);
      }
    }
    return null;
  }

  /** Whether any of them {@linkplain ReceivedInventory#isBulky would swell} a proof. */
  public boolean isBulky(Holdings held) {
    for (int i = foundLean; i < inventories.size(); i++) {
      if (inventories.get(i).isBulky(held)) {
        return true;
      }
      foundLean = i + 1;
    }
    return false;
  }

  /** Adds one, keeping only one that is older than {@code maxAgeMillis}. */
  public WitnessLog with(ReceivedInventory added, long maxAgeMillis) {
    List<ReceivedInventory> kept = new ArrayList<>(inventories.size() + 1);
    kept.addAll(inventories);
    kept.add(added);
    long now = added.arrivedAt().millis();
    long[] times = Arrays.copyOf(arrivals, kept.size());
    times[arrivals.length] = now;
    while (kept.size() > 1 && now - times[1] > maxAgeMillis) {
      times = remove(0, kept, times);
    }
    if (kept.size() > MAX_INVENTORIES) {
      times = remove(leastMissed(times, now), kept, times);
    }
    WitnessLog next = new WitnessLog(Collections.unmodifiableList(kept), times);
    next.foundLean = Math.max(0, foundLean - (inventories.size() + 1 - kept.size()));
    return next;
  }

  private static long[] remove(int index, List<ReceivedInventory> kept, long[] times) {
    kept.remove(index);
    System.arraycopy(times, index + 1, times, index, kept.size() - index);
    return Arrays.copyOf(times, kept.size());
  }

  /** The one whose removal leaves the smallest hole for its age. */
  private static int leastMissed(long[] times, long now) {
    int best = 1;
    double smallest = Double.MAX_VALUE;
    for (int i = 1; i < times.length - 1; i++) {
      double hole = (times[i + 1] - times[i - 1]) / (now - times[i + 1] + 1.0);
      if (hole < smallest) {
        smallest = hole;
        best = i;
      }
    }
    return best;
  }
}
