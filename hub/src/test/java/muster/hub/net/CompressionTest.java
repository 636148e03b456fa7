package muster.hub.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import java.util.Arrays;
import java.util.Random;
import muster.proof.codec.MalformedException;
import muster.protocol.wire.PeerMessage;
import muster.protocol.wire.Wire;
import org.junit.jupiter.api.Test;

class CompressionTest {
  private static final byte[] TEXT = "{\"state\": \"closed\"}".repeat(100).getBytes(UTF_8);

  @Test
  void textShrinksAndComesBack() {
    byte[] squeezed = Compression.squeeze(TEXT);

    assertThat(squeezed).hasSizeLessThan(TEXT.length / 2);
    assertThat(Compression.expand(squeezed)).isEqualTo(TEXT);
  }

  @Test
  void whatDoesNotShrinkGoesAsItIs() {
    byte[] noise = Wire.encode(new PeerMessage.Explain(new Random(1).longs(200).boxed().toList()));

    assertThat(Compression.squeeze(noise)).isSameAs(noise);
    assertThat(Compression.expand(noise)).isSameAs(noise);
  }

  @Test
  void textAmongNoiseIsStillFound() {
    Random random = new Random(2);
    for (int records = 4; records < 400; records += 7) {
      byte[] body = new byte[records * 700];
      random.nextBytes(body);
      for (int at = 0; at < body.length; at += 700) {
        System.arraycopy(TEXT, 0, body, at, 200);
      }

      assertThat(Compression.squeeze(body)).hasSizeLessThan(body.length * 9 / 10);
    }
  }

  @Test
  void aFrameThatWouldExpandPastTheLimitIsRefused() {
    byte[] bomb = Zstd.compress(new byte[Wire.MAX_FRAME_BYTES + 1]);

    assertThatThrownBy(() -> Compression.expand(bomb)).isInstanceOf(MalformedException.class);
  }

  @Test
  void bodiesComeBackHoweverWellTheyCompress() {
    Random random = new Random(1);
    for (int bytes : new int[] {1, 100, 5_000, Wire.MAX_FRAME_BYTES}) {
      for (int noiseBytes : new int[] {0, bytes / 40, bytes / 33, bytes / 2, bytes}) {
        byte[] noise = new byte[noiseBytes];
        random.nextBytes(noise);
        byte[] body = Arrays.copyOf(noise, bytes);
        body[0] = 1;

        byte[] sent = Compression.squeeze(body);

        assertThat(sent.length).isLessThanOrEqualTo(bytes);
        assertThat(Compression.expandedBytes(sent)).isEqualTo(bytes);
        assertThat(Arrays.equals(Compression.expand(sent), body)).isTrue();
      }
    }
  }

  @Test
  void aRepetitiveBodyIsStillCompressed() {
    assertThat(Compression.squeeze(new byte[1 << 20]).length).isLessThan((1 << 20) / 30);
  }

  @Test
  void aTinyFrameMayNotExpandToMegabytes() {
    byte[] tiny = Zstd.compress(new byte[Wire.MAX_FRAME_BYTES]);

    assertThatThrownBy(() -> Compression.expand(tiny)).isInstanceOf(MalformedException.class);
  }

  @Test
  void aFrameThatIsCutShortIsRefused() {
    byte[] squeezed = Compression.squeeze(TEXT);

    for (int length = 1; length < squeezed.length; length++) {
      byte[] part = Arrays.copyOf(squeezed, length);
      assertThatThrownBy(() -> Compression.expand(part)).isInstanceOf(MalformedException.class);
    }
  }
}
