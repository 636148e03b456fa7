package muster.transport.circuit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.Security;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class GcmProtectionTest {
  /** Far enough apart to have keys of their own. */
  private static final long PHASE_PACKETS = 1L << 22;

  private final SplittableRandom random = new SplittableRandom(1);
  private final byte[] material = bytes(GcmProtection.MATERIAL_BYTES);
  private final Protection unit = new GcmProtection(material, true);

  @AfterEach
  void restoreProviders() {
    if (Security.getProviders()[0] instanceof NativeTls installed) {
      Security.removeProvider(installed.getName());
    }
  }

  @Test
  void aPacketHidesItsContentAndOpensOnlyAtTheOtherEndUnderItsOwnNumber() {
    byte[] content = bytes(100);
    Protection hub = new GcmProtection(material, false);

    assertThat(sealed(unit, content, 1).slice(Packet.HEADER_BYTES, content.length))
        .isNotEqualTo(ByteBuffer.wrap(content));
    assertThat(unit.open(sealed(unit, content, 2), 2)).isFalse();
    assertThat(hub.open(sealed(unit, content, 3), 4)).isFalse();
    assertThat(hub.open(sealed(unit, content, 5), 5)).isTrue();
  }

  @Test
  void bothEndsChangeKeyTogetherAndALatePacketStillOpens() {
    Protection hub = new GcmProtection(material, false);
    for (long number : new long[] {1, PHASE_PACKETS, 2, 1L << 40}) {
      pass(unit, hub, number);
    }
  }

  /** A unit has the JDK's cipher, and its hub Corretto's, which keeps its key between packets. */
  @Test
  void damagedPacketsUnderAnyKeySpoilNoLaterOnes() throws GeneralSecurityException {
    assertThat(NativeTls.gcm().getProvider().getName()).isEqualTo("SunJCE");
    NativeTls.install();
    assertThat(NativeTls.gcm().getProvider()).isInstanceOf(NativeTls.class);
    Protection hub = new GcmProtection(material, false);

    for (int count = 2; count < 5_000; count++) {
      long number = count + count / 1_000 * PHASE_PACKETS;
      pass(unit, hub, number);
      pass(hub, unit, number);
    }
  }

  private void pass(Protection from, Protection to, long number) {
    byte[] content = bytes(random.nextInt(4, 1_400));
    ByteBuffer packet = sealed(from, content, number);
    for (int left = random.nextInt(3); left > 0; left--) {
      byte[] bytes = new byte[packet.limit()];
      packet.get(0, bytes);
      ByteBuffer damaged = ByteBuffer.wrap(bytes);
      if (random.nextBoolean()) {
        assertThat(to.open(damaged, number + PHASE_PACKETS)).isFalse();
      } else {
        damaged.limit(random.nextInt(Packet.MIN_BYTES, packet.limit() + 1));
        bytes[random.nextInt(Packet.HEADER_BYTES, damaged.limit())] ^= 1;
        assertThat(to.open(damaged, number)).isFalse();
      }
    }

    assertThat(to.open(packet, number)).isTrue();
    assertThat(packet.position(Packet.HEADER_BYTES)).isEqualTo(ByteBuffer.wrap(content));
  }

  private static ByteBuffer sealed(Protection by, byte[] content, long number) {
    ByteBuffer packet =
        ByteBuffer.allocate(Packet.HEADER_BYTES + content.length + Packet.TAG_BYTES);
    by.seal(packet.putInt(by.circuitId()).putInt((int) number).put(content).flip(), number);
    return packet;
  }

  private byte[] bytes(int count) {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    return bytes;
  }
}
