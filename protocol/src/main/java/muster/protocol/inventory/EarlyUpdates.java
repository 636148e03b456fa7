package muster.protocol.inventory;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import muster.protocol.wire.PeerMessage.InventoryUpdate;
import org.jspecify.annotations.Nullable;

/** One peer's updates that have overtaken their base or their standing, which is being resent. */
final class EarlyUpdates {
  /** A resend takes a round trip, which may have grown far beyond what updates are spaced for. */
  private static final int MAX_UPDATES = 64;

  private static final int MAX_GROWTH_BYTES = 8 << 10;
  private static final int MAX_SPELLED = 64;
  private static final long MAX_WAIT_MILLIS = 2_000;

  private final List<InventoryUpdate> updates = new ArrayList<>();
  private long movedAtMillis;

  /** False if there is no room for it. */
  boolean keep(InventoryUpdate update, long nowMillis) {
    if (updates.isEmpty()) {
      movedAtMillis = nowMillis;
    }
    return updates.size() < MAX_UPDATES
        && update.growth().length() <= MAX_GROWTH_BYTES
        && update.spelled().size() <= MAX_SPELLED
        && updates.add(update);
  }

  /** Removes one that can now be read, and any that the inventory of that counter has outdated. */
  @Nullable InventoryUpdate poll(
      long lastCounter, Predicate<InventoryUpdate> readable, long nowMillis) {
    updates.removeIf(update -> update.inventory().counter() <= lastCounter);
    for (int i = 0; i < updates.size(); i++) {
      if (readable.test(updates.get(i))) {
        movedAtMillis = nowMillis;
        return updates.remove(i);
      }
    }
    return null;
  }

  /** Drops them all if what they wait for is overdue, and says whether it did. */
  boolean expire(long nowMillis) {
    boolean overdue = !updates.isEmpty() && nowMillis - movedAtMillis > MAX_WAIT_MILLIS;
    if (overdue) {
      updates.clear();
    }
    return overdue;
  }
}
