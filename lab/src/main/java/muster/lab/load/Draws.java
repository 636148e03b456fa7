package muster.lab.load;

import java.util.SplittableRandom;

/** Independent random streams from one seed, the same on every machine. */
enum Draws {
  ARRIVALS(1),
  RECORD(2),
  READS(3),
  DECISIONS(4);

  private final int salt;

  Draws(int salt) {
    this.salt = salt;
  }

  SplittableRandom stream(long seed, long first, long second) {
    return new SplittableRandom(mix(mix(mix(mix(seed) + salt) + first) + second));
  }

  private static long mix(long value) {
    return new SplittableRandom(value).nextLong();
  }

  /** The time to the next arrival of a Poisson stream. */
  static double gapMillis(SplittableRandom random, double perSecond) {
    return -StrictMath.log(1 - random.nextDouble()) * 1_000 / perSecond;
  }
}
