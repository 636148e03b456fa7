package muster.protocol.wire;

import muster.proof.claim.Inventory;
import muster.proof.roster.ReleaseLevel;
import org.jspecify.annotations.Nullable;

/**
 * All that this release knows of the one before, 0.4.1. Its units are always served, and its hubs
 * until the roster turns on the newest level. journal/rolling-upgrade.md has the argument.
 */
public final class PreviousRelease {
  public static final ReleaseLevel LEVEL = ReleaseLevel.V0_4;

  /** The ALPN name of its links between hubs. */
  public static final String HUB_PROTOCOL = "muster/4/hub";

  /** Set in the counter of every inventory since 0.4. */
  private static final long ITS_MARK = 1L << 35;

  /** Earlier releases count from zero at each start, and would need a decade to get so far. */
  private static final long OWN_MARK = 1L << 34;

  /** Set in the counter of every inventory that this release signs. */
  public static final long COUNTER_MARK = ITS_MARK | OWN_MARK;

  private static final int FIRST_NEW_TAG = 84;
  private static final int LAST_NEW_TAG = 109;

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
    if (message instanceof ConfirmMessage.Confirm asked && asked.hasFacts()) {
      return false;
    }
    int tag = Wire.tag(message);
    return tag < FIRST_NEW_TAG || tag > LAST_NEW_TAG;
  }

  /**
   * Whether a hub before this release made this. The counter is signed, so no relay can hide it.
   */
  public static boolean made(Inventory inventory) {
    return (inventory.counter() & OWN_MARK) == 0;
  }

  /** Whether the hub that made this is too old to follow a roster at that level. */
  public static boolean isOutdated(Inventory inventory, ReleaseLevel level) {
    return (inventory.counter() & (takesPartAt(level) ? ITS_MARK : OWN_MARK)) == 0;
  }

  /** Whether a version such as {@code 0.4.1} is one of its own. */
  public static boolean hasVersion(@Nullable String version) {
    return version != null && ReleaseLevel.ofVersion(version) == LEVEL && !isAfter(version);
  }

  /** Whether it came after that version, with which this release then has no links. */
  public static boolean isAfter(@Nullable String version) {
    return version == null || version.matches("0\\.[1-3]\\..*|0\\.4\\.0");
  }
}
