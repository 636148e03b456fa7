package muster.client.outbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import muster.testkit.MemoryDisk;
import org.junit.jupiter.api.Test;

class OtherCopiesTest {
  @Test
  void aSecondTryIsDurableWhicheverCallOfTheFirstFailed() throws IOException {
    for (int seed = 0; seed < 400; seed++) {
      MemoryDisk disk = new MemoryDisk(seed);
      try (Outbox outbox = Outbox.open(disk, 1L << 32, Long.MAX_VALUE)) {
        disk.failCall(disk.calls() + seed % 40);
        outbox.noteOtherCopy(7);
        disk.failCalls();
        outbox.noteOtherCopy(7);

        assertThat(OtherCopies.end(disk.afterPowerCut())).as("seed %d", seed).isEqualTo(7);
      }
    }
  }
}
