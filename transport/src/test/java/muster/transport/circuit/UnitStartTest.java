package muster.transport.circuit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnitStartTest {
  @ParameterizedTest
  @CsvSource({"1, 16", "75, 16", "150, 4", "600, 0.25"})
  void aUnitsFirstRateGoesByItsRoundTrip(long roundTripMillis, double mbit) {
    Endpoint unit = Endpoint.forUnit(new Tally(), new SplittableRandom(1), 0);

    unit.uplink.sample(new UplinkRound.Path(), 0, 0, 1000 * roundTripMillis);

    assertThat(unit.uplinkBytesPerSecond()).isEqualTo(mbit * 1e6 / 8);
  }

  @Test
  void itIsTenPacketsInARoundTripHoweverLongThatIs() {
    Endpoint unit = Endpoint.forUnit(new Tally(), new SplittableRandom(1), 0);

    unit.uplink.sample(new UplinkRound.Path(), 0, 0, 3_000_000);

    assertThat(3 * unit.uplinkBytesPerSecond()).isEqualTo(10.0 * Packet.USUAL_BYTES);
  }

  @Test
  void aLinkThatIsYetToBeAnsweredLeavesHalfOfTheThinnestUplink() {
    Endpoint unit = Endpoint.forUnit(new Tally(), new SplittableRandom(1), 0);
    AtomicInteger sentBytes = new AtomicInteger();
    UnansweredCircuit.open(unit, false, sentBytes::addAndGet)
        .send(TrafficClass.CONTROL, new byte[100], true, 0);

    for (long micros = 0; micros < 15_000_000; micros += 1_000) {
      unit.poll(micros);
    }

    assertThat(sentBytes).hasValueBetween(3 * 1_232, 15 * 9_600 / 8 / 2);
  }
}
