package muster.lab.link;

import java.util.SplittableRandom;
import muster.transport.circuit.Circuit;
import muster.transport.circuit.CircuitClock;
import muster.transport.circuit.Endpoint;
import muster.transport.circuit.GcmProtection;
import muster.transport.circuit.Tally;
import muster.transport.circuit.TrafficClass;

/** The clock of a circuit that carries nothing, for tests that have no packets. */
public record IdleCircuit(int id, CircuitClock clock) {
  public static IdleCircuit openedAt(long millis) {
    Circuit.Listener deaf =
        new Circuit.Listener() {
          @Override
          public void received(TrafficClass trafficClass, byte[] message) {}

          @Override
          public void broken(String reason) {}
        };
    GcmProtection keys = new GcmProtection(new byte[GcmProtection.MATERIAL_BYTES], true);
    Circuit circuit =
        Endpoint.forHub(1e6, new Tally(), new SplittableRandom(1), 1000 * millis)
            .open(new Circuit.Setup(keys, _ -> {}, null, true, 1), deaf, 1000 * millis);
    return new IdleCircuit(keys.circuitId(), circuit.clock());
  }

  /** What a packet that left at that time would carry. */
  public CircuitClock.Reading readingAt(long millis) {
    return new CircuitClock.Reading(id, millis - clock.ownMillis(new CircuitClock.Reading(id, 0)));
  }
}
