package muster.cli.admin;

import static muster.cli.read.RunningCluster.eventually;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import muster.client.read.HubClient;
import muster.io.folder.NodeFolder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a command leaves in the authority's folder. */
class SigningTest {
  @TempDir private Path root;
  private AdministeredCluster site;

  @BeforeEach
  void install() throws IOException {
    site = new AdministeredCluster(root);
  }

  @AfterEach
  void stop() {
    site.close();
  }

  @Test
  void aForcedChangeThatLeavesOnlyLostHubsIsNotSigned() throws Exception {
    Files.move(site.dir("h0").resolve("data"), root.resolve("aside"));
    site.start("h0");
    eventually(() -> HubClient.open(site.dir("h0")).status().lost(), lost -> lost);

    var ran =
        site.sign("retire-hub", "h1", "h2", "--crashes=0", "--force", "--hub", site.dir("h0"));

    assertThat(ran.exitedWith(1).err()).contains("never take effect");
    assertThat(rosterSize()).isEqualTo(2);
  }

  private long rosterSize() throws IOException {
    return NodeFolder.open(site.authority).roster().size();
  }
}
