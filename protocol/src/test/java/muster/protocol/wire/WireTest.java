package muster.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Signature;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.Head;
import muster.proof.log.Op;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.params.provider.MethodSource;

/** To search for frames that break the parser, set {@code JAZZER_FUZZ=1} and run the last test. */
class WireTest {
  static Stream<byte[]> frames() {
    return Examples.all().stream().map(Wire::encode);
  }

  @Test
  void aFewBytesThatAskForAConfirmationOfManyLogsTakeLittleMemoryToDecode() {
    long[] sizes = new long[Frontier.MAX_ENTRIES];
    byte[] frame =
        Wire.encode(ConfirmMessage.Confirm.of(1, Hash.ZERO, sizes, List.of(), List.of()));
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    Wire.decode(frame);

    long before = threads.getCurrentThreadAllocatedBytes();
    Message decoded = Wire.decode(frame);

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(100L * frame.length);
    assertThat(((ConfirmMessage.Confirm) decoded).heldBytes()).isGreaterThan(8L * sizes.length);
  }

  @Test
  void everyTypeOfMessageComesBackAsItWasSent() {
    assertThat(Examples.all().stream().<Class<?>>map(Message::getClass))
        .containsAll(typesOf(Message.class).toList());
    assertThat(frames().map(Wire::decode)).containsExactlyElementsOf(Examples.all());
  }

  @Test
  void aFrameThatIsCutShortOrRunsOnIsRefused() {
    for (byte[] frame : frames().toList()) {
      for (int length = 0; length <= frame.length + 1; length++) {
        byte[] other = Arrays.copyOf(frame, length);
        if (length != frame.length) {
          assertThatThrownBy(() -> Wire.decode(other)).isInstanceOf(MalformedException.class);
        }
      }
    }
  }

  @Test
  void anAppendThatAHubCouldNotPassOnIsRefused() {
    FieldRecord large =
        FieldRecord.of("k", "k", Op.LOG, 0, "", List.of(), new byte[] {'1'}, new byte[1_000_000]);
    IntFunction<byte[]> append =
        count -> {
          Head head =
              new Head(1L << 32, count, Hash.ZERO, 0, Signature.of(new byte[Signature.BYTES]));
          return Wire.encode(
              new UnitMessage.Append(
                  new Run(0, null, Collections.nCopies(count, large), Seal.of(head)), true));
        };

    assertThat(Wire.decode(append.apply(2))).isInstanceOf(UnitMessage.Append.class);
    assertThatThrownBy(() -> Wire.decode(append.apply(3))).hasMessageContaining("over 2 MiB");
  }

  @Test
  void routedMessagesCannotNest() {
    Message inner = new PeerMessage.Routed(List.of(1, 2), new Message.Ping());
    byte[] frame = Wire.encode(new PeerMessage.Routed(List.of(0, 1), inner));

    assertThatThrownBy(() -> Wire.decode(frame)).isInstanceOf(MalformedException.class);
  }

  @Test
  void aFrameWithAnyByteChangedIsRefusedOrCanBePassedOn() {
    for (byte[] frame : frames().toList()) {
      for (int at = 0; at < frame.length; at++) {
        for (int value : new int[] {0, 1, 0x7f, 0x80, 0xff}) {
          byte[] changed = frame.clone();
          changed[at] = (byte) value;
          anyFrameIsRefusedOrCanBePassedOn(changed);
        }
      }
    }
  }

  /** A hub encodes again what it relays, so whatever decodes must also encode. */
  // Off by default, since Jazzer's agent would slow every later test in the same JVM.
  @EnabledIfEnvironmentVariable(named = "JAZZER_FUZZ", matches = "1")
  @MethodSource("frames")
  @FuzzTest(maxDuration = "1m")
  void anyFrameIsRefusedOrCanBePassedOn(byte[] frame) {
    Message message;
    try {
      message = Wire.decode(frame == null ? new byte[0] : frame);
    } catch (MalformedException _) {
      return;
    }
    assertThat(Wire.decode(Wire.encode(message))).isEqualTo(message);
  }

  private static Stream<Class<?>> typesOf(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(WireTest::typesOf)
        : Stream.of(type);
  }
}
