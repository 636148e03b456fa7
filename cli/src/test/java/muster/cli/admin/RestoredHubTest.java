package muster.cli.admin;

import static muster.cli.read.RunningCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import muster.hub.HubOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoredHubTest {
  @Test
  void aHubServesAsRestoredOnlyOnceItsDiskWillRememberThat(@TempDir Path root) throws IOException {
    HubOptions restored = new HubOptions(true, null, HubOptions.DEFAULT.api());
    Callable<?> failure =
        () -> {
          throw new IOException("Input/output error");
        };
    try (AdministeredCluster site = new AdministeredCluster(root)) {
      site.start("h0").stop("h0");

      assertThatIOException()
          .isThrownBy(() -> site.startOnDiskWhose("syncFolder", failure, "h0", restored))
          .withMessageContaining("--restored again");

      site.startOnDiskWhose("freeBytes", () -> 0L, "h0", restored);
      site.stop("h0");
      assertThat(site.start("h0").view("h0").standing().lost()).isTrue();
    }
  }

  @Test
  void oldDataIsNoticedThoughNoPeerSawWhatCameAfterIt(@TempDir Path root) throws Exception {
    try (AdministeredCluster site = new AdministeredCluster(root)) {
      site.start("h0", "h1", "h2").add("u0", "60s", 1).exitedWith(0);
      site.total("h0");
      site.total("h2");
      site.stop("h0", "h2");
      Path old = site.copy("h0", "old").resolve("data");
      site.start("h0").add("u0", "60s", 10).exitedWith(0);
      assertThat(site.view("h0").standing().notices()).isEmpty();
      site.stop("h0", "h1");
      Files.move(site.dir("h0").resolve("data"), root.resolve("aside"));
      Files.move(old, site.dir("h0").resolve("data"));

      site.start("h0", "h2");

      assertThat(site.view("h0").standing().lost()).isTrue();
      site.start("h1");
      eventually(() -> site.view("h0").standing(), standing -> !standing.lost());
      site.stop("h0");
      assertThat(site.start("h0").total("h0")).isEqualTo(11);
      assertThat(site.view("h0").standing().notices()).hasSize(1);
    }
  }
}
