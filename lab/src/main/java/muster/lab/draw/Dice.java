package muster.lab.draw;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** The random choices of one draw. */
final class Dice {
  private final SplittableRandom random;

  Dice(long seed) {
    random = new SplittableRandom(seed);
  }

  /** To three places, so that a file shows the very number that the arithmetic used. */
  static double rounded(double value) {
    return Math.round(value * 1e3) / 1e3;
  }

  double between(double least, double most) {
    return rounded(least + random.nextDouble() * (most - least));
  }

  /** Each doubling is as likely as any other. */
  double logBetween(double least, double most) {
    return rounded(least * StrictMath.pow(most / least, random.nextDouble()));
  }

  <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  int whole(int least, int most) {
    return random.nextInt(least, most + 1);
  }

  boolean oneIn(int times) {
    return random.nextInt(times) == 0;
  }

  /** That many of them, or all if there are fewer. */
  List<Integer> some(int count, List<Integer> all) {
    List<Integer> shuffled = new ArrayList<>(all);
    Collections.shuffle(shuffled, random);
    return shuffled.stream().limit(count).sorted().toList();
  }

  /** An index, the more likely the greater its weight. */
  int weighted(double[] weights) {
    double point = random.nextDouble() * Arrays.stream(weights).sum();
    int index = 0;
    while (index < weights.length - 1 && point >= weights[index]) {
      point -= weights[index++];
    }
    return index;
  }
}
