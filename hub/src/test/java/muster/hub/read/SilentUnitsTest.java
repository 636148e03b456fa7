package muster.hub.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import muster.proof.log.UnitId;
import muster.protocol.prove.Reasons.Silence;
import org.junit.jupiter.api.Test;

class SilentUnitsTest {
  @Test
  void aThousandAreAllNamed() {
    assertThat(new SilentUnits().named(evenUnits(1_000), LongStream.of(8L << 32)))
        .hasSize(1_000)
        .isSorted();
  }

  @Test
  void ofACrowdThoseWhoWroteTheAnswerComeFirst() {
    assertThat(
            new SilentUnits()
                .named(
                    evenUnits(15_000),
                    LongStream.of(20_000, 7, 2, 20_000).map(ordinal -> ordinal << 32))
                .map(UnitId::ordinal))
        .hasSize(100)
        .startsWith(20_000L, 2L, 4L, 6L);
  }

  private static List<Silence> evenUnits(int count) {
    return LongStream.rangeClosed(1, count)
        .mapToObj(i -> new Silence((2 * i) << 32, null))
        .toList();
  }
}
