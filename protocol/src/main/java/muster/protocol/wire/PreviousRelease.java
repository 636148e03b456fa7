package muster.protocol.wire;

import muster.proof.claim.Inventory;
import muster.proof.roster.ReleaseLevel;
import org.jspecify.annotations.Nullable;

/**
 * All that this release knows of hubs of the one before, with which it links until the roster turns
 * on the newest level. journal/rolling-upgrade.md has the argument.
 */
public final class PreviousRelease {
  public static final ReleaseLevel LEVEL = ReleaseLevel.V0_3;

  /** The ALPN name of its links between hubs. */
  public static final String HUB_PROTOCOL = "muster/3/hub";

  /**
   * Set in the counter of every inventory that this release signs. The previous one counts from
   * zero at each start, and would need decades to get so far.
   */
  public static final long COUNTER_MARK = 1L << 35;

  private static final int LAST_TAG = 42;

  private PreviousRelease() {}

  /** Whether its hubs have a part in a cluster at that level. */
  public static boolean takesPartAt(ReleaseLevel level) {
    return LEVEL.includes(level);
  }

  /** Whether it can parse this. It drops a link that brings anything else, even to pass on. */
  public static boolean understands(Message message) {
    return message instanceof PeerMessage.Routed routed
        ? understands(routed.message())
        : Wire.tag(message) <= LAST_TAG;
  }

  /** Whether one of its hubs made this. The counter is signed, so no relay can hide that. */
  public static boolean made(Inventory inventory) {
    return (inventory.counter() & COUNTER_MARK) == 0;
  }

  /** Whether a version such as {@code 0.3.0} is one of its own. */
  public static boolean hasVersion(@Nullable String version) {
    return version != null && ReleaseLevel.ofVersion(version) == LEVEL;
  }
}
