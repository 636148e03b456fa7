package muster.cli.read;

import static muster.cli.read.RunningCluster.eventually;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import muster.client.read.HubClient;
import muster.client.read.HubStatus;
import muster.hub.Hub;
import muster.hub.HubFolder;
import muster.hub.HubOptions;
import muster.hub.HubParts;
import muster.io.disk.Disk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FullDiskTest {
  @Test
  void aPeerWhoseDiskIsFullStandsInForNobodyAndHandsNothingOver(@TempDir Path temp)
      throws Exception {
    AtomicBoolean full = new AtomicBoolean();
    try (RunningCluster cluster = new RunningCluster(temp)) {
      try (Hub _ = restartFilling(cluster, 2, full)) {
        HubClient peer = cluster.client(0);
        eventually(peer::status, status -> status.safeToStop() && status.hubsSaving() == 3);

        full.set(true);
        HubStatus status =
            eventually(peer::status, now -> now.hubsInReach() == 3 && now.hubsSaving() == 2);
        assertThat(status.safeToStop()).isFalse();

        cluster.hub(1).close();
        eventually(peer::status, now -> now.hubsInReach() == 2);
        Path change = temp.resolve("change");
        muster("roster", "retire-hub", cluster.folder.authority(), "h2", "-o", change)
            .exitedWith(0);
        var ran = muster("roster", "submit", cluster.folder.hub(0), change, "--wait", "0s");
        assertThat(ran.exitedWith(1).err()).contains("not submitted", "disk");

        cluster.start(1, UnaryOperator.identity());
        full.set(false);
        eventually(peer::status, HubStatus::safeToStop);
      }
    }
  }

  @Test
  void anAnswerAndADecisionSayThatHubsAreRefusingReports(@TempDir Path temp) throws Exception {
    AtomicBoolean full = new AtomicBoolean();
    try (RunningCluster cluster = new RunningCluster(temp);
        Hub _ = restartFilling(cluster, 1, full);
        Hub _ = restartFilling(cluster, 2, full)) {
      cluster.save(0, "{'kind':'road','key':'B7','op':'set','value':'open'}");
      cluster.awaitCurrent(0);
      Path hub = cluster.folder.hub(0);
      assertThat(muster("query", hub, "--kind=road").out()).doesNotContain("REFUSING");

      full.set(true);
      eventually(cluster.client(0)::status, status -> status.refusals() != null);

      assertThat(muster("query", hub, "--kind=road").out()).contains("REFUSING");
      Path unit = cluster.folder.unit(1);
      var ran =
          muster("decide", unit, "--hub", hub, "--ref=T1", "--require=road:B7:=open", "--wait=1s");
      assertThat(ran.out()).contains("REFUSING", "NO-GO", "rests on the word of u0");
    }
  }

  private static Hub restartFilling(RunningCluster cluster, int hub, AtomicBoolean full)
      throws IOException {
    cluster.hub(hub).close();
    HubFolder folder = HubFolder.open(cluster.folder.hub(hub));
    HubParts parts = HubParts.real(folder);
    return Hub.start(folder, HubOptions.DEFAULT, parts.withDisk(filling(parts.disk(), full)));
  }

  private static Disk filling(Disk real, AtomicBoolean full) {
    return (Disk)
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (_, method, arguments) ->
                full.get() && method.getName().equals("freeBytes")
                    ? Long.valueOf(0)
                    : method.invoke(real, arguments));
  }
}
