package muster.hub.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import muster.api.Words;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AttesterTest {
  @ParameterizedTest
  @CsvSource({"1000, false, 1000", "1001, false, 100", "10000, true, 10000"})
  void onlyAnAnswerWithoutItsProofCutsALongListShort(int lacking, boolean withProof, int listed) {
    assertThat(Attester.listed(logs(lacking), withProof)).isEqualTo(logs(listed));
  }

  @Test
  void theWordsStillCountThemAll() {
    assertThat(Words.some(logs(10_000), log -> "u" + log))
        .startsWith("u0, u1, ")
        .endsWith(", u9 and 9990 more");
  }

  private static List<Integer> logs(int count) {
    return IntStream.range(0, count).boxed().toList();
  }
}
