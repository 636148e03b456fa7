package muster.protocol.hub;

import muster.protocol.link.Peer;

/** Times how long one peer has given no sign of life. */
final class PeerSilence {
  /** Looks come twice a second. In a longer gap this hub was paused, and could hear nobody. */
  private static final long MAX_GAP_MILLIS = 1_000;

  private long lookedAtMillis;
  private long millis;

  PeerSilence(long nowMillis) {
    lookedAtMillis = nowMillis;
  }

  /** {@code linkAnswers} counts too, since a full link can hold inventories back for long. */
  long look(Peer peer, boolean linkAnswers, long nowMillis) {
    boolean heard = linkAnswers || peer.heardAtMillis() >= lookedAtMillis;
    millis = heard ? 0 : millis + Math.min(MAX_GAP_MILLIS, nowMillis - lookedAtMillis);
    lookedAtMillis = nowMillis;
    return millis;
  }
}
