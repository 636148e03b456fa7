package muster.cli.shell;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class QueuedOutputTest {
  @Test
  @Timeout(value = 900, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aStalledReaderCostsWholeLinesWhichAreCounted() throws Exception {
    var target = new ByteArrayOutputStream();
    var dropped = new CompletableFuture<Long>();
    QueuedOutput output = QueuedOutput.to(target, dropped::complete);
    List<String> lines = IntStream.range(0, 3_000).mapToObj("%1023d"::formatted).toList();
    int kept = QueuedOutput.MAX_QUEUED_BYTES / 1024;

    // Its writes need this lock.
    synchronized (target) {
      for (String line : lines) {
        output.write(line.getBytes(UTF_8));
        output.write('\n');
      }
      output.drain(Duration.ofMillis(1));
    }

    assertThat(dropped.get()).isEqualTo(lines.size() - kept);
    assertThat(target.toString(UTF_8).lines()).isEqualTo(lines.subList(0, kept));
  }
}
