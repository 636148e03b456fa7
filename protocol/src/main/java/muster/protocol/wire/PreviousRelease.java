package muster.protocol.wire;

import muster.proof.claim.Inventory;
import muster.proof.roster.ReleaseLevel;
import muster.protocol.view.WitnessLog;
import org.jspecify.annotations.Nullable;

/**
 * All that this release knows of the one before, 0.5.0. Its units are always served, and its hubs
 * until the roster turns on the newest level. journal/rolling-upgrade.md has the argument.
 */
public final class PreviousRelease {
  public static final ReleaseLevel LEVEL = ReleaseLevel.V0_5;

  /** The ALPN name of its links between hubs. */
  public static final String HUB_PROTOCOL = "muster/5/hub";

  /** Set in the counter of every inventory since 0.5.0. */
  private static final long ITS_MARK = 1L << 34;

  /** Earlier releases count from zero at each start, and would need six years to get so far. */
  private static final long OWN_MARK = 1L << 33;

  /** Set in the counter of every inventory that this release signs. 0.5.0 looks for bit 35. */
  public static final long COUNTER_MARK = 1L << 35 | ITS_MARK | OWN_MARK;

  private static final int FIRST_NEW_TAG = 118;

  private PreviousRelease() {}

  /** Whether its hubs have a part in a cluster at that level. */
  public static boolean takesPartAt(ReleaseLevel level) {
    return LEVEL.includes(level);
  }

  /** Whether it can parse this. It drops a link that brings anything else, even to pass on. */
  public static boolean understands(Message message) {
    if (message instanceof PeerMessage.Routed routed) {
      return understands(routed.message());
    }
    return Wire.tag(message) < FIRST_NEW_TAG;
  }

  /**
   * Whether a hub before this release made this. The counter is signed, so no relay can hide it.
   */
  public static boolean made(Inventory inventory) {
    return (inventory.counter() & OWN_MARK) == 0;
  }

  /** Whether the hub with these inventories is known to run a later release. */
  public static boolean isSucceededAt(WitnessLog hub) {
    return (hub.lastCounter() & OWN_MARK) != 0;
  }

  /** Whether the hub that made this is too old to follow a roster at that level. */
  public static boolean isOutdated(Inventory inventory, ReleaseLevel level) {
    return (inventory.counter() & (takesPartAt(level) ? ITS_MARK : OWN_MARK)) == 0;
  }

  /** Whether a version such as {@code 0.5.0} is one of its own. */
  public static boolean hasVersion(@Nullable String version) {
    return version != null && ReleaseLevel.ofVersion(version) == LEVEL;
  }

  /** Whether it came after that version, with which this release then has no links. */
  public static boolean isAfter(@Nullable String version) {
    ReleaseLevel level = version == null ? null : ReleaseLevel.ofVersion(version);
    return level == null || !level.includes(LEVEL);
  }
}
