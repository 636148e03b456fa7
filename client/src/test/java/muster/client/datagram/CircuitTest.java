package muster.client.datagram;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import muster.proof.codec.MalformedException;
import muster.protocol.wire.Wire;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CircuitTest {
  private final Pair pair = new Pair(1);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5, 30})
  void everyMessageArrivesOnceAndOrderedOnesInOrder(int lossPercent) {
    pair.probe();
    pair.near.loses = _ -> pair.random.nextInt(100) < lossPercent;
    pair.far.loses = pair.near.loses;
    pair.near.jitterMillis = 10;
    List<ByteBuffer> ordered = new ArrayList<>();
    List<ByteBuffer> all = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      boolean inOrder = pair.random.nextBoolean();
      int bytes = 8 + pair.random.nextInt(i % 10 == 0 ? 20_000 : 1_500);
      all.add(ByteBuffer.wrap(pair.send(bytes, inOrder, pair.random.nextBoolean())));
      if (inOrder) {
        ordered.add(all.getLast());
      }
      pair.pass(10 + 10 * lossPercent);
    }
    pair.pass(30_000);

    List<ByteBuffer> delivered = pair.far.delivered.stream().map(ByteBuffer::wrap).toList();
    assertThat(delivered).containsExactlyInAnyOrderElementsOf(all).containsSubsequence(ordered);
    assertThat(pair.near.sent).allMatch(packet -> packet.length <= Packet.MAX_BYTES);
  }

  @Test
  void theLargestFrameArrives() {
    pair.probe();
    byte[] message = pair.send(Wire.MAX_FRAME_BYTES, false, true);
    pair.pass(10_000);
    assertThat(pair.far.delivered).containsExactly(message);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 7, 20})
  void parityMendsABurstWithNoRoundTrip(int firstLost) {
    pair.probe();
    long from = pair.near.sent.size() + (long) firstLost;
    pair.near.loses = packet -> packet >= from && packet < from + 3;
    byte[] message = pair.send(22 * Cut.PIECE_BYTES + 100, false, true);
    pair.pass(pair.delayMillis + 1);
    assertThat(pair.far.delivered).containsExactly(message);
    assertThat(pair.far.tally.piecesMended()).isEqualTo(3);
  }

  @Test
  void aLostPacketHoldsUpNoOtherBundleAndCostsOneRoundTrip() {
    pair.probe();
    long first = pair.near.sent.size();
    pair.near.loses = packet -> packet == first;
    byte[] damaged = pair.send(3_000, false, false);
    byte[] whole = pair.send(3_000, false, false);
    pair.pass(pair.delayMillis + 1);
    assertThat(pair.far.delivered).containsExactly(whole);
    pair.pass(2 * pair.delayMillis);
    assertThat(pair.far.delivered).containsExactly(whole, damaged);
  }

  @Test
  void forgedReplayedAndReflectedPacketsAreIgnored() {
    byte[] message = pair.send(100, true, false);
    pair.pass(1);
    byte[] packet = pair.near.sent.getFirst();
    for (int i = 0; i < packet.length; i++) {
      byte[] changed = packet.clone();
      changed[i] ^= 1;
      assertThat(pair.far.receive(changed)).isEqualTo(Circuit.Arrival.IGNORED);
    }
    assertThat(pair.near.receive(packet)).isEqualTo(Circuit.Arrival.IGNORED);
    assertThat(pair.far.receive(packet)).isEqualTo(Circuit.Arrival.NEWEST);
    assertThat(pair.far.receive(packet)).isEqualTo(Circuit.Arrival.IGNORED);
    assertThat(pair.far.delivered).containsExactly(message);
    assertThat(HexFormat.of().formatHex(packet))
        .doesNotContain(HexFormat.of().formatHex(message, 0, 8));
  }

  @Test
  void bothEndsChangeKeyTogether() {
    byte[] secret = pair.bytes(32);
    PacketCipher sealer = new PacketCipher(secret);
    PacketCipher opener = new PacketCipher(secret);
    for (long number : new long[] {1, 1L << 22, 2, 1L << 40}) {
      ByteBuffer packet =
          ByteBuffer.allocate(64).putLong(Packet.header(3, number)).putLong(77).flip();
      sealer.seal(packet);
      assertThat(opener.open(packet)).isTrue();
      assertThat(packet.getLong(Packet.HEADER_BYTES)).isEqualTo(77);
    }
  }

  @Test
  void aHubThatFinishesNoMessageIsRefusedBeforeItFillsMemory() {
    Inbox inbox = new Inbox(false, new Tally(), _ -> {});
    Cut large = new Cut(Wire.MAX_FRAME_BYTES, 0);
    ByteBuffer piece = ByteBuffer.allocate(Cut.PIECE_BYTES);
    inbox.take(new Piece.Label(false, 0, large, 0), piece);
    inbox.take(new Piece.Label(false, 1, large, 0), piece);
    assertThatThrownBy(() -> inbox.take(new Piece.Label(false, 2, large, 0), piece))
        .isInstanceOf(MalformedException.class);
  }

  @Test
  void aThinLinkIsKeptFullWithAShortQueueAndStaleBundlesAreDropped() {
    pair.probe();
    pair.near.bytesPerMilli = 125;
    long worstQueueMillis = 0;
    for (int tick = 0; tick < 600; tick++) {
      pair.send(10_000, false, false);
      pair.pass(50);
      worstQueueMillis = tick < 200 ? 0 : Math.max(worstQueueMillis, pair.near.queueMillis());
    }
    assertThat(worstQueueMillis).isLessThan(400);
    assertThat(pair.far.delivered.size() * 10_000L).isGreaterThan(30_000 * 125 * 8 / 10);
    assertThat(pair.near.tally.messagesDropped()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void aPathThatGrowsLongerLosesNoBundle(int lossPercent) {
    pair.probe();
    pair.near.loses = _ -> pair.random.nextInt(100) < lossPercent;
    pair.far.loses = pair.near.loses;
    for (int tick = 0; tick < 750; tick++) {
      pair.delayMillis = tick < 100 ? 40 : 320;
      pair.send(2_000, false, false);
      pair.pass(20);
    }
    pair.pass(3_000);
    assertThat(pair.far.delivered.size()).isEqualTo(750);
  }

  @Test
  void aHubWhoseUplinkCollapsesGoesOnReceiving() {
    pair.probe();
    pair.far.maxQueueMillis = 250;
    for (int tick = 0; tick < 500; tick++) {
      pair.far.bytesPerMilli = tick < 150 ? 10_000 : 125;
      pair.send(20_000, false, false);
      pair.far.send(10_000, false, false);
      pair.pass(20);
    }
    pair.pass(500);
    assertThat(pair.far.tally.messagesDropped()).isPositive();
    assertThat(pair.near.tally.messagesDropped()).isZero();
    assertThat(pair.far.delivered).hasSize(500);
  }

  @Test
  void aLinkThatHasLongBeenNearIsNotFarAfterAFewLateAnswers() {
    pair.delayMillis = 1;
    for (int i = 0; i < 30; i++) {
      pair.probe(20);
    }

    pair.delayMillis = 40;
    for (int i = 0; i < 5; i++) {
      pair.probe();
    }
    assertThat(pair.near.circuit.isUseful()).as("late for a while").isFalse();

    pair.pass(5_000);
    pair.probe();
    assertThat(pair.near.circuit.isUseful()).as("late for good").isTrue();
  }

  @Test
  void itIsUsefulOnlyWhileTheOtherHubIsFarAndFullPacketsGetThrough() {
    pair.delayMillis = 1;
    pair.probe();
    assertThat(pair.near.circuit.isUseful()).as("near").isFalse();

    pair.delayMillis = 40;
    pair.near.loses = _ -> pair.near.tally.bytesSent() > 1_000;
    pair.probe();
    assertThat(pair.near.circuit.isUseful()).as("large packets lost").isFalse();

    pair.near.loses = _ -> false;
    pair.probe();
    assertThat(pair.near.circuit.isUseful()).as("far").isTrue();

    pair.near.loses = _ -> true;
    pair.send(100, true, false);
    pair.pass(5_000);
    assertThat(pair.near.circuit.isUseful()).as("blocked").isFalse();
  }
}
