package muster.transport.circuit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A unit's first burst overflows a link of 64 kbit/s, and some of it is then lost again. */
class ResendOrderTest implements Circuit.Listener {
  private static final int PART_BYTES = 4 << 10;
  private static final int MICROS_FOR_EACH_BYTE = 125;
  private static final long BURST_MICROS = 400_000;
  private static final long QUEUE_MICROS = 300_000;
  private static final long ONE_WAY_MICROS = 1_000;

  private record Arrival(long atMicros, ByteBuffer packet) {}

  private final Queue<Arrival> toHub = new ArrayDeque<>();
  private final Queue<Arrival> toUnit = new ArrayDeque<>();
  private final Carrier up = this::sendUp;
  private final Carrier down = this::sendDown;
  private long nowMicros;
  private long freeAtMicros = -BURST_MICROS;
  private long wholeBytes;

  @Test
  void mostOfWhatHasArrivedIsOfUseWhenTheLinkBreaks() {
    SplittableRandom random = new SplittableRandom(1);
    byte[] material = new byte[GcmProtection.MATERIAL_BYTES];
    random.nextBytes(material);
    Endpoint unit = Endpoint.forUnit(new Tally(), random, 0);
    Endpoint hub = Endpoint.forUnit(new Tally(), random, 0);
    Circuit sending = open(unit, new GcmProtection(material, true), up);
    open(hub, new GcmProtection(material, false), down);
    sending.send(TrafficClass.CONTROL, new byte[100], true, nowMicros);
    runUntil(1_000_000, unit, hub);

    for (int part = 0; part < 250_000 / PART_BYTES; part++) {
      sending.send(TrafficClass.CONTROL, new byte[PART_BYTES], true, nowMicros);
    }
    runUntil(21_000_000, unit, hub);

    long carriedBytes = 20_000_000 / MICROS_FOR_EACH_BYTE;
    assertThat(wholeBytes).isGreaterThan(carriedBytes / 2);
  }

  private Circuit open(Endpoint endpoint, Protection protection, Carrier carrier) {
    return endpoint.open(new Circuit.Setup(protection, carrier, carrier, false, 1 << 20), this, 0);
  }

  private void runUntil(long endMicros, Endpoint unit, Endpoint hub) {
    for (; nowMicros < endMicros; nowMicros += 1_000) {
      deliver(toHub, hub, down);
      deliver(toUnit, unit, up);
    }
  }

  private void deliver(Queue<Arrival> arrivals, Endpoint to, Carrier by) {
    while (!arrivals.isEmpty() && arrivals.element().atMicros <= nowMicros) {
      to.receive(arrivals.remove().packet, by, nowMicros);
    }
    to.poll(nowMicros);
  }

  /** A token bucket, which drops what its queue has no room for. */
  private void sendUp(ByteBuffer packet) {
    long leavesAtMicros =
        Math.max(freeAtMicros, nowMicros - BURST_MICROS)
            + (long) MICROS_FOR_EACH_BYTE * packet.limit();
    if (packet.limit() <= 1_472 && leavesAtMicros <= nowMicros + QUEUE_MICROS) {
      freeAtMicros = leavesAtMicros;
      toHub.add(arrival(Math.max(nowMicros, leavesAtMicros), packet));
    }
  }

  private void sendDown(ByteBuffer packet) {
    toUnit.add(arrival(nowMicros, packet));
  }

  private static Arrival arrival(long leavesAtMicros, ByteBuffer packet) {
    return new Arrival(leavesAtMicros + ONE_WAY_MICROS, ByteBuffer.wrap(Carrier.copyOf(packet)));
  }

  @Override
  public void received(TrafficClass trafficClass, byte[] message) {
    wholeBytes += message.length;
  }

  @Override
  public void broken(String reason) {
    throw new AssertionError(reason);
  }
}
