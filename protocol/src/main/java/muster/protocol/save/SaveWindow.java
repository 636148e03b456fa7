package muster.protocol.save;

import java.util.Collection;
import muster.protocol.link.Rate;
import muster.protocol.node.Turn;

/**
 * How much this hub's units may have unsaved, all together. While saves are late it is what gets
 * saved in the time that one should take. That keeps the hubs busy, and leaves the rest of the
 * queue in the units' outboxes. Only units with more than an even share of it are made to wait.
 */
final class SaveWindow {
  /** Half of what a connection to a peer holds before it drops bundles. */
  static final long MAX_BYTES = 4 << 20;

  /** On top of what is being saved, so that a hub with more units comes to save more. */
  private static final long BYTES_FOR_EACH_UNIT = 2 << 10;

  /** Saves are also late when links grow longer, and then a smaller window would not help. */
  private static final double MIN_CLUSTER_BYTES = 2 << 20;

  /** Room for a burst at a hub that has had little to do. */
  private static final long START_BYTES = 1 << 20;

  private static final long TRICKLE_MILLIS = 1_000;
  private static final double GROW = 1.2;

  private final Turn turn;
  private final Rate saving;
  private long limitBytes = START_BYTES;
  private long takenBytes;
  private long unsavedBytes;
  private int busyUnits;
  private long adjustAtMillis = Long.MIN_VALUE;

  SaveWindow(Turn turn) {
    this.turn = turn;
    this.saving = new Rate(turn.millis());
  }

  /** Counts a run that takes a unit's log up to {@code end}, and now waits to be saved. */
  void took(Session session, long end, int bytes) {
    busyUnits += session.unsavedBytes() == 0 ? 1 : 0;
    session.took(end, bytes);
    takenBytes += bytes;
    unsavedBytes += bytes;
  }

  long shareBytes() {
    return limitBytes / Math.max(1, busyUnits);
  }

  /**
   * The records that would free a stuck unit may be among those to come. It has no limit while hubs
   * and links have room, and otherwise a trickle, since then it is the load that holds it up.
   */
  boolean isFullFor(Session session, boolean loaded) {
    if (session.unsavedBytes() <= shareBytes()) {
      return false;
    }
    return session.isStuck()
        ? loaded && turn.millis() - session.tookAtMillis() < TRICKLE_MILLIS
        : unsavedBytes > limitBytes;
  }

  /**
   * @param late whether most units have waited for longer than {@code lateMillis}
   */
  void tick(Collection<Session> sessions, boolean late, long lateMillis, int hubs) {
    long allBytes = 0;
    unsavedBytes = 0;
    busyUnits = 0;
    for (Session session : sessions) {
      allBytes += session.unsavedBytes();
      if (session.isBusy() && !session.isStuck()) {
        unsavedBytes += session.unsavedBytes();
        busyUnits++;
      }
    }
    saving.update(takenBytes - allBytes, turn.millis());
    if (turn.millis() >= adjustAtMillis) {
      adjustAtMillis = turn.millis() + lateMillis / 2;
      double timely = saving.perSecond() * lateMillis / 1000 + BYTES_FOR_EACH_UNIT * busyUnits;
      timely = Math.max(timely, MIN_CLUSTER_BYTES / hubs);
      double raised = Math.clamp(GROW * limitBytes, timely, Math.max(START_BYTES, 2 * timely));
      limitBytes = Math.min(MAX_BYTES, (long) (late ? timely : raised));
    }
  }
}
