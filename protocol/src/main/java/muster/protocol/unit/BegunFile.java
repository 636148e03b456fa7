package muster.protocol.unit;

import muster.proof.roster.HubInfo;
import org.jspecify.annotations.Nullable;

/** Which hub has taken the most of the unit's unsaved files. Any other needs those bytes again. */
final class BegunFile {
  /** A hub may say anything, so the unit returns to it only so often with nothing gained. */
  private static final int MAX_FRUITLESS_RETURNS = 3;

  private @Nullable HubInfo hub;
  private long bytes;
  private int fruitlessReturns;

  /** That hub says that it has so many bytes. With none, there is nothing to return for. */
  void heldBy(HubInfo holder, long heldBytes) {
    boolean givenUp = fruitlessReturns >= MAX_FRUITLESS_RETURNS && !holder.equals(hub);
    if (heldBytes == 0 || heldBytes > bytes || givenUp) {
      hub = heldBytes == 0 ? null : holder;
      bytes = heldBytes;
      fruitlessReturns = 0;
    }
  }

  boolean isAt(HubInfo other) {
    return other.equals(hub);
  }

  /** The hub to return to after a break, if there is one. */
  @Nullable HubInfo returnTo() {
    return fruitlessReturns++ < MAX_FRUITLESS_RETURNS ? hub : null;
  }
}
