package muster.cli.admin;

import static muster.cli.read.RunningCluster.eventually;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import muster.cli.cluster.FreePorts;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Five of six hubs are replaced by force, which leaves one share of a photo that needs two. */
class HalfLostPhotoTest extends OnAFreshCluster {
  @BeforeEach
  void loseAllButOneShare() throws Exception {
    site.start("h0", "h1", "h2");
    site.sign("add", site.csv(List.of("h3", "h4", "h5")), "--crashes=1", "--liars=0").exitedWith(0);
    joinAndStart("h3", "h4", "h5");
    awaitHandOver();
    Path photo = Files.write(root.resolve("bridge.jpg"), new byte[600_000]);
    site.append(
            "u0",
            "60s",
            "{'kind':'road','key':'R1','op':'set','value':'closed','attach':['%s']}"
                .formatted(photo))
        .exitedWith(0);
    site.total("h0");
    eventually(this::survivorHasAShare, has -> has);

    site.stop("h1", "h2", "h3", "h4", "h5");
    int port = FreePorts.consecutive(2);
    Path hubs =
        Files.write(
            root.resolve("new.csv"),
            List.of(
                "role,name,request,address",
                "hub,h6,%s,127.0.0.1:%d".formatted(site.keygen("h6").getFileName(), port),
                "hub,h7,%s,127.0.0.1:%d".formatted(site.keygen("h7").getFileName(), port + 1)));
    site.sign("add", hubs, "--retire=h1,h2,h3,h4,h5", "--force", "--hub", site.dir("h0"))
        .exitedWith(0);
    joinAndStart("h6", "h7");
    awaitHandOver();
    site.total("h6");
  }

  @Test
  void aNewHubsSampleNamesItAlsoOnceNoShareIsLeft() throws IOException {
    String named = "attachment of u0 seq 0: (at_risk|unavailable)";
    assertThat(muster("sample", site.dir("h6")).out()).containsPattern(named);

    site.stop("h0");
    Files.move(site.dir("h0").resolve("data/shares"), root.resolve("lost"));
    site.start("h0");
    for (String hub : List.of("h0", "h6")) {
      site.total(hub);
      assertThat(muster("sample", site.dir(hub)).exitedWith(3).out()).containsPattern(named);
    }
  }

  @Test
  void anExportGivesItUp() {
    assertThat(muster("export", site.dir("h6"), "-o", root.resolve("backup")).exitedWith(0).out())
        .contains("1 attachment GIVEN UP");
  }

  @Test
  void aLaterPhotoThatIsOnItsWayIsNotTakenForLost() throws IOException {
    Path photo = Files.write(root.resolve("ford.jpg"), new byte[2_000]);
    site.stop("h0", "h6", "h7");
    site.append(
            "u0",
            "0s",
            "{'kind':'road','key':'R2','op':'set','value':'closed','attach':['%s']}"
                .formatted(photo))
        .exitedWith(3);
    muster("export", site.dir("u0"), "-o", root.resolve("stick")).exitedWith(0);
    site.start("h0", "h6", "h7").total("h6");
    muster("ingest", site.dir("h6"), Files.copy(root.resolve("stick"), root.resolve("alone")))
        .exitedWith(3);
    List.of("h0", "h7", "h6").forEach(site::total);

    assertThat(muster("sample", site.dir("h6")).out()).contains("attachment of u0 seq 1: unsaved");
  }

  private void joinAndStart(String... hubs) throws IOException {
    for (String hub : hubs) {
      muster("join", site.dir(hub), "--trust", site.trust, "--roster", site.change).exitedWith(0);
    }
    site.start(hubs);
  }

  private void awaitHandOver() throws Exception {
    eventually(() -> site.submit("h0").json(), now -> now.path("handed_over").asBoolean());
  }

  private boolean survivorHasAShare() throws IOException {
    Path shares = site.dir("h0").resolve("data/shares");
    if (!Files.isDirectory(shares)) {
      return false;
    }
    try (Stream<Path> folders = Files.list(shares)) {
      for (Path folder : folders.filter(one -> one.toString().matches(".*/..")).toList()) {
        try (Stream<Path> files = Files.list(folder)) {
          if (files.findAny().isPresent()) {
            return true;
          }
        }
      }
    }
    return false;
  }
}
