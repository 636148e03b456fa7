package muster.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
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
}
