package muster.transport.circuit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The queue that all of a node's paths share in one direction, which is that of its own link. Each
 * path gives its least queue in a round, which leaves out jitter and passing bursts. The lower
 * quartile of those leaves out slow peers, and a few that lie.
 */
final class SharedQueue {
  /** A queue that lasts less than this is a burst. */
  private static final long ROUND_MICROS = 60_000;

  /** A delay this short may be jitter, or the clocks' rounding. */
  static final int NOISE_MILLIS = 5;

  /**
   * The least of fewer samples than this may be jitter alone. One can show that there is no queue.
   */
  private static final int MIN_SAMPLES = 5;

  /** One path's part. */
  static final class Slot {
    private long round = -1;
    private int leastMillis;
  }

  private final List<Slot> slots = new ArrayList<>();
  private long round;
  private long samples;
  private long sinceMicros;

  void sample(Slot slot, int queueMillis, long nowMicros) {
    sinceMicros = samples++ == 0 ? nowMicros : sinceMicros;
    if (slot.round != round) {
      slot.round = round;
      slot.leastMillis = queueMillis;
      slots.add(slot);
    }
    slot.leastMillis = Math.min(slot.leastMillis, queueMillis);
  }

  boolean isEmpty() {
    return samples == 0;
  }

  /** When the round's first sample came. */
  long sinceMicros() {
    return sinceMicros;
  }

  /** Whether the round has lasted long enough, and has samples from at least so many paths. */
  boolean isTelling(int paths, long nowMicros) {
    return slots.size() >= paths
        && nowMicros - sinceMicros >= ROUND_MICROS
        && (samples >= MIN_SAMPLES || millis() <= NOISE_MILLIS);
  }

  /** Gives the queue, and begins another round. */
  int endRound() {
    int millis = millis();
    slots.clear();
    samples = 0;
    round++;
    return millis;
  }

  private int millis() {
    int[] least = new int[slots.size()];
    Arrays.setAll(least, index -> slots.get(index).leastMillis);
    Arrays.sort(least);
    return least[least.length / 4];
  }
}
