package muster.protocol.sample;

import muster.protocol.wire.SampleMessage.Ask;

/**
 * When sampling may stop. A stripe is lost if at most {@code needed - 1} of the asked hubs hold
 * half of their column. Each of the others passes a sample with a chance below one half, so the
 * number of those that pass is at most binomial. See spec/sampling.md.
 *
 * @param target the chance of a false {@code available} that all the stages together may have
 */
public record StoppingRule(double target) {
  public static final StoppingRule DEFAULT = new StoppingRule(0x1p-20);

  /** By then a hub has been asked for {@link #MAX_SAMPLES}. */
  public static final int STAGES = 7;

  /** Enough for 256 hubs at 2^-49. */
  private static final int MAX_SAMPLES = 64;

  /**
   * How many cells a hub has been asked for by the end of a stage. The first takes the fewest that
   * suffice if every hub passes, and each later one doubles them.
   */
  public int samplesBy(int asked, int needed, int stage) {
    int first = 1;
    while (first < Ask.MAX_CELLS && 2 * chance(asked, asked, needed, first) > target) {
      first++;
    }
    return stage == 0 ? 0 : Math.min(MAX_SAMPLES, first << (stage - 1));
  }

  /** Stage {@code s} may spend {@code 2^-s} of the target, so looking often does not add to it. */
  public boolean isMet(int asked, int passed, int needed, int stage) {
    double chance = chance(asked, passed, needed, samplesBy(asked, needed, stage));
    return Math.scalb(chance, stage) <= target;
  }

  /** The most that the chance can be that so many hubs pass so many samples of a lost stripe. */
  public static double chance(int asked, int passed, int needed, int samples) {
    int lacking = asked - (needed - 1);
    double each = Math.scalb(1.0, -samples);
    double tail = 0;
    double exactly = Math.pow(1 - each, lacking);
    for (int lucky = 0; lucky <= lacking; lucky++) {
      tail += lucky >= passed - (needed - 1) ? exactly : 0;
      exactly *= (lacking - lucky) / (lucky + 1.0) * each / (1 - each);
    }
    return passed < needed ? 1 : tail;
  }
}
