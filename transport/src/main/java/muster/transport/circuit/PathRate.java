package muster.transport.circuit;

/** The rate of a path that overflows: 0.85 of what a round with loss delivered. */
final class PathRate {
  private static final double FREE = 4e3;
  private static final double MIN = 500e-6;
  private double bytesPerMicro = FREE;
  private double growth;
  private long freeAtMicros = Long.MIN_VALUE / 2;
  private long cutAtMicros = Long.MIN_VALUE / 2;
  private long sinceMicros;
  private int packets, lostPackets;
  private long arrivedBytes, settledBytes;
  private boolean held;
  private int leastQueue = Integer.MAX_VALUE;

  PathRate(long now) { sinceMicros = now; }

  boolean isCrowded(long now) { return now - cutAtMicros < 3_000_000; }
  long freeAtMicros() { return freeAtMicros; }
  long controlAtMicros() { return freeAtMicros - (long) (1 * Packet.USUAL_BYTES / bytesPerMicro); }

  void sent(int bytes, long now) {
    if (bytesPerMicro < FREE) {
    freeAtMicros = Math.max(freeAtMicros, now - 10_000) + (long) (bytes / bytesPerMicro);
    }
  }

  void settled(boolean arrived, int bytes, long sentAt, long now) {
    if (sentAt < cutAtMicros) { sinceMicros = now; return; }
    packets++;
    settledBytes += bytes;
    if (arrived) arrivedBytes += bytes; else lostPackets++;
  }

  void review(long roundMicros, int queueMillis, boolean heavy, boolean uplinkFull, long now) {
    leastQueue = Math.min(leastQueue, queueMillis);
    long elapsed = now - sinceMicros;
    if (elapsed < roundMicros || packets == 0) return;
    double usual = (queueMillis > 100 ? 0.1 : heavy ? 0.2 : 1) * packets;
    boolean over = lostPackets > usual + 1.5 * Math.sqrt(usual);
    if (!over && lostPackets > 0 && packets < 6 && elapsed < 4 * roundMicros) return;
    if (uplinkFull) {
      bytesPerMicro = FREE;
      freeAtMicros = Math.min(freeAtMicros, now);
    } else if (over) {
      double delivered = Math.max(arrivedBytes, settledBytes / 3.0) / elapsed;
      bytesPerMicro = Math.max(MIN, 0.85 * Math.min(bytesPerMicro, delivered));
      growth = 0.05;
      cutAtMicros = now;
    } else if (bytesPerMicro < FREE) {
      boolean used = settledBytes > 0.6 * bytesPerMicro * elapsed;
      if (leastQueue < 25 || (used && leastQueue < 100)) {
        bytesPerMicro = bytesPerMicro * (1 + growth) + 100.0 / roundMicros;
        growth = Math.min(1, growth * (leastQueue < 25 ? 2 : 1));
      } else if (used) {
        bytesPerMicro = bytesPerMicro * 1.02 + 50.0 / roundMicros;
        growth = 0.05;
      }
    }
    sinceMicros = now; packets = 0; lostPackets = 0; arrivedBytes = 0; settledBytes = 0; leastQueue = Integer.MAX_VALUE;
  }
}
