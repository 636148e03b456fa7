package muster.cli.admin;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static muster.cli.read.RunningCluster.eventually;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import muster.hub.HubOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestoredHubTest extends OnAFreshCluster {
  @Test
  void aHubServesAsRestoredOnlyOnceItsDiskWillRememberThat() throws IOException {
    HubOptions restored = new HubOptions(true, null, HubOptions.DEFAULT.api());
    Callable<?> failure =
        () -> {
          throw new IOException("Input/output error");
        };
    site.start("h0").stop("h0");

    assertThatIOException()
        .isThrownBy(() -> site.startOnDiskWhose("syncFolder", failure, "h0", restored))
        .withMessageContaining("--restored again");

    site.startOnDiskWhose("freeBytes", () -> 0L, "h0", restored);
    site.stop("h0");
    assertThat(site.start("h0").view("h0").standing().lost()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldDataIsNoticedThoughNoPeerSawWhatCameAfterIt(boolean emptyStartBetween) throws Exception {
    site.start("h0", "h1", "h2").add("u0", "60s", 1).exitedWith(0);
    // More writes than an empty store makes.
    for (int i = 0; i < 10; i++) {
      site.add("u0", "60s", 0).exitedWith(0);
    }
    site.total("h0");
    site.total("h2");
    site.stop("h0", "h2");
    Path old = site.copy("h0", "old").resolve("data");
    site.start("h0").add("u0", "60s", 10).exitedWith(0);
    assertThat(site.view("h0").standing().notices()).isEmpty();
    site.stop("h0", "h1");
    Files.move(site.dir("h0").resolve("data"), root.resolve("aside"));
    if (emptyStartBetween) {
      startEmptyAndStop();
    }
    Files.move(old, site.dir("h0").resolve("data"));

    site.start("h0", "h2");

    assertThat(site.view("h0").standing().lost()).isTrue();
    site.start("h1");
    eventually(() -> site.view("h0").standing(), standing -> !standing.lost());
    site.stop("h0");
    assertThat(site.start("h0").total("h0")).isEqualTo(11);
    assertThat(site.view("h0").standing().notices()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHubWhoseFilesAreTakenFromUnderItTakesNoMoreAndCanStillBeExported(boolean all)
      throws Exception {
    site.start("h0", "h1").add("u0", "60s", 5).exitedWith(0);
    site.total("h0");

    Files.move(
        all ? site.dir("h0").resolve("data") : site.firstSegment("h0"), root.resolve("gone"));

    eventually(() -> site.view("h0"), view -> !view.writable());
    site.add("u0", "1s", 7).exitedWith(3);
    Path backup = root.resolve("backup");
    assertThat(muster("export", site.dir("h0"), "-o", backup).out()).contains("1 record");
  }

  @Test
  void theNewestDataStillCountsAfterAStartWithoutIt() throws Exception {
    site.start("h0", "h1").add("u0", "60s", 1).exitedWith(0);
    site.stop("h0", "h1");
    Files.move(site.dir("h0").resolve("data"), root.resolve("unmounted"));
    startEmptyAndStop();
    Files.move(root.resolve("unmounted"), site.dir("h0").resolve("data"));

    assertThat(site.start("h0").view("h0").standing().lost()).isFalse();
  }

  @Test
  void aStoreThatWasMadeAgainUnderAReleaseWithNoLastWriteIsNotTakenForAnOldOne() throws Exception {
    site.start("h0", "h1", "h2");
    // More writes than a recovery makes.
    for (int i = 0; i < 30; i++) {
      site.add("u0", "60s", 1).exitedWith(0);
    }
    site.total("h0");
    site.stop("h0");
    Path lastWrite = site.dir("h0").resolve("last-write");
    Files.move(lastWrite, root.resolve("unknown-to-it"));
    Files.move(site.dir("h0").resolve("data"), root.resolve("old"));
    site.start("h0").total("h0");
    site.stop("h0");
    Files.move(root.resolve("unknown-to-it"), lastWrite, REPLACE_EXISTING);

    for (int start = 0; start < 2; start++) {
      site.start("h0").total("h0");
      assertThat(site.view("h0").standing().notices()).hasSize(1);
      site.stop("h0");
    }

    site.stop("h1", "h2");
    Files.move(site.dir("h0").resolve("data"), root.resolve("new"));
    Files.move(root.resolve("old"), site.dir("h0").resolve("data"));
    assertThat(site.start("h0").view("h0").standing().lost()).isTrue();
  }

  /** Later starts on the same empty disk must cost no more loss notices. */
  private void startEmptyAndStop() throws Exception {
    site.start("h0").stop("h0");
    assertThat(site.start("h0").view("h0").standing().lost()).isTrue();
    site.stop("h0");
    assertThat(site.start("h0").view("h0").standing().notices()).hasSize(1);
    site.stop("h0");
    Files.move(site.dir("h0").resolve("data"), root.resolve("empty"));
  }
}
