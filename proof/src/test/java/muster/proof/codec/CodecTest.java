package muster.proof.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import muster.proof.crypto.Hash;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CodecTest {
  private static Decoder hex(String hex) {
    return new Decoder(HexFormat.of().parseHex(hex));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 127, 128, 16_383, 16_384, 1L << 56, Long.MAX_VALUE})
  void varintsRoundTrip(long value) {
    assertThat(Decoder.whole(new Encoder(0).varint(value).toByteArray(), Decoder::varint))
        .isEqualTo(value);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "80", "8000", "ff00", "ffffffffffffffffff01"})
  void aVarintHasOneSpelling(String bytes) {
    assertThatThrownBy(hex(bytes)::varint).isInstanceOf(MalformedException.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"01ff", "02c080", "03eda080", "03f09080", "0261", "0b6161616161616161616161"})
  void textMustBeWholeUtf8WithinItsLimit(String bytes) {
    assertThatThrownBy(() -> hex(bytes).text(10)).isInstanceOf(MalformedException.class);
    assertThatThrownBy(() -> hex(bytes).skipText(10)).isInstanceOf(MalformedException.class);
  }

  @Test
  void theReplacementCharacterIsOrdinaryText() {
    String text = "Київ " + Character.toString(0xfffd);
    assertThat(new Decoder(new Encoder().text(text).toByteArray()).text(20)).isEqualTo(text);
  }

  @Test
  void aHugeCountFailsWithoutReservingMemory() {
    assertThatThrownBy(() -> hex("ffffffff07").list(Integer.MAX_VALUE, Hash::read))
        .hasMessage("the data ends too early");
    assertThatThrownBy(() -> hex("ffffffff07").bytes(Integer.MAX_VALUE))
        .hasMessage("the data ends too early");
  }

  @Test
  void oddFlagsExtraBytesAndUnknownVersionsAreRefused() {
    assertThatThrownBy(hex("02")::bool).isInstanceOf(MalformedException.class);
    assertThatThrownBy(hex("00")::end).isInstanceOf(MalformedException.class);
    assertThatThrownBy(() -> hex("02").version(1, "the proof")).hasMessageContaining("version 2");
  }

  @Test
  void deltasRoundTrip() {
    Random random = new Random(1);
    for (int round = 0; round < 2_000; round++) {
      long[] values = new long[random.nextInt(40)];
      Arrays.setAll(
          values, _ -> random.nextBoolean() ? 0 : random.nextLong() >>> random.nextInt(1, 64));
      long[] read = Decoder.whole(packed(values), in -> Deltas.read(in, 40));
      assertThat(read).isEqualTo(values);
    }
  }

  @Test
  void deltasHaveTheDocumentedBits() {
    assertThat(packed(new long[] {0, 0, 1, 5, 0})).asHexString().isEqualTo("057950");
    assertThat(packed(new long[900])).hasSize(5);
  }

  @Test
  void anyBytesThatPassAsDeltasAreTheirOnlySpelling() {
    Random random = new Random(2);
    int passed = 0;
    for (int round = 0; round < 50_000; round++) {
      byte[] bytes = new byte[1 + random.nextInt(12)];
      for (int i = 1; i < bytes.length; i++) {
        bytes[i] = (byte) (random.nextInt(3) == 0 ? 0 : random.nextInt());
      }
      bytes[0] = (byte) random.nextInt(12);
      Decoder in = new Decoder(bytes);
      try {
        assertThat(packed(Deltas.read(in, 12))).isEqualTo(Arrays.copyOf(bytes, in.position()));
        passed++;
      } catch (MalformedException _) {
        // Most are refused.
      }
    }
    assertThat(passed).isGreaterThan(1_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"057951", "0160", "010000000000000000ff", "02c0"})
  void deltasRefusePaddingOverrunsAndTruncation(String bytes) {
    assertThatThrownBy(() -> Deltas.read(hex(bytes), 10)).isInstanceOf(MalformedException.class);
  }

  private static byte[] packed(long[] values) {
    Encoder out = new Encoder();
    Deltas.write(out, values);
    return out.toByteArray();
  }
}
