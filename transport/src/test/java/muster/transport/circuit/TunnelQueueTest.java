package muster.transport.circuit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TunnelQueueTest {
  private static final long SECOND = 1_000_000;

  private final TunnelQueue queue = new TunnelQueue();

  @Test
  void whatWaitedThroughAnOutageNeitherGoesOutNorKeepsOutWhatFollows() {
    fill(0);
    byte[] fresh = {1};
    queue.add(fresh, 5 * SECOND);
    assertThat(drain(5 * SECOND)).containsExactly(fresh);
  }

  @Test
  void aBurstOfUpToAMebibyteGoesOutInOrder() {
    fill(0);
    assertThat(drain(SECOND / 2).map(packet -> packet[0]))
        .containsExactlyElementsOf(
            Stream.iterate(0, i -> i + 1).limit(1_024).map(Integer::byteValue).toList());
  }

  private void fill(long nowMicros) {
    for (int i = 0; i < 2_000; i++) {
      byte[] packet = new byte[1_024];
      packet[0] = (byte) i;
      queue.add(packet, nowMicros);
    }
  }

  private Stream<byte[]> drain(long nowMicros) {
    return Stream.generate(() -> queue.poll(nowMicros)).takeWhile(Objects::nonNull);
  }
}
