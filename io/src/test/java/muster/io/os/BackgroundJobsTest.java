package muster.io.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;

class BackgroundJobsTest {
  @Test
  void aJobThatThrowsIsLoggedAndRunsAgain() throws InterruptedException {
    BlockingQueue<LogRecord> logged = new LinkedBlockingQueue<>();
    Logger log = Logger.getLogger(BackgroundJobs.class.getName());
    log.setFilter(line -> !logged.add(line));
    try (var timer = Executors.newSingleThreadScheduledExecutor()) {
      BackgroundJobs.repeat(
          timer,
          "sweep",
          Duration.ZERO,
          Duration.ofMillis(1),
          () -> {
            throw new IllegalStateException("no broom");
          });

      assertThat(logged.take().getMessage()).isEqualTo("Failed to sweep");
      assertThat(logged.take().getThrown()).hasMessage("no broom");
    } finally {
      log.setFilter(null);
    }
  }
}
