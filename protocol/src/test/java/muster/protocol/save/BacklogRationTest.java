package muster.protocol.save;

import static org.assertj.core.api.Assertions.assertThat;

import muster.protocol.save.BacklogRation.Shortage;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BacklogRationTest {
  private static final int STORED_BYTES_PER_MILLI = 20_000;
  private static final int BATCH_BYTES = 4_000;

  @ParameterizedTest
  @EnumSource(names = {"DOWNLINK", "CORES"})
  void theUnitsOfOneHubInSixtyHaveAboutAQuarterOfWhatItTakesIn(Shortage shortage) {
    BacklogRation ration = new BacklogRation(0);
    double takenBytes = 0;
    for (long millis = 0; millis < 20_000; millis += 10) {
      ration.review(shortage, true, STORED_BYTES_PER_MILLI * millis, 1 / 60.0, millis);
      while (ration.hasRoom(millis)) {
        ration.took(BATCH_BYTES, millis);
        takenBytes += millis >= 10_000 ? BATCH_BYTES : 0;
      }
    }

    assertThat(takenBytes / (10_000.0 * STORED_BYTES_PER_MILLI)).isBetween(0.2, 0.3);
  }
}
