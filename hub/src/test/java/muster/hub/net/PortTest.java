package muster.hub.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import muster.transport.circuit.Circuit;
import muster.transport.circuit.GcmProtection;
import muster.transport.circuit.TrafficClass;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PortTest {
  private static final int ROUNDS = 100;
  private static final long MOST_HELD_BYTES = 36 << 20;

  private final byte[] material = new byte[GcmProtection.MATERIAL_BYTES];
  private final HandMadePackets packets = new HandMadePackets(new GcmProtection(material, true));
  private final AtomicInteger taken = new AtomicInteger();

  @ParameterizedTest
  @CsvSource({"30000, 3000", "1, 300000"})
  void packetsInsideTheConnectionAreNotTakenWhileTheNodeIsBehind(int messageBytes, int count)
      throws Exception {
    try (Port port = new Port(LinkHooks.NONE, Thread.currentThread().getThreadGroup())) {
      CircuitHandle line = openLine(port);

      // Each round goes on from about the first message that was dropped.
      for (int round = 0; round < ROUNDS; round++) {
        int first = taken.get();
        for (int serial = first; serial < first + count / ROUNDS; serial++) {
          line.tunnelled(packets.with(serial, new byte[messageBytes]));
        }
        awaitTasks(port);
      }
      int kept = taken.get();
      assertThat(kept).isBetween(1, count / 2);
      assertThat((kept - 1L) * (messageBytes + Port.MESSAGE_OVERHEAD_BYTES))
          .isLessThanOrEqualTo(MOST_HELD_BYTES);
      assertThat((long) kept * (messageBytes + Port.MESSAGE_OVERHEAD_BYTES))
          .isGreaterThan(32 << 20);

      for (int left = kept; left > 0; left--) {
        port.release(messageBytes);
      }
      // Hubs take messages in any order, so any one of the last round could be a repeat.
      for (int serial = kept; serial < kept + count / ROUNDS; serial++) {
        line.tunnelled(packets.with(serial, new byte[messageBytes]));
      }
      awaitTasks(port);
      assertThat(taken.get()).isGreaterThan(kept);
    }
  }

  @ParameterizedTest
  @CsvSource({"35, 1", "36, 0"})
  void aPacketThatWasLetInIsDroppedIfThePortIsFullByItsTurn(int heldMebibytes, int expected)
      throws Exception {
    try (Port port = new Port(LinkHooks.NONE, Thread.currentThread().getThreadGroup())) {
      CircuitHandle line = openLine(port);
      Semaphore letIn = new Semaphore(0);
      port.run(() -> {
        letIn.acquireUninterruptibly();
        port.hold(heldMebibytes << 20);
      });

      line.tunnelled(packets.with(0, new byte[1]));
      letIn.release();
      awaitTasks(port);

      assertThat(taken).hasValue(expected);
    }
  }

  @Test
  void aBusyPortThatMovesLeavesItsOldAddressFree() throws Exception {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    InetSocketAddress first = unused(loopback);
    try (Port port = new Port(LinkHooks.NONE, Thread.currentThread().getThreadGroup())) {
      // A port that is behind never sleeps.
      port.hold((int) MOST_HELD_BYTES);
      port.bind(first);
      awaitTasks(port);

      port.bind(new InetSocketAddress(loopback, 0));

      awaitTasks(port);
      try (DatagramSocket next = new DatagramSocket(first)) {
        assertThat(next.isBound()).isTrue();
      }
    }
  }

  /** Below the ports that the system gives to any socket that asks, and those of other tests. */
  private static InetSocketAddress unused(InetAddress host) throws IOException {
    for (int number = 19_000 + (int) (ProcessHandle.current().pid() % 900); ; number++) {
      try (DatagramSocket _ = new DatagramSocket(number, host)) {
        return new InetSocketAddress(host, number);
      } catch (BindException _) {
        // Another program has it.
      }
    }
  }

  private CircuitHandle openLine(Port port) throws IOException {
    port.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    return port.open(
        new Remote.Hub(1), null, new GcmProtection(material, false), _ -> {}, keeper(port));
  }

  /** Stands for a node that gets round to nothing. */
  private Circuit.Listener keeper(Port port) {
    return new Circuit.Listener() {
      @Override
      public void received(TrafficClass trafficClass, byte[] message) {
        port.hold(message.length);
        taken.incrementAndGet();
      }

      @Override
      public void broken(String reason) {}
    };
  }

  private static void awaitTasks(Port port) throws InterruptedException {
    Semaphore done = new Semaphore(0);
    port.run(done::release);
    done.acquire();
  }
}
