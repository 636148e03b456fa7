package muster.protocol.save;

import java.util.HashMap;
import java.util.Map;
import muster.protocol.link.LinkMonitor;
import muster.protocol.wire.PeerMessage;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.transport.flow.LinkState;
import org.jspecify.annotations.Nullable;

/**
 * Which of other hubs' bundles this hub signs for. It signs for all in which an origin asks again.
 */
final class SigningDuty {
  private record Told(boolean signs, long untilMillis) {}

  private final Map<Integer, Told> told = new HashMap<>();
  private boolean outdone;
  private @Nullable LinkState judgedBy;

  void told(int origin, PeerMessage.Signing word, long nowMillis) {
    told.put(origin, new Told(word.wanted(), nowMillis + PeerMessage.Signing.HOLDS_MILLIS));
  }

  /** {@code receipts} says how many it takes to save a record. */
  boolean includes(Bundle bundle, LinkState links, int receipts, long nowMillis) {
    Told word = told.get(bundle.origin());
    boolean wanted =
        (word != null && nowMillis < word.untilMillis())
            ? word.signs()
            : !isOutdone(links, receipts);
    return wanted || !bundle.asks().isEmpty() || !bundle.carriesRecords();
  }

  /**
   * With no word from the origin, a hub with a thin uplink or a slow machine saves itself the work,
   * while enough hubs with far more room are there to sign. With its uplink full, none need be
   * spare.
   */
  @SuppressWarnings("ReferenceEquality") // Each measurement is a new object.
  private boolean isOutdone(LinkState links, int receipts) {
    if (links != judgedBy) {
      judgedBy = links;
      boolean full = links.own().sendWaitMillis() > LinkMonitor.FULL_WAIT_MILLIS;
      outdone = full ? links.roomierPeers() >= receipts : 2 * links.roomierPeers() > 3 * receipts;
    }
    return outdone;
  }
}
