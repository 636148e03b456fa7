package muster.protocol.save;

import java.util.Collection;
import muster.transport.rate.RateMeter;

/** What a hub's own units write. */
final class OwnLoad {
  private static final long MEMORY_MILLIS = 20_000;

  private final RateMeter stored;
  private final RateMeter accepted;
  private long storedBytes;
  private long acceptedBytes;
  private double usualPart;
  private double writtenBytesPerSecond;

  OwnLoad(long nowMillis) {
    this.stored = new RateMeter(MEMORY_MILLIS, nowMillis);
    this.accepted = new RateMeter(MEMORY_MILLIS, nowMillis);
  }

  /** Their part of all that the hub stores, at times when the cluster keeps up with them. */
  double usualPart() {
    return usualPart;
  }

  /** By those that wait for anything, whether or not the hub has accepted it. */
  double writtenBytesPerSecond() {
    return writtenBytesPerSecond;
  }

  /** Takes running totals of what has been stored, and of the part that came from these units. */
  void review(
      Collection<UnitSession> sessions,
      long allStoredBytes,
      long allAcceptedBytes,
      boolean keptUpWith,
      long nowMillis) {
    if (keptUpWith) {
      stored.add(allStoredBytes - storedBytes, nowMillis);
      accepted.add(allAcceptedBytes - acceptedBytes, nowMillis);
      usualPart = accepted.perSecond(nowMillis) / (1 + stored.perSecond(nowMillis));
    }
    storedBytes = allStoredBytes;
    acceptedBytes = allAcceptedBytes;
    writtenBytesPerSecond = 0;
    for (UnitSession session : sessions) {
      writtenBytesPerSecond += session.share.writtenBytesPerSecond(nowMillis);
    }
  }
}
