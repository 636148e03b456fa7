package muster.transport.circuit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnitStartTest {
  @ParameterizedTest
  @CsvSource({"1, 16", "75, 16", "150, 4", "600, 0.25"})
  void aUnitsFirstRateGoesByItsRoundTrip(long roundTripMillis, double mbit) {
    Endpoint unit = Endpoint.forUnit(new Tally(), new SplittableRandom(1), 0);

    unit.uplink.sample(new UplinkRate.Path(), 0, 0, 1000 * roundTripMillis);

    assertThat(unit.uplinkBytesPerSecond()).isEqualTo(mbit * 1e6 / 8);
  }
}
