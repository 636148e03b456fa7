package muster.transport.circuit;

/**
 * Whether most packets that come from hubs have been following a lost one, for longer than a
 * damaged link does that. One long gap counts once, so an outage is no overflow.
 */
final class DownlinkOverflow {

  private static final long SPELL_MICROS = 1_000_000;
  private static final int LASTING_SPELLS = 2;
  private static final int MIN_PACKETS = 8;

  private long sinceMicros;
  private int packets;
  private int gaps;
  private int spells;

  DownlinkOverflow(long nowMicros) {
    this.sinceMicros = nowMicros;
  }

  boolean isLasting(long nowMicros) {
    return spells >= LASTING_SPELLS && nowMicros - sinceMicros < 2 * SPELL_MICROS;
  }

  void received(boolean afterGap, long nowMicros) {
    packets++;
    gaps += afterGap ? 1 : 0;
    if (nowMicros - sinceMicros >= SPELL_MICROS && packets >= MIN_PACKETS) {
      spells = 2 * gaps > packets ? spells + 1 : 0;
      sinceMicros = nowMicros;
      packets = 0;
      gaps = 0;
    }
  }
}
