package muster.lab.timed;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReceiveBufferTest {
  private final ReceiveBuffer buffer = new ReceiveBuffer(300);

  @Test
  void aLongQueueOnTheLinkCostsAReaderThatKeepsUpNothing() {
    for (int i = 0; i < 10; i++) {
      buffer.add(datagram(i), 10L * i, 1);
    }

    for (int i = 0; i < 10; i++) {
      assertThat(buffer.readyNanos()).isEqualTo(10L * i);
      assertThat(buffer.take(10L * i + 1)).isEqualTo(datagram(i));
    }
  }

  @Test
  void whatArrivesWhileTheBufferIsFullIsLost() {
    for (int i = 0; i < 10; i++) {
      buffer.add(datagram(i), 10L * i, 0);
    }

    for (int kept : new int[] {0, 1, 2}) {
      assertThat(buffer.take(85)).isEqualTo(datagram(kept));
    }
    assertThat(buffer.take(90)).isEqualTo(datagram(9));
    assertThat(buffer.readyNanos()).isEqualTo(EventQueue.NEVER);
  }

  private static byte[] datagram(int number) {
    byte[] bytes = new byte[100];
    bytes[0] = (byte) number;
    return bytes;
  }
}
