package muster.protocol.view;

import muster.proof.log.Head;
import muster.protocol.Moment;

/** The last head that arrived from a unit, and when, by this hub's clocks. */
public record Heard(Head head, Moment at) {
  /** A little over the time between a unit's heartbeats. */
  public static final long RECENT_MILLIS = 35_000;

  public boolean isRecent(Moment now) {
    return now.millisSince(at) < RECENT_MILLIS;
  }
}
