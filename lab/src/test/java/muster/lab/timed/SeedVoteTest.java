package muster.lab.timed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SeedVoteTest {
  private static final int VOTES = 20_000;

  @ParameterizedTest(name = "where {0} of the runs pass, from {1} to {2} of the votes fail")
  @CsvSource({"0.9, 0, 0.001", "0.8, 0, 0.006", "0.2, 0.92, 1", "0.1, 0.98, 1"})
  void aVoteSeldomErrs(double passing, double least, double most) {
    Random random = new Random(1);

    long failed =
        IntStream.range(0, VOTES)
            .filter(_ -> !SeedVote.mostPass(_ -> random.nextDouble() < passing))
            .count();

    assertThat((double) failed / VOTES).isBetween(least, most);
  }
}
