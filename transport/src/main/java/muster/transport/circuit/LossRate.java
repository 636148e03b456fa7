package muster.transport.circuit;

/** The share of its packets that a path has lately lost, whether or not parity mended them. */
final class LossRate {
  /** A new path is taken to lose one in a hundred, until it has shown otherwise. */
  private static final double FIRST_PACKETS = 100;

  private static final double MEMORY_PACKETS = 2_000;

  private double packets = FIRST_PACKETS;
  private double lost = 1;

  void sent() {
    if (++packets >= MEMORY_PACKETS) {
      packets /= 2;
      lost /= 2;
    }
  }

  /** The count is below zero for packets that have turned up after all. */
  void lost(int count) {
    lost = Math.clamp(lost + count, 0, packets);
  }

  double share() {
    return lost / packets;
  }
}
