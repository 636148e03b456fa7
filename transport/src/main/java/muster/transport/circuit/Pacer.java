package muster.transport.circuit;

import muster.transport.rate.TokenBucket;

/** Lets packets out at a rate, in short bursts. */
final class Pacer {
  /** After a pause this much leaves at once, which covers the rounds in which a node works. */
  private static final long BURST_MICROS = 4_000;

  /**
   * A thread that runs late while packets wait makes up this much. Otherwise a busy machine would
   * send at a fraction of its rate.
   */
  private static final long MAX_LATE_MICROS = 200_000;

  /** The same on a link that has proved thinner than was guessed, where such a burst is a queue. */
  private static final long THIN_LATE_MICROS = 30_000;

  /**
   * Acknowledgments and parity do not wait, and take at most this share of the rate. Otherwise they
   * could fill a rate that was cut too far, and no packet would leave to mend it.
   */
  private static final double UNPACED_SHARE = 0.5;

  private final TokenBucket unpaced;
  private final double firstBytesPerSecond;
  private double bytesPerMicro;
  private double tokens;
  private long filledAtMicros;
  private boolean holding;

  Pacer(double bytesPerSecond, long nowMicros) {
    this.unpaced = new TokenBucket(UNPACED_SHARE * bytesPerSecond, 1_000, nowMicros / 1000);
    this.filledAtMicros = nowMicros - BURST_MICROS;
    this.firstBytesPerSecond = bytesPerSecond;
  }

  void refill(double bytesPerSecond, long nowMicros) {
    bytesPerMicro = bytesPerSecond / 1e6;
    long lateMicros = bytesPerSecond < firstBytesPerSecond ? THIN_LATE_MICROS : MAX_LATE_MICROS;
    double most = Math.max(1, bytesPerMicro * (holding ? lateMicros : BURST_MICROS));
    tokens = Math.min(most, tokens + bytesPerMicro * (nowMicros - filledAtMicros));
    filledAtMicros = nowMicros;
    holding = false;
    unpaced.setPerSecond(UNPACED_SHARE * bytesPerSecond);
  }

  boolean allows() {
    return tokens > 0;
  }

  /** Whether packets have been waiting since the last refill. */
  boolean isHolding() {
    return holding;
  }

  /** A packet must wait. Returns until when. */
  long hold() {
    holding = true;
    return filledAtMicros + Math.max(BURST_MICROS / 2, (long) (-tokens / bytesPerMicro) + 1);
  }

  void sent(int bytes) {
    tokens -= bytes;
  }

  void sentUnpaced(int bytes, long nowMicros) {
    double charged = Math.min(bytes, unpaced.balance(nowMicros / 1000));
    unpaced.spend(charged, nowMicros / 1000);
    tokens -= charged;
  }
}
