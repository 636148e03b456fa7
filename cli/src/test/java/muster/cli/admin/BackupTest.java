package muster.cli.admin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static muster.cli.read.RunningCluster.eventually;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import muster.cli.admin.ApiProxy.Route;
import muster.cli.read.RunningCluster.Ran;
import muster.cli.source.TransferFiles;
import muster.client.read.HubClient;
import muster.io.transfer.TransferReader;
import muster.proof.log.Run;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup says no more than it holds, and a restore takes all that is left of it. */
class BackupTest extends OnAFreshCluster {
  private Path backup;

  @BeforeEach
  void nameTheBackup() {
    backup = root.resolve("backup");
  }

  @Test
  void aChainRestoresABranchThatIsShorterThanTheOneInTheExportBefore() throws IOException {
    site.copy("u0", "clone");
    site.add("u0", "0s", 1, 2, 3).exitedWith(3);
    site.add("clone", "0s", 10, 20).exitedWith(3);
    muster("export", site.dir("u0"), "-o", backup).exitedWith(0);
    site.start("h0", "h1");
    muster("flush", site.dir("clone"), "--wait", "60s").exitedWith(0);
    Path next = root.resolve("next");
    muster("export", site.dir("h0"), "-o", next, "--since", backup).exitedWith(0);
    site.stop("h0", "h1");
    site.start("h2");

    muster("ingest", site.dir("h2"), backup).exitedWith(0);
    Ran ran = muster("ingest", site.dir("h2"), next, "--json");

    assertThat(ran.exitedWith(0).json().path("fresh").intValue()).isEqualTo(2);
  }

  @Test
  void anExportThatComesUponRotWaitsForGoodCopies() throws IOException {
    site.start("h0", "h1").add("u0", "60s", 1, 987_654, 2, 876_543, 3).exitedWith(0);
    site.stop("h0");
    site.start("h0").total("h0");
    Route route =
        asked -> {
          if (asked.getPath().equals("/v1/export")) {
            rot("987654");
            rot("876543");
          }
          return site.dir("h0");
        };

    try (var proxy = new ApiProxy(root, route)) {
      muster("export", proxy.access, "-o", backup).exitedWith(0);
    }

    site.stop("h0", "h1");
    site.start("h2");
    Ran ran = muster("ingest", site.dir("h2"), backup, "--json");
    assertThat(ran.exitedWith(0).json().path("fresh").intValue()).isEqualTo(5);
  }

  @Test
  void aLongerBranchDoesNotReplaceTheBackupOfAnother() throws IOException {
    site.copy("u0", "clone");
    site.add("u0", "0s", 1, 2).exitedWith(3);
    site.add("clone", "0s", 10, 20, 30).exitedWith(3);
    muster("export", site.dir("u0"), "-o", backup).exitedWith(0);
    byte[] before = Files.readAllBytes(backup);
    site.start("h0", "h1");
    muster("flush", site.dir("clone"), "--wait", "60s").exitedWith(0);

    assertThat(muster("export", site.dir("h0"), "-o", backup).exitedWith(1).err())
        .contains("this hub lacks");
    assertThat(backup).hasBinaryContent(before);

    muster("ingest", site.dir("h0"), backup).exitedWith(0);
    muster("export", site.dir("h0"), "-o", backup).exitedWith(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"export", "update"})
  void aProofDoesNotSpeakForAHubThatHasLostItsDiskSince(String command) throws IOException {
    Path old = site.copy("authority", "old");
    site.start("h0", "h1").add("u0", "60s", 5).exitedWith(0);
    site.sign("set", "u1", "--region", "north").exitedWith(0);
    site.submit("h0").exitedWith(0);
    Route route =
        asked -> {
          if (!asked.getPath().equals("/v1/prove") && site.runningHubs() == 2) {
            site.stop("h0", "h1");
            Files.move(site.dir("h0").resolve("data"), root.resolve("aside"));
            Files.write(
                site.dir("h0").resolve("roster"), Files.readAllBytes(old.resolve("roster")));
            site.start("h0");
            eventually(() -> HubClient.open(site.dir("h0")).status().lost(), lost -> lost);
          }
          return site.dir("h0");
        };

    try (var proxy = new ApiProxy(root, route)) {
      Ran ran =
          command.equals("export")
              ? muster("export", proxy.access, "-o", backup)
              : muster("roster", "update", old, "--hub", proxy.access);
      assertThat(ran.exitedWith(3).out() + ran.err()).containsIgnoringCase("provisional");
    }
    assertThat(site.runningHubs()).isOne();
  }

  @Test
  void damageToALengthOrToTheHeaderCostsNoRecordAndASectorOnlyItsLog() throws IOException {
    site.start("h0", "h1").add("u0", "60s", 1, 2).exitedWith(0);
    site.add("u1", "60s", 10, 20, 30).exitedWith(0);
    muster("export", site.dir("h0"), "-o", backup).exitedWith(0);
    site.stop("h0", "h1");
    List<Integer> starts = frameStarts();
    int firstLog = starts.get(2);
    byte[] whole = Files.readAllBytes(backup);
    site.start("h2");

    byte[] wiped = whole.clone();
    Arrays.fill(wiped, firstLog - 20, firstLog + 20, (byte) 0);
    assertThat(freshFrom(wiped, "h2")).isEqualTo(3);

    byte[] flipped = whole.clone();
    flipped[20] ^= 1;
    flipped[firstLog + 3] ^= 1;
    assertThat(freshFrom(flipped, "h2")).isEqualTo(2);
  }

  @Test
  void ingestCountsWhatTheHubStoredAndNoMore() throws IOException {
    site.start("h0", "h1").add("u0", "60s", 1, 2, 987_654).exitedWith(0);
    muster("export", site.dir("h0"), "-o", backup).exitedWith(0);
    site.stop("h1");
    byte[] whole = Files.readAllBytes(backup);
    byte[] damaged = whole.clone();
    damaged[new String(whole, ISO_8859_1).indexOf("987654")] ^= 1;

    assertThat(freshFrom(damaged, "h0")).isZero();

    site.stop("h0");
    site.start("h2");
    List<Run> twice = new ArrayList<>();
    try (TransferReader reader = TransferFiles.open(Files.write(backup, whole))) {
      for (Run run = reader.next(); run != null; run = reader.next()) {
        twice.addAll(List.of(run, run));
      }
    }
    assertThat(HubClient.open(site.dir("h2")).ingest(twice).fresh()).isEqualTo(3);
  }

  @Test
  void aRivalRosterForksNothingFromAChangeOrFromADamagedBackup() throws IOException {
    Path second = site.copy("authority", "second");
    Path rival = root.resolve("rival");
    muster("roster", "set", second, "u1", "--region", "south", "-o", rival).exitedWith(0);
    muster("roster", "set", second, "u0", "--region", "south", "-o", rival).exitedWith(0);
    site.start("h2");
    muster("ingest", site.dir("h2"), rival).exitedWith(0);
    muster("export", site.dir("h2"), "-o", backup).exitedWith(3);
    site.stop("h2");
    site.start("h0").sign("set", "u1", "--region", "north").exitedWith(0);
    muster("ingest", site.dir("h0"), site.change).exitedWith(0);

    // The roster's last frame, and the one after it.
    for (int start : frameStarts().subList(3, 5)) {
      byte[] damaged = Files.readAllBytes(backup);
      damaged[start + 5] ^= 1;
      muster("ingest", site.dir("h0"), Files.write(root.resolve("bad"), damaged)).exitedWith(1);
      assertThat(HubClient.open(site.dir("h0")).roster()).hasSize(1);
    }
    assertThat(muster("ingest", site.dir("h0"), rival).exitedWith(1).err())
        .contains("resolve-fork");
    assertThat(HubClient.open(site.dir("h0")).roster()).hasSize(1);
  }

  private void rot(String value) throws IOException {
    Path segment = site.dir("h0").resolve("data/0000000000000000.seg");
    try (RandomAccessFile file = new RandomAccessFile(segment.toFile(), "rw")) {
      file.seek(Files.readString(segment, ISO_8859_1).indexOf(value));
      file.write('0');
    }
  }

  /** Where each frame after the header begins. */
  private List<Integer> frameStarts() throws IOException {
    List<Integer> starts = new ArrayList<>();
    try (TransferReader reader = TransferFiles.open(backup)) {
      do {
        starts.add((int) reader.bytesRead());
      } while (reader.next() != null);
    }
    return starts;
  }

  private int freshFrom(byte[] damaged, String hub) throws IOException {
    Ran ran = muster("ingest", site.dir(hub), Files.write(backup, damaged), "--json");
    return ran.exitedWith(1).json().path("fresh").intValue();
  }
}
