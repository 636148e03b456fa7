package muster.protocol.intake;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import muster.protocol.wire.Leeway;
import muster.protocol.wire.PeerMessage.Bundle;

/**
 * Keeps bundles back for as long as their {@link Leeway} allows, so that {@link NewestHeads} can
 * join them. To the node they are still on their way: nothing in them is checked, stored, listed or
 * signed for. For one thread.
 */
public final class DeferredBundles {
  /** About three times what waits at 20,000 records a second. */
  static final int MAX_BYTES = 2 << 20;

  /** About what a waiting bundle takes beyond its own size. */
  private static final int OVERHEAD_BYTES = 512;

  /** A counter further back than this is of an origin that has started again. */
  private static final int MAX_OVERTAKEN = 64;

  /** A bundle, the hub that gave it, and its size on the wire once expanded. */
  public record Arrival(int neighbour, Bundle bundle, int bytes) {
    public Arrival with(Bundle joined) {
      return new Arrival(neighbour, joined, bytes);
    }
  }

  private static final class Origin {
    final List<Arrival> waiting = new ArrayList<>();
    long dueAtMillis = Long.MAX_VALUE;
    long releasedCounter;
  }

  private final Map<Integer, Origin> origins = new TreeMap<>();
  private List<Arrival> due = new ArrayList<>();
  private long dueAtMillis = Long.MAX_VALUE;
  private long bytes;

  /** Takes a bundle that has come to hub {@code self}. */
  public void add(Arrival arrival, int self, long nowMillis) {
    Bundle bundle = arrival.bundle();
    Origin origin = origins.computeIfAbsent(bundle.origin(), _ -> new Origin());
    origin.waiting.add(arrival);
    bytes += arrival.bytes() + OVERHEAD_BYTES;
    int leewayMillis = bundle.leeway().millisFor(self);
    long back = origin.releasedCounter - bundle.counter();
    if (back > 0 && back <= MAX_OVERTAKEN) {
      // Later records have gone on to the node, and wait there for these.
      release(origin);
    } else if (leewayMillis == 0 || bytes > MAX_BYTES) {
      origin.releasedCounter = bundle.counter();
      release(origin);
    } else {
      origin.dueAtMillis = Math.min(origin.dueAtMillis, nowMillis + leewayMillis);
      dueAtMillis = Math.min(dueAtMillis, origin.dueAtMillis);
    }
  }

  /**
   * Those that are to be checked now, each origin's in order.
   *
   * @param readWaits whether a reader waits for a fresh proof, which needs them all
   */
  public List<Arrival> take(boolean readWaits, long nowMillis) {
    if (nowMillis >= dueAtMillis || (readWaits && bytes > 0)) {
      dueAtMillis = Long.MAX_VALUE;
      for (Origin origin : origins.values()) {
        if (readWaits || nowMillis >= origin.dueAtMillis) {
          release(origin);
        }
        dueAtMillis = Math.min(dueAtMillis, origin.dueAtMillis);
      }
    }
    if (due.isEmpty()) {
      return List.of();
    }
    List<Arrival> taken = due;
    due = new ArrayList<>();
    return taken;
  }

  /** When to {@link #take} again at the latest; {@code Long.MAX_VALUE} if nothing waits. */
  public long dueAtMicros() {
    return bytes == 0 ? Long.MAX_VALUE : dueAtMillis * 1_000;
  }

  private void release(Origin origin) {
    origin.waiting.sort(Comparator.comparingLong(arrival -> arrival.bundle().counter()));
    for (Arrival arrival : origin.waiting) {
      bytes -= arrival.bytes() + OVERHEAD_BYTES;
      due.add(arrival);
    }
    origin.waiting.clear();
    origin.dueAtMillis = Long.MAX_VALUE;
  }
}
