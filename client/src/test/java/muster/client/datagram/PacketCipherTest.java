package muster.client.datagram;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.security.Security;
import java.util.SplittableRandom;
import muster.proof.crypto.NativeGcm;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A unit has the JDK's cipher, and its hub Corretto's, which keeps its key between packets. */
class PacketCipherTest {
  private static final byte[] SECRET = new byte[32];

  /** Far enough apart to have keys of their own. */
  private static final long EPOCH_PACKETS = 1L << 24;

  private final SplittableRandom random = new SplittableRandom(1);
  private final PacketCipher unitSeals = new PacketCipher(SECRET);
  private final PacketCipher unitOpens = new PacketCipher(SECRET);

  @AfterEach
  void restoreProviders() {
    if (Security.getProviders()[0] instanceof NativeGcm installed) {
      Security.removeProvider(installed.getName());
    }
  }

  @Test
  void damagedPacketsUnderAnyKeySpoilNoLaterOnes() {
    // A cipher settles on its provider when it is first used.
    pass(unitSeals, unitOpens, 1);
    NativeGcm.install();
    PacketCipher hubSeals = new PacketCipher(SECRET);
    PacketCipher hubOpens = new PacketCipher(SECRET);

    for (int count = 2; count < 5_000; count++) {
      long number = count + count / 1_000 * EPOCH_PACKETS;
      pass(unitSeals, hubOpens, number);
      pass(hubSeals, unitOpens, number);
    }
  }

  private void pass(PacketCipher from, PacketCipher to, long number) {
    byte[] content = new byte[random.nextInt(1, Packet.ROOM_BYTES)];
    random.nextBytes(content);
    ByteBuffer packet = ByteBuffer.allocate(Packet.MAX_BYTES);
    from.seal(packet.putLong(Packet.header(1, number)).put(content).flip());

    for (int left = random.nextInt(3); left > 0; left--) {
      assertThat(to.open(damaged(packet))).isFalse();
    }

    assertThat(to.open(packet)).isTrue();
    assertThat(packet.position(Packet.HEADER_BYTES)).isEqualTo(ByteBuffer.wrap(content));
  }

  /** A copy with one bit changed, in the header as often as not, and perhaps cut short. */
  private ByteBuffer damaged(ByteBuffer packet) {
    int length =
        random.nextBoolean()
            ? packet.limit()
            : random.nextInt(Packet.MIN_BYTES, packet.limit() + 1);
    byte[] bytes = new byte[Packet.MAX_BYTES];
    packet.get(0, bytes, 0, length);
    int at = random.nextInt(random.nextBoolean() ? Packet.HEADER_BYTES : length);
    bytes[at] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    return ByteBuffer.wrap(bytes, 0, length);
  }
}
