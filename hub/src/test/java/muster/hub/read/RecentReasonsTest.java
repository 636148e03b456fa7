package muster.hub.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import muster.protocol.Moment;
import muster.protocol.prove.Reasons;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecentReasonsTest {
  @ParameterizedTest
  @CsvSource({
    "15000, 0, 30000, 999, 1",
    "15000, 0, 30000, 1000, 2",
    "100000, 0, 30000, 1000, 2",
    "15000, 1, 30000, 0, 2",
    "15000, 0, 5000, 0, 2",
    "10, 0, 30000, 0, 2"
  })
  void aCrowdsReasonsAreSharedForASecondUnlessAFaultOrTheMaximumAgeDiffers(
      int logs, long era, long maxAgeMillis, long laterMillis, int expected) {
    RecentReasons recent = new RecentReasons();
    var _ = recent.get(0, 30_000, logs, new Moment(0, 0), () -> needing(1));
    Moment later = new Moment(laterMillis * 1_000_000, laterMillis);

    assertThat(recent.get(era, maxAgeMillis, logs, later, () -> needing(2)))
        .isEqualTo(needing(expected));
  }

  private static Reasons needing(int hubs) {
    return new Reasons(List.of(), List.of(), hubs, List.of(), List.of(), List.of(), List.of());
  }
}
