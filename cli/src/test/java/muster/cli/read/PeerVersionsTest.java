package muster.cli.read;

import static muster.cli.read.RunningCluster.eventually;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import muster.client.read.HubClient;
import muster.client.read.HubStatus;
import muster.io.Release;
import muster.io.folder.NodeFolder;
import muster.io.tls.Tls;
import muster.proof.roster.HubInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeerVersionsTest {
  private static final String RECORD = "{'kind':'road','key':'R12','op':'set','value':1}";

  @TempDir Path temp;

  @Test
  void statusShowsVersionsAndWhoIsRefusedUntilUpgraded() throws Exception {
    try (RunningCluster cluster = new RunningCluster(temp)) {
      HubClient h0 = cluster.client(0);
      eventually(h0::status, status -> status.hubsInReach() == 3);
      cluster.hub(2).close();
      dialAsOldRelease(cluster.folder.hub(2), "muster/1/live");
      dialAsOldRelease(cluster.folder.unit(0), "muster/1/unit");

      HubStatus mixed = h0.rollCall();
      assertThat(mixed.needUpgrade()).containsExactly("h2", "u0");
      assertThat(mixed.units().get(0).version()).isEqualTo(Release.VERSION);
      assertThat(mixed.units().get(1).version()).isNull();
      assertThat(muster("status", cluster.folder.hub(0)).out())
          .contains("Upgrade   h2, u0: refused until upgraded");

      cluster.start(2, reads -> reads);
      cluster.save(0, RECORD);

      eventually(h0::status, status -> status.needUpgrade().equals(List.of()));
      assertThat(h0.status().peers())
          .extracting(HubStatus.Peer::version)
          .containsExactly(Release.VERSION, Release.VERSION);
    }
  }

  /** Speaks that release's protocol to the first hub, with this release's certificate. */
  private static void dialAsOldRelease(Path folder, String protocol) throws IOException {
    NodeFolder node = NodeFolder.open(folder);
    HubInfo hub = node.roster().hub(0);
    try (Socket socket = new Socket(hub.host(), hub.port())) {
      new Tls(node.key()).secure(socket, hub.key(), protocol).getInputStream().readAllBytes();
    }
  }
}
