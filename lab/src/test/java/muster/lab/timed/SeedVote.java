package muster.lab.timed;

import java.util.function.IntPredicate;

/**
 * Decides whether most runs of a scenario pass. Any change of timing draws each run anew, so no one
 * seed can decide that. A clear case takes two runs.
 */
final class SeedVote {
  private static final int PASSING_LEAD = 2;
  private static final int FAILING_LEAD = -4;
  private static final int MOST_SEEDS = 21;

  private SeedVote() {}

  static boolean mostPass(IntPredicate seedPasses) {
    int lead = 0;
    for (int seed = 1; seed <= MOST_SEEDS && lead > FAILING_LEAD && lead < PASSING_LEAD; seed++) {
      lead += seedPasses.test(seed) ? 1 : -1;
    }
    return lead > 0;
  }
}
