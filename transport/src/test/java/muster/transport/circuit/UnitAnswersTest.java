package muster.transport.circuit;

import static muster.transport.circuit.TrafficClass.CONTROL;
import static muster.transport.circuit.TrafficClass.LIVE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class UnitAnswersTest {
  @Test
  void anAnswerDoesNotWaitForATrickleToOtherHubs() {
    Endpoint hub = Endpoint.forHub(1_000, new Tally(), new SplittableRandom(1), 0);
    Circuit peer = UnansweredCircuit.open(hub, true, _ -> {});
    Circuit unit = UnansweredCircuit.open(hub, false, _ -> {});
    peer.send(CONTROL, new byte[20_000], false, 0);
    unit.send(CONTROL, new byte[50], false, 0);

    for (long micros = 0; micros < 900_000; ) {
      micros = hub.poll(micros);
    }

    assertThat(unit.queuedBytes(CONTROL)).isZero();
    assertThat(peer.queuedBytes(CONTROL)).isGreaterThan(17_000);
  }

  @Test
  void aCrowdOfUnitsLeavesAShareOfThePaceForRecords() {
    Endpoint hub = Endpoint.forHub(50_000, new Tally(), new SplittableRandom(1), 0);
    for (int unit = 0; unit < 1_000; unit++) {
      UnansweredCircuit.open(hub, false, _ -> {}).send(CONTROL, new byte[5_000], false, 0);
    }
    Circuit peer = UnansweredCircuit.open(hub, true, _ -> {});
    peer.send(LIVE, new byte[40_000], false, 0);

    for (long micros = 0; micros < 4_000_000; ) {
      micros = hub.poll(micros);
    }

    assertThat(peer.queuedBytes(LIVE)).isZero();
  }
}
