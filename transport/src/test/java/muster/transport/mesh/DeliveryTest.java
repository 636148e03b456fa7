package muster.transport.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import muster.transport.circuit.Carrier;
import muster.transport.circuit.Circuit;
import muster.transport.circuit.GcmProtection;
import muster.transport.circuit.Packet;
import muster.transport.circuit.Protection;
import muster.transport.circuit.TrafficClass;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a circuit promises, between two hubs. */
class DeliveryTest {
  private final Cluster cluster = new Cluster(2);
  private final Cluster.Hub sender = cluster.hub(0);
  private final Cluster.Hub receiver = cluster.hub(1);

  @ParameterizedTest
  @CsvSource({"0, 0", "0.05, 0", "0.3, 0", "0.1, 30000"})
  void everyMessageArrivesOnceInItsClass(double loss, long jitterMicros) {
    for (Cluster.Hub hub : cluster.hubs) {
      hub.loss = loss;
      hub.jitterMicros = jitterMicros;
    }
    List<ByteBuffer> control = new ArrayList<>();
    List<ByteBuffer> others = new ArrayList<>();
    cluster.run(
        5_000,
        20,
        () -> {
          control.add(
              send(
                  TrafficClass.CONTROL,
                  1 + cluster.random.nextInt(3_000),
                  cluster.random.nextBoolean()));
          others.add(
              send(
                  cluster.random.nextBoolean() ? TrafficClass.REPAIR : TrafficClass.BULK,
                  1 + cluster.random.nextInt(9_000),
                  cluster.random.nextBoolean()));
        });
    cluster.run(60_000);

    assertThat(arrived(arrival -> arrival.trafficClass() == TrafficClass.CONTROL))
        .containsExactlyInAnyOrderElementsOf(control);
    assertThat(arrived(arrival -> arrival.trafficClass() != TrafficClass.CONTROL))
        .containsExactlyInAnyOrderElementsOf(others);
    assertThat(receiver.breaks).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"CONTROL, 0", "CONTROL, 0.1", "BULK, 0.1"})
  void theLargestMessagesArriveOneAfterAnother(TrafficClass trafficClass, double loss) {
    cluster.hubs.forEach(hub -> hub.loss = loss);
    List<ByteBuffer> sent = new ArrayList<>();
    cluster.run(8_000, 1_000, () -> sent.add(send(trafficClass, Cluster.MAX_MESSAGE_BYTES, false)));
    cluster.run(60_000);

    assertThat(receiver.breaks).isEmpty();
    assertThat(arrived(_ -> true)).containsExactlyInAnyOrderElementsOf(sent);
  }

  /** Each then has holes while the next ones arrive, and the other end bounds what it holds. */
  @ParameterizedTest
  @CsvSource({"0.02, 100000", "0.1, 40000", "0.1, 300000"})
  void aBurstOfLargeMessagesOnALossyPathBreaksNoRule(double loss, long delayMicros) {
    for (Cluster.Hub hub : cluster.hubs) {
      hub.loss = loss;
      hub.delayMicros = delayMicros;
    }
    List<ByteBuffer> sent = new ArrayList<>();
    cluster.run(
        30_000,
        100,
        () -> {
          if (sender.circuits.get(1).queuedBytes(TrafficClass.BULK) < 4 << 20 && sent.size() < 60) {
            sent.add(send(TrafficClass.BULK, Cluster.MAX_MESSAGE_BYTES / 4, false));
          }
        });
    cluster.run(60_000);

    assertThat(receiver.breaks).isEmpty();
    assertThat(arrived(_ -> true)).containsExactlyInAnyOrderElementsOf(sent);
  }

  @Test
  void repeatedAndAlteredPacketsAreIgnored() {
    cluster.tamper =
        packet -> {
          byte[] altered = packet.clone();
          altered[cluster.random.nextInt(altered.length)] ^= 1;
          return List.of(
              altered,
              Arrays.copyOf(packet, cluster.random.nextInt(packet.length)),
              packet.clone(),
              packet);
        };
    List<ByteBuffer> sent = new ArrayList<>();
    cluster.run(2_000, 10, () -> sent.add(send(TrafficClass.CONTROL, 2_000, false)));
    cluster.run(1_000);

    assertThat(arrived(_ -> true)).isEqualTo(sent);
    assertThat(receiver.breaks).isEmpty();
    assertThat(receiver.tally.bytesReceivedTwice()).isZero();
  }

  @Test
  void parityMendsALossWithNoRoundTrip() {
    cluster.run(2_000);
    int[] count = {0};
    cluster.tamper =
        packet -> packet.length > 1_000 && ++count[0] == 2 ? List.of() : List.of(packet);
    long sentAtMicros = cluster.nowMicros;
    send(TrafficClass.CONTROL, 5_000, true);
    cluster.run(1_000);

    assertThat(receiver.arrivals.getFirst().atMicros() - sentAtMicros).isLessThan(50_000);
    assertThat(receiver.tally.packetsMended()).isEqualTo(1);
    assertThat(receiver.tally.bytesReceivedTwice()).isZero();
  }

  @Test
  void aPathGetsParityOnlyWhileItLosesPackets() {
    Runnable load = () -> send(TrafficClass.CONTROL, 5_000, true);
    cluster.run(20_000, 10, load);
    long resent = sender.tally.bytesResent();
    cluster.run(2_000, 10, load);
    assertThat(sender.tally.bytesResent()).isEqualTo(resent);

    sender.loss = 0.01;
    cluster.run(10_000, 10, load);
    assertThat(receiver.tally.packetsMended()).isGreaterThan(20);
  }

  @ParameterizedTest
  @CsvSource({"0, 0, 1400", "0.05, 0, 1280", "0.3, 0, 600", "0.1, 30000, 65000"})
  void aUnitsMessagesArriveOnceAndInOrderThoughThePathChanges(
      double loss, long jitterMicros, int mostBytes) {
    Cluster line = new Cluster(2, false);
    for (Cluster.Hub end : line.hubs) {
      end.loss = loss;
      end.jitterMicros = jitterMicros;
    }
    List<ByteBuffer> sent = new ArrayList<>();
    Runnable load =
        () -> {
          byte[] message = line.bytes(line.random.nextInt(1, 8_000));
          line.hub(0).send(1, TrafficClass.CONTROL, message, line.random.nextBoolean());
          sent.add(ByteBuffer.wrap(message));
        };

    line.run(2_500, 20, load);
    line.hub(0).mostDatagramBytes = mostBytes;
    line.run(2_500, 20, load);
    line.run(60_000);

    assertThat(line.hub(1).arrivals).extracting(Cluster.Arrival::message).isEqualTo(sent);
  }

  @Test
  void aResendThatIsLostTooCostsNoFurtherRoundTrip() {
    cluster.run(2_000);
    int[] count = {0};
    cluster.tamper =
        packet ->
            packet.length > 1_000 && List.of(1, 3).contains(++count[0])
                ? List.of()
                : List.of(packet);
    long sentAtMicros = cluster.nowMicros;
    send(TrafficClass.REPAIR, 2_600, false);
    cluster.run(1_000);

    assertThat(receiver.arrivals.getFirst().atMicros() - sentAtMicros)
        .isBetween(120_000L, 135_000L);
  }

  @ParameterizedTest
  @CsvSource({"1400, 1392, false", "1280, 1232, false", "600, 1452, true", "65000, 32768, false"})
  void itFindsThePacketSizeOfAPathThatChanges(int mostBytes, int packetBytes, boolean tunnelled) {
    List<ByteBuffer> sent = new ArrayList<>();
    Runnable load = () -> sent.add(send(TrafficClass.CONTROL, 8_000, false));
    cluster.run(2_000, 20, load);
    assertThat(sender.circuits.get(1).packetBytes()).isEqualTo(Packet.USUAL_BYTES);
    assertThat(sender.circuits.get(1).isTunnelled()).isFalse();

    sender.mostDatagramBytes = mostBytes;
    cluster.run(6_000, 20, load);
    cluster.run(300);

    assertThat(arrived(_ -> true)).containsExactlyInAnyOrderElementsOf(sent);
    assertThat(sender.circuits.get(1).packetBytes()).isEqualTo(packetBytes);
    assertThat(sender.circuits.get(1).isTunnelled()).isEqualTo(tunnelled);
  }

  @ParameterizedTest
  @CsvSource({"65000, 1472, 3000", "9000, 1280, 1300", "1472, 1280, 1260", "1472, 600, 700"})
  void aMessageThatFillsNoPacketStillCrossesAPathThatHasShrunk(
      int mostBytesBefore, int mostBytesAfter, int messageBytes) {
    Runnable chatter = () -> send(TrafficClass.CONTROL, 20, false);
    sender.mostDatagramBytes = mostBytesBefore;
    cluster.run(5_000, 100, chatter);

    sender.mostDatagramBytes = mostBytesAfter;
    ByteBuffer message = send(TrafficClass.CONTROL, messageBytes, false);
    cluster.run(3_000, 100, chatter);

    assertThat(arrived(_ -> true)).contains(message);
  }

  @Test
  void itGoesBackToDatagramsWhenTheyGetThroughAgain() {
    sender.mostDatagramBytes = 0;
    cluster.run(10_000, 50, () -> send(TrafficClass.CONTROL, 3_000, false));
    assertThat(sender.circuits.get(1).isTunnelled()).isTrue();

    sender.mostDatagramBytes = 1_472;
    cluster.run(20_000, 50, () -> send(TrafficClass.CONTROL, 3_000, false));
    assertThat(sender.circuits.get(1).isTunnelled()).isFalse();
  }

  @Test
  void itFollowsAPeerToANewAddress() {
    cluster.run(1_000);
    receiver.address++;
    cluster.run(
        2_000,
        50,
        () -> {
          receiver.send(0, TrafficClass.CONTROL, cluster.bytes(100), false);
          send(TrafficClass.CONTROL, 100, false);
        });

    assertThat(receiver.arrivals).hasSizeGreaterThan(37);
    assertThat(sender.circuits.get(1).isTunnelled()).isFalse();
  }

  @Test
  void anAddressThatDoesNotAnswerGetsOnlyProbes() {
    cluster.run(1_000);
    long[] strayBytes = {0};
    Carrier stranger = packet -> strayBytes[0] += packet.limit();
    List<byte[]> seen = new ArrayList<>();
    cluster.tamper =
        packet -> {
          seen.add(packet.clone());
          return List.of(packet);
        };
    cluster.run(
        5_000,
        10,
        () -> {
          // An observer races a copy of each packet, from another address.
          seen.forEach(packet ->
              sender.mesh.endpoint().receive(ByteBuffer.wrap(packet), stranger, sender.now()));
          seen.clear();
          send(TrafficClass.BULK, 20_000, false);
        });

    assertThat(receiver.arrivals).hasSizeGreaterThan(400);
    assertThat(strayBytes[0]).isBetween(1L, 40L * Packet.USUAL_BYTES);
  }

  /** An alarm would keep the circuit's queues in memory, for as long as its peer chose. */
  @Test
  void aClosedCircuitLeavesNoAlarm() {
    cluster.run(60_000, 500, () -> send(TrafficClass.CONTROL, 100, false));

    sender.circuits.get(1).close();

    assertThat(sender.mesh.poll(sender.now())).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void anOversizedMessageBreaksTheCircuitAtItsFirstPiece() {
    send(TrafficClass.CONTROL, Cluster.MAX_MESSAGE_BYTES + 1, false);
    cluster.run(50);

    assertThat(receiver.breaks).singleElement().asString().contains("oversized");
  }

  @Test
  void whateverAPeerWithTheKeysSendsAtWorstBreaksItsOwnCircuit() {
    int broken = 0;
    for (int seed = 0; seed < 2_000; seed++) {
      byte[] material = cluster.bytes(GcmProtection.MATERIAL_BYTES);
      Protection liars = new GcmProtection(material, true);
      Carrier nowhere = _ -> {};
      Circuit.Listener deaf =
          new Circuit.Listener() {
            @Override
            public void received(TrafficClass trafficClass, byte[] message) {}

            @Override
            public void broken(String reason) {}
          };
      Circuit circuit =
          receiver.mesh.open(
              7,
              new Circuit.Setup(new GcmProtection(material, false), nowhere, null, true, 4_096),
              deaf,
              receiver.now());
      for (int number = 1; number < 30 && !circuit.isClosed(); number++) {
        ByteBuffer packet = ByteBuffer.allocate(200).putInt(liars.circuitId()).putInt(number);
        int mask = cluster.random.nextInt(256);
        packet.put((byte) (mask & cluster.random.nextInt(256)));
        for (int left = 3 + cluster.random.nextInt(60); left > 0; left--) {
          packet.put(
              (byte)
                  (cluster.random.nextInt(3) == 0
                      ? cluster.random.nextInt(256)
                      : cluster.random.nextInt(3)));
        }
        liars.seal(packet.flip(), number);
        receiver.mesh.endpoint().receive(packet, nowhere, receiver.now());
        cluster.run(1);
      }
      broken += circuit.isClosed() ? 1 : 0;
    }
    ByteBuffer after = send(TrafficClass.CONTROL, 100, false);
    cluster.run(1_000);

    assertThat(broken).isPositive();
    assertThat(arrived(arrival -> arrival.trafficClass() == TrafficClass.CONTROL))
        .containsExactly(after);
  }

  private ByteBuffer send(TrafficClass trafficClass, int bytes, boolean guarded) {
    byte[] message = cluster.bytes(bytes);
    sender.send(1, trafficClass, message, guarded);
    return ByteBuffer.wrap(message);
  }

  private List<ByteBuffer> arrived(Predicate<Cluster.Arrival> wanted) {
    return receiver.arrivals.stream().filter(wanted).map(Cluster.Arrival::message).toList();
  }
}
