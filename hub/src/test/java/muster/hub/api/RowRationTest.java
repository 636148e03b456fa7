package muster.hub.api;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class RowRationTest {
  @Test
  void aHugeRowKeepsOutOtherLargeRowsButNoOrdinaryOne() throws Exception {
    RowRation ration = new RowRation(Duration.ZERO);
    try (var second = ration.share()) {
      try (var first = ration.share()) {
        first.growTo(1 << 20);
        first.growTo(4 << 20);

        second.growTo(1_000);
        assertThatThrownBy(() -> second.growTo(100_000)).hasMessageContaining("large rows");
      }
      assertThatCode(() -> second.growTo(4 << 20)).doesNotThrowAnyException();
    }
  }
}
