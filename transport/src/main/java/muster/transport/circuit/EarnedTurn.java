package muster.transport.circuit;

import muster.transport.rate.RateMeter;

/**
 * Whether what a hub says to a unit goes ahead of live records. A large roster for many quiet units
 * must not hold those up, and so goes in the turns of bulk.
 */
final class EarnedTurn {
  /** So much goes ahead in any case, and as much more as the unit has lately sent. */
  private static final int UNEARNED_BYTES = 16 << 10;

  private static final int EARNING_SECONDS = 30;

  private final RateMeter heardBytes;
  private boolean yielding;

  EarnedTurn(long nowMicros) {
    this.heardBytes = new RateMeter(1000L * EARNING_SECONDS, nowMicros / 1000);
  }

  boolean isYielding() {
    return yielding;
  }

  /**
   * @param takenBytes all that has come from the unit
   */
  void review(int queuedBytes, long takenBytes, long nowMicros) {
    heardBytes.follow(takenBytes, nowMicros / 1000);
    yielding =
        queuedBytes > UNEARNED_BYTES + EARNING_SECONDS * heardBytes.perSecond(nowMicros / 1000);
  }
}
