package muster.lab.timed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SeedVoteTest {
  private static final int VOTES = 20_000;

  /** The median of nine seeds fails 2, 10, 73 and 90% of the last four rows. */
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          # lead, share of runs within the bound, least and most share of votes that fail
          2, 0.9, 0, 0.001
          2, 0.1, 0.98, 1
          4, 0.8, 0, 0.0002
          4, 0.7, 0, 0.002
          4, 0.4, 0.78, 1
          4, 0.3, 0.96, 1
          """)
  void aVoteSeldomErrs(int lead, double within, double least, double most) {
    Random random = new Random(1);
    SeedVote vote = new SeedVote(lead);

    long failed =
        IntStream.range(0, VOTES)
            .filter(_ ->
                !vote.missed(_ -> random.nextDouble(), Map.of("it", run -> run < within)).isEmpty())
            .count();

    assertThat((double) failed / VOTES).isBetween(least, most);
  }
}
