package muster.hub.index.store;

import java.util.Arrays;
import muster.hub.index.kv.OrderedStore;
import org.jspecify.annotations.Nullable;

/**
 * A cursor that avoids seeks, which cost as much as dozens of steps. Targets mostly come in order,
 * so the next one is often where the cursor already is, or a step or two on.
 */
public final class SkippingCursor implements AutoCloseable {
  private static final int STEPS_BEFORE_SEEKING = 4;

  private final OrderedStore.Cursor cursor;

  /** The store has no key above this and below the current one. */
  private byte @Nullable [] floor;

  /** Whether the floor is itself a key that the cursor has passed. */
  private boolean floorPassed;

  private byte @Nullable [] current;

  public SkippingCursor(OrderedStore.Cursor cursor) {
    this.cursor = cursor;
  }

  /** Moves to the first key at or above the target. Returns it, or null if there is none. */
  public byte @Nullable [] moveTo(byte[] target) {
    if (floor != null && Arrays.compareUnsigned(floor, target) < (floorPassed ? 0 : 1)) {
      for (int steps = 0; ; steps++) {
        if (current == null || Arrays.compareUnsigned(current, target) >= 0) {
          return current;
        }
        if (steps == STEPS_BEFORE_SEEKING) {
          break;
        }
        step();
      }
    }
    return seek(target);
  }

  /** The same, for a target that is unlikely to be near. */
  public byte @Nullable [] seek(byte[] target) {
    floor = target;
    floorPassed = false;
    current = cursor.seek(target);
    return current;
  }

  public byte @Nullable [] step() {
    floor = current;
    floorPassed = true;
    current = cursor.step();
    return current;
  }

  public byte[] value() {
    return cursor.value();
  }

  @Override
  public void close() {
    cursor.close();
  }
}
