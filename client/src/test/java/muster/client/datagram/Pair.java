package muster.client.datagram;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;

/** Two ends of a circuit in virtual time. Their clocks differ. */
final class Pair {
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Flying(long atMillis, byte[] packet) {}

  /** One end, and the link that leads away from it. */
  final class End {
    final Tally tally = new Tally();
    final List<byte[]> delivered = new ArrayList<>();
    final List<byte[]> sent = new ArrayList<>();
    final Circuit circuit;

    /** Takes the count of packets sent before this one. */
    LongPredicate loses = _ -> false;

    double bytesPerMilli = Double.POSITIVE_INFINITY;
    long maxQueueMillis = Long.MAX_VALUE;
    int jitterMillis;
    private final PriorityQueue<Flying> flying =
        new PriorityQueue<>(Comparator.comparingLong(Flying::atMillis));
    private final long clockMillis = random.nextLong(-1L << 40, 1L << 40);
    private double freeAtMillis;

    End(int hub, Secrets secrets) {
      circuit = new Circuit(hub, secrets, tally, this::transmit, delivered::add);
    }

    long queueMillis() {
      return Math.max(0, (long) freeAtMillis - nowMillis);
    }

    private void transmit(ByteBuffer buffer) {
      byte[] packet = new byte[buffer.remaining()];
      buffer.get(packet);
      if (queueMillis() > maxQueueMillis) {
        return;
      }
      freeAtMillis = Math.max(freeAtMillis, (double) nowMillis) + packet.length / bytesPerMilli;
      if (!loses.test(sent.size())) {
        int travelMillis = delayMillis + random.nextInt(jitterMillis + 1);
        flying.add(new Flying((long) freeAtMillis + travelMillis, packet));
      }
      sent.add(packet);
    }

    private void carryTo(End other) {
      List<byte[]> due = new ArrayList<>();
      while (!flying.isEmpty() && flying.element().atMillis() <= nowMillis) {
        due.add(flying.remove().packet());
      }
      due.sort(Comparator.comparingLong(packet -> Packet.number(ByteBuffer.wrap(packet))));
      due.forEach(packet -> other.receive(packet));
    }

    Circuit.Arrival receive(byte[] packet) {
      return circuit.receive(ByteBuffer.wrap(packet.clone()), nowMillis + clockMillis);
    }

    byte[] send(int count, boolean ordered, boolean guarded) {
      byte[] message = bytes(count);
      if (!circuit.offer(new Parcel(message, ordered, guarded), nowMillis + clockMillis)) {
        throw new IllegalStateException("the circuit broke");
      }
      return message;
    }
  }

  final SplittableRandom random;
  final End near;
  final End far;
  int delayMillis = 40;
  long nowMillis;

  Pair(long seed) {
    random = new SplittableRandom(seed);
    byte[] there = bytes(32);
    byte[] back = bytes(32);
    near = new End(0, new Secrets(there, back));
    far = new End(1, new Secrets(back, there));
  }

  byte[] bytes(int count) {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    return bytes;
  }

  byte[] send(int count, boolean ordered, boolean guarded) {
    return near.send(count, ordered, guarded);
  }

  /** Probes once, as a hub with records to send does each second. */
  void probe() {
    probe(1_000);
  }

  void probe(int waitMillis) {
    near.circuit.probe(nowMillis + near.clockMillis);
    pass(waitMillis);
  }

  void pass(int millis) {
    for (long end = nowMillis + millis; nowMillis < end; nowMillis++) {
      near.carryTo(far);
      far.carryTo(near);
      near.circuit.poll(nowMillis + near.clockMillis);
      far.circuit.poll(nowMillis + far.clockMillis);
    }
  }
}
