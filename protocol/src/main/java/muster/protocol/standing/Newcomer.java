package muster.protocol.standing;

import java.util.HashSet;
import java.util.Set;
import muster.proof.codec.Bytes;
import muster.proof.roster.Quorum;
import muster.protocol.replica.Replica;

/**
 * A hub whose folder says that it has never run. A copy of that folder says the same after the hub
 * has run and been destroyed, so it counts only once {@code W - 1} others have shown it what they
 * last saw of it. No more than {@code f} of those can be such copies too.
 */
final class Newcomer {
  private static final String NOTE = "newcomer";

  private final Replica replica;
  private final Set<Integer> greeters = new HashSet<>();
  private boolean waiting;

  Newcomer(Replica replica, boolean neverRan) {
    this.replica = replica;
    this.waiting = neverRan || replica.notes().containsKey(NOTE);
    if (neverRan) {
      replica.putNote(NOTE, Bytes.of(new byte[] {1}));
    }
  }

  boolean isWaiting() {
    return waiting;
  }

  void greetedBy(int hub) {
    if (waiting) {
      greeters.add(hub);
    }
  }

  void check(Quorum quorum) {
    if (greeters.stream().filter(quorum::contains).count() >= quorum.receipts() - 1) {
      end();
    }
  }

  /** A hub that is lost has a stricter test to pass. */
  void end() {
    if (waiting) {
      waiting = false;
      replica.putNote(NOTE, null);
    }
  }
}
