package muster.cli.read;

import static muster.cli.read.RunningCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import muster.client.read.HubClient;
import muster.client.read.HubStatus;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.hub.HubFolder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IndexStatusTest {
  @Test
  void aHubIsNotCalledCompleteWhileItsIndexCanAnswerNoQuery(@TempDir Path temp) throws Exception {
    try (RunningCluster cluster = new RunningCluster(temp)) {
      cluster.save(0, "{'kind':'road','key':'R12','op':'set','value':1}");
      cluster.hub(0).close();
      Path index = HubFolder.open(cluster.folder.hub(0)).index();
      Files.move(index, temp.resolve("aside"));
      Files.createFile(index);
      cluster.start(0, UnaryOperator.identity());
      HubClient hub = cluster.client(0);
      assertThat(hub.prove(ReadOptions.RECENT.withFresh(RunningCluster.PATIENCE)).complete())
          .isTrue();

      HubStatus status =
          eventually(
              hub::status, now -> String.join("", now.reasons()).contains("not yet indexed"));
      assertThat(status.status()).isEqualTo(Reading.PROVISIONAL);

      Files.delete(index);
      eventually(hub::status, now -> now.status().equals(Reading.COMPLETE));
    }
  }
}
