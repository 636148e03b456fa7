package muster.transport.circuit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParityDecoderTest {
  private record Sent(long number, boolean parity, ByteBuffer body) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Sent> sent = new ArrayList<>();
  private final Set<Long> known = new HashSet<>();
  private final ParityGroup group = new ParityGroup(true);
  private int mends;
  private final ParityDecoder decoder =
      new ParityDecoder(
          true,
          (number, pieces) -> {
            assertThat(new Sent(number, false, pieces)).isEqualTo(sent.get((int) number - 1));
            mends += known.add(number) ? 1 : 0;
          });

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 14, 32})
  void twoParityPacketsMendAnyTwoLosses(int packets) {
    for (int first = 0; first < packets + 2; first++) {
      for (int second = first; second < packets + 2; second++) {
        List<Sent> all = group(packets, 2);
        List<Sent> lost = List.of(all.get(first), all.get(second));
        all.stream().filter(each -> !lost.contains(each)).forEach(this::receive);

        assertThat(all).allMatch(each -> each.parity() || known.contains(each.number()));
      }
    }
  }

  @Test
  void lostParityDoesNotSpoilTheNextGroup() {
    for (int lost = 0; lost < 5; lost++) {
      group(5, 1).subList(0, 5).forEach(this::receive);
      List<Sent> next = group(5, 1);
      long number = next.remove(lost).number();
      next.forEach(this::receive);

      assertThat(known).contains(number);
    }
  }

  @Test
  void noLossOrReorderingYieldsAWrongPacket() {
    for (int round = 0; round < 1_000; round++) {
      List<Sent> stretch = new ArrayList<>();
      for (int left = 6; left > 0; left--) {
        stretch.addAll(group(1 + random.nextInt(1 << random.nextInt(6)), random.nextInt(3)));
      }
      for (int swaps = random.nextInt(8); swaps > 0; swaps--) {
        int at = random.nextInt(stretch.size());
        Collections.swap(stretch, at, Math.max(0, at - random.nextInt(2 << random.nextInt(7))));
      }
      double loss = random.nextDouble(0.3);
      stretch.stream().filter(_ -> random.nextDouble() > loss).forEach(this::receive);
    }

    assertThat(mends).isGreaterThan(500);
  }

  @Test
  void theFirstParityPacketIsThatOfThePreviousReleaseAndTheSecondHasNoCountThatItKnows() {
    group.add(7, ByteBuffer.wrap(new byte[] {1, 2, 3, 4, 5, 6, 7, 8, 9}), 0, 9);
    group.add(8, ByteBuffer.wrap(new byte[] {16, 16, 16}), 0, 3);

    assertThat(body(group::writePlain))
        .isEqualTo(ByteBuffer.wrap(new byte[] {2, 0, 10, 17, 18, 19, 4, 5, 6, 7, 8, 9}));
    assertThat(body(group::writeWeighted).get()).isNegative();
  }

  private List<Sent> group(int packets, int parityPackets) {
    int from = sent.size();
    for (int index = 0; index < packets; index++) {
      byte[] pieces = new byte[random.nextInt(40)];
      random.nextBytes(pieces);
      sent.add(new Sent(sent.size() + 1L, false, ByteBuffer.wrap(pieces)));
      group.add(sent.size(), ByteBuffer.wrap(pieces), 0, pieces.length);
    }
    for (int index = 0; index < parityPackets; index++) {
      ByteBuffer body = body(index == 0 ? group::writePlain : group::writeWeighted);
      sent.add(new Sent(sent.size() + 1L, true, body));
    }
    group.clear();
    return new ArrayList<>(sent.subList(from, sent.size()));
  }

  private static ByteBuffer body(Consumer<ByteBuffer> writer) {
    ByteBuffer body = ByteBuffer.allocate(100);
    writer.accept(body);
    return body.flip();
  }

  private void receive(Sent packet) {
    if (packet.parity()) {
      decoder.mend(packet.number(), packet.body().duplicate());
    } else {
      known.add(packet.number());
      decoder.add(packet.number(), packet.body());
    }
  }
}
