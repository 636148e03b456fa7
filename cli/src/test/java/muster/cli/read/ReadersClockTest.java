package muster.cli.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import muster.client.read.HubClient;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.hub.Hub;
import muster.hub.HubFolder;
import muster.hub.HubOptions;
import muster.hub.HubParts;
import muster.hub.api.ApiListener;
import muster.protocol.Moment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A hub whose clock is an hour behind the reader's, as it would be after a pause. */
class ReadersClockTest {
  @TempDir Path temp;

  @Test
  void itIsCompleteOnlyOnceItHasProvedThatAfresh() throws Exception {
    try (var cluster = new RunningCluster(temp)) {
      cluster.hub(0).close();
      HubFolder folder = HubFolder.open(cluster.folder.hub(0));
      HubParts parts =
          HubParts.real(folder)
              .withClock(
                  () -> new Moment(System.nanoTime(), System.currentTimeMillis() - 3_600_000));
      try (Hub _ = Hub.start(folder, new HubOptions(false, null, ApiListener.loopback(0)), parts)) {
        HubClient earlier = cluster.client(0);
        RunningCluster.eventually(() -> earlier.prove(ReadOptions.RECENT), Reading::complete);
        cluster.hub(1).close();
        cluster.hub(2).close();

        Reading doubted = cluster.client(0).prove(ReadOptions.RECENT);
        assertThat(doubted.provisional()).isTrue();
        assertThat(doubted.reasons()).anyMatch(reason -> reason.contains("may have been paused"));
        assertThat(earlier.prove(ReadOptions.RECENT).reasons())
            .as("a reader that knows this lag")
            .noneMatch(reason -> reason.contains("may have been paused"));
      }
    }
  }
}
