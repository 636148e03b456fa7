package muster.transport.circuit;

import org.jspecify.annotations.Nullable;

/**
 * Finds the size of a link that has no room for a queue, and shows that it is full by loss alone.
 * Damaged links lose packets when they are not full, so only a loss above the usual counts, and
 * only once it lasts. One that sending less does not cure is the new usual.
 */
final class UplinkLoss {
  /**
   * What a damaged link may lose for good. The usual is never taken for less, since parity and
   * queues hide a share of the loss that comes and goes.
   */
  private static final double LEAST_USUAL = 0.1;

  /** A loss is high if it passes the usual by this much, and by more than chance explains. */
  private static final double MARGIN = 0.03;

  private static final double DEVIATIONS = 2;
  private static final long SPELL_MICROS = 300_000;
  private static final int MIN_PACKETS_IN_A_SPELL = 10;

  /** Longer than the moments for which a satellite link loses half. */
  private static final int LASTING_SPELLS = 4;

  private static final int PACKETS_TO_LOWER_THE_USUAL = 1_000;

  /** A path with such a queue loses packets there, and that may be far from this link. */
  private static final int EXPLAINING_QUEUE_MILLIS = 60;

  /**
   * Growth is held for so long after a loss. It cannot wait for a whole spell, which takes half a
   * minute at a rate that was cut too far.
   */
  private static final long HOLD_MICROS = 1_000_000;

  /** What a lasting loss means. */
  sealed interface Finding {
    /** The link carries no more than this. */
    record Full(double bytesPerSecond) implements Finding {}

    /** The last {@link Full} was wrong, since the loss has stayed. */
    record Random() implements Finding {}
  }

  private static final class Count {
    final long sinceMicros;
    long packets;
    long lostPackets;
    long arrivedBytes;

    Count(long sinceMicros) {
      this.sinceMicros = sinceMicros;
    }

    void add(Count other) {
      packets += other.packets;
      lostPackets += other.lostPackets;
      arrivedBytes += other.arrivedBytes;
    }

    double loss() {
      return (double) lostPackets / packets;
    }
  }

  private double usual = LEAST_USUAL;
  private Count spell;

  /** The latest spells, whose losses are all high or all not. */
  private Count run;

  private int highSpells;
  private long lostAtMicros;

  /** The loss that the last cut was to cure; 0 once it has. */
  private double lossBeforeCut;

  UplinkLoss(long nowMicros) {
    this.spell = new Count(nowMicros);
    this.run = new Count(nowMicros);
  }

  void arrived(int bytes) {
    spell.packets++;
    spell.arrivedBytes += bytes;
  }

  void lost(int pathQueueMillis, long nowMicros) {
    spell.packets++;
    if (pathQueueMillis < EXPLAINING_QUEUE_MILLIS) {
      spell.lostPackets++;
      lostAtMicros = nowMicros;
    }
  }

  /** The share of packets that the link loses when it is not full. */
  double usual() {
    return usual;
  }

  /** Whether the link may be full, so that the rate is not to grow. */
  boolean isHigh(long nowMicros) {
    return (highSpells > 0 || lossBeforeCut > 0) && nowMicros - lostAtMicros < HOLD_MICROS;
  }

  @Nullable Finding review(long nowMicros) {
    if (nowMicros - spell.sinceMicros < SPELL_MICROS || spell.packets < MIN_PACKETS_IN_A_SPELL) {
      return null;
    }
    double bearable = usual + MARGIN;
    boolean high = spell.loss() > bearable + DEVIATIONS * Math.sqrt(bearable / spell.packets);
    run = high == (highSpells > 0) ? run : new Count(spell.sinceMicros);
    run.add(spell);
    spell = new Count(nowMicros);
    highSpells = high ? highSpells + 1 : 0;
    lossBeforeCut = high ? lossBeforeCut : 0;
    if (!high && run.packets >= PACKETS_TO_LOWER_THE_USUAL) {
      usual = Math.clamp(run.loss(), LEAST_USUAL, usual);
      run = new Count(nowMicros);
    }
    return highSpells == LASTING_SPELLS ? conclude(nowMicros) : null;
  }

  private Finding conclude(long nowMicros) {
    Count lasting = run;
    run = new Count(nowMicros);
    highSpells = 0;
    if (lossBeforeCut > 0 && 2 * (lasting.loss() - usual) > lossBeforeCut - usual) {
      usual = lasting.loss();
      lossBeforeCut = 0;
      return new Finding.Random();
    }
    lossBeforeCut = lasting.loss();
    return new Finding.Full(
        lasting.arrivedBytes * 1e6 / (nowMicros - lasting.sinceMicros) / (1 - usual));
  }
}
