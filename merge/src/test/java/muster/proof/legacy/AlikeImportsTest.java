package muster.proof.legacy;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import muster.proof.TestCluster;
import muster.proof.crypto.Hash;
import muster.proof.legacy.AlikeImports.Sampled;
import muster.proof.merge.BatchName;
import muster.proof.merge.SheetSample;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class AlikeImportsTest {
  private static final List<List<Integer>> BRANCHES =
      List.of(List.of(0, 1), List.of(0), List.of(1));

  @Test
  void itFindsWhatComparingEveryPairFinds() {
    int found = 0;
    for (int seed = 0; seed < 1000; seed++) {
      Random random = new Random(seed);
      int fingerprints = 3 + random.nextInt(40);
      List<Sampled> sheets =
          IntStream.range(0, 12)
              .mapToObj(position -> sheet(position, fingerprints, random))
              .toList();
      List<Sampled> expected =
          sheets.stream().filter(one -> sheets.stream().anyMatch(it -> clash(one, it))).toList();
      assertThat(AlikeImports.among(sheets)).as("seed " + seed).isEqualTo(expected);
      found += expected.size();
    }
    assertThat(found).isBetween(3000, 9000);
  }

  /** These make 666 million pairs, and each pair shares fingerprints. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aYearOfDailySheetsFromManyDepotsIsCompared() {
    assertThat(doubtsOfDailySheets(7)).isEmpty();
    assertThat(doubtsOfDailySheets(15)).hasSize(36_500);
  }

  private static Set<BatchStart> doubtsOfDailySheets(int fixedRows) {
    List<BatchStart> starts =
        IntStream.range(0, 36_500)
            .mapToObj(sheet ->
                start(
                    sheet % 100,
                    sheet,
                    new SheetSample(
                        IntStream.range(0, 16)
                            .mapToObj(row -> row < fixedRows ? row : 16 * sheet + row)
                            .collect(toSet()),
                        false)))
            .toList();
    return DoubleCounts.among(
        starts,
        List.of(),
        _ -> false,
        _ -> false,
        _ -> List.of(0),
        start -> new BatchEnd(start.position(), 0),
        _ -> {
          throw new AssertionError("there is no correction");
        },
        new Succession(TestCluster.small().roster, _ -> null));
  }

  private static boolean clash(Sampled one, Sampled other) {
    Set<Integer> own = one.sample().fingerprints();
    long shared = own.stream().filter(other.sample().fingerprints()::contains).count();
    double share = (double) shared / Math.max(own.size(), other.sample().fingerprints().size());
    boolean alike = (one.sample().plain() && other.sample().plain()) ? share > 0.5 : share >= 0.5;
    return alike
        && (one.writer().unit() != other.writer().unit()
            || one.writer().branches().stream().noneMatch(other.writer().branches()::contains));
  }

  private static Sampled sheet(int position, int fingerprints, Random random) {
    SheetSample sample =
        new SheetSample(
            random.ints(random.nextInt(17), 0, fingerprints).boxed().collect(toSet()),
            random.nextBoolean());
    BatchWriter writer =
        new BatchWriter(random.nextInt(2), BRANCHES.get(random.nextInt(3)), false, false);
    return new Sampled(start(writer.unit(), position, sample), writer, sample);
  }

  private static BatchStart start(long unit, int position, SheetSample sample) {
    BatchName name = new BatchName(BatchName.Role.IMPORT, "%016x".formatted(position));
    return new BatchStart(unit, position, name, "1", Hash.ZERO, List.of(), null, sample, 0);
  }
}
