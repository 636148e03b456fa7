package muster.cli.admin;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import muster.client.attach.AttachmentFolder;
import muster.client.unit.SecondOutbox;
import muster.client.unit.Unit;
import muster.client.unit.UnitFolder;
import muster.client.unit.UnitOptions;
import org.junit.jupiter.api.Test;

/** The second outbox of a carry, and the notes of the first, keep apart. */
class SecondOutboxTest extends OnAFreshCluster {
  private static final String SURVEY =
      "{'kind':'survey','key':'s','op':'set','value':'%s'}".formatted("x".repeat(6_000));

  @Test
  void aCarryThatStopsKeepsTheUnsentFilesAndLeavesNothingBehind() throws IOException {
    Path photo = Files.writeString(root.resolve("photo"), "pixels");
    site.append(
            "u0",
            "0s",
            "{'kind':'road','key':'R1','op':'set','value':1,'attach':['%s']}".formatted(photo))
        .exitedWith(3);
    site.start("h0", "h1");
    UnitFolder folder = UnitFolder.read(site.dir("u0"));

    SecondOutbox second = SecondOutbox.create(folder);
    try (Unit unit = second.open(folder, UnitOptions.defaults(), Duration.ofSeconds(60))) {
      assertThat(unit.settle(Duration.ofSeconds(60))).isNull();
    }

    assertThat(new AttachmentFolder(folder.path()).unsaved().files()).hasSize(1);
    muster("flush", folder.path(), "--wait=60s").exitedWith(0);
    assertThat(second.path()).doesNotExist();
  }

  @Test
  void theQuotaOfTheNewLogLeavesOutTheOld() throws IOException {
    site.start("h0", "h1").total("h0");
    site.sign("set", "u0", "--quota=10KB", "--hub", site.dir("h0")).exitedWith(0);
    site.submit("h0").exitedWith(0);
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);
    site.stop("h0", "h1");
    site.append("u0", "0s", SURVEY).exitedWith(3);
    site.start("h0", "h1");

    muster("carry", site.dir("u0"), "--wait=60s").exitedWith(0);

    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);
    assertThat(site.append("u0", "60s", SURVEY).exitedWith(2).err()).contains("quota");
  }
}
