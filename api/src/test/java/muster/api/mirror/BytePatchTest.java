package muster.api.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import org.junit.jupiter.api.Test;

class BytePatchTest {
  @Test
  void aPatchGivesWhatWasWantedAndFollowsTheEdits() {
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      byte[] base = bytes(random, random.nextInt(1 << random.nextInt(17)), seed % 2 == 0 ? 256 : 3);
      Encoder edited = new Encoder();
      int edits = 0;
      for (int at = 0; at < base.length; edits++) {
        int kept = Math.min(base.length - at, random.nextInt(4_000));
        edited.raw(base, at, kept).raw(bytes(random, random.nextInt(9), 256));
        at += kept + random.nextInt(9);
      }
      byte[] wanted = edited.toByteArray();
      byte[] patch = BytePatch.between(base, wanted);

      assertThat(BytePatch.apply(patch, base, wanted.length)).as("seed %d", seed).isEqualTo(wanted);
      assertThat(patch.length).as("seed %d", seed).isLessThan(64 + 24 * edits);
      assertThat(BytePatch.apply(BytePatch.between(new byte[0], wanted), base, wanted.length))
          .isEqualTo(wanted);
    }
  }

  @Test
  void aDamagedPatchIsRefusedOrStaysWithinItsLimit() {
    Random random = new Random(1);
    byte[] base = bytes(random, 500, 4);
    byte[] sound = BytePatch.between(base, bytes(random, 500, 4));
    for (int i = 0; i < 5_000; i++) {
      byte[] patch = sound.clone();
      patch[random.nextInt(patch.length)] = (byte) random.nextInt();
      try {
        assertThat(BytePatch.apply(patch, Arrays.copyOf(base, random.nextInt(600)), 600).length)
            .isLessThanOrEqualTo(600);
      } catch (MalformedException _) {
        // As it should be.
      }
    }
  }

  private static byte[] bytes(Random random, int length, int values) {
    byte[] bytes = new byte[length];
    for (int i = 0; i < length; i++) {
      bytes[i] = (byte) random.nextInt(values);
    }
    return bytes;
  }
}
