package muster.hub.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import muster.protocol.wire.Wire;
import muster.transport.circuit.Carrier;
import muster.transport.circuit.Circuit;
import muster.transport.circuit.Endpoint;
import muster.transport.circuit.GcmProtection;
import muster.transport.circuit.Tally;
import muster.transport.circuit.TrafficClass;
import org.junit.jupiter.api.Test;

class UnsentTest {
  private final Tally tally = new Tally();
  private final Endpoint endpoint = Endpoint.forHub(1e9, tally, new Random(1), 0);
  private final Unsent unsent = new Unsent(endpoint);
  private final List<byte[]> sent = new ArrayList<>();
  private int room = 2;

  @Test
  void aFullSocketPausesThePacerAndLosesNoPacket() {
    Carrier socket =
        packet ->
            unsent.send(packet, bytes -> sent.size() < room && sent.add(Carrier.copyOf(bytes)));
    var protection = new GcmProtection(new byte[GcmProtection.MATERIAL_BYTES], true);
    Circuit circuit =
        endpoint.open(
            new Circuit.Setup(protection, socket, null, true, Wire.MAX_FRAME_BYTES),
            new Circuit.Listener() {
              @Override
              public void received(TrafficClass trafficClass, byte[] message) {}

              @Override
              public void broken(String reason) {}
            },
            0);
    circuit.send(TrafficClass.CONTROL, new byte[8_000], false, 0);

    endpoint.poll(1_000);
    assertThat(unsent.retry()).isTrue();
    endpoint.poll(2_000);
    assertThat(tally.packetsSent()).isEqualTo(room + 1);
    assertThat(tally.packetsHeldUp()).isOne();

    room = 100;
    assertThat(unsent.retry()).isFalse();
    endpoint.poll(3_000);
    assertThat(sent).hasSizeGreaterThan(5).hasSize((int) tally.packetsSent());
  }
}
