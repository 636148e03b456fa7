package muster.cli.admin;

import static muster.cli.read.RunningCluster.muster;
import static muster.cli.read.RunningCluster.withLongerWaits;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import muster.client.input.RecordJson;
import muster.client.unit.Unit;
import muster.client.unit.UnitOptions;
import org.junit.jupiter.api.Test;

/** A unit whose log the hubs cannot take saves again under its own key. */
class RewriteTest extends OnAFreshCluster {
  @Test
  void pastAGapThatNobodyFillsAndItsRecordsCountOnceIfSomebodyDoes() throws Exception {
    site.start("h0", "h1", "h2");
    site.add("u0", "60s", 1).exitedWith(0);
    site.total("h2");
    Path restored = site.copy("u0", "restored");
    site.stop("h2");
    site.add("u0", "60s", 20).exitedWith(0);
    muster("flush", restored, "--wait=60s").exitedWith(0);
    site.add("restored", "60s", 300).exitedWith(0);
    Path backup = root.resolve("backup");
    muster("export", site.dir("h0"), "-o", backup).exitedWith(0);
    site.stop("h0", "h1");
    site.start("h2");
    site.sign("retire-hub", "h0", "h1", "--crashes=0", "--force", "--hub", site.dir("h2"))
        .exitedWith(0);
    site.submit("h2").exitedWith(0);
    site.add("restored", "0s", 4000).exitedWith(3);
    withLongerWaits(
        wait -> muster("flush", restored, wait).exitedWith(3).err(),
        said -> said.contains("muster carry"));

    Files.writeString(Files.createDirectory(restored.resolve(".carry-killed")).resolve("file"), "");

    assertThat(muster("carry", restored, "--wait=60s").exitedWith(0).err())
        .contains("Records 1 to 1 are no longer");

    site.add("restored", "60s", 50_000).exitedWith(0);
    assertThat(site.total("h2")).isEqualTo(54_301);
    muster("ingest", site.dir("h2"), backup).exitedWith(0);
    assertThat(site.total("h2")).isEqualTo(54_321);
    try (Stream<Path> files = Files.list(restored)) {
      assertThat(files).noneMatch(file -> file.getFileName().toString().startsWith(".carry"));
    }
  }

  @Test
  void asANinthCopy() throws IOException {
    int copies = 9;
    for (int copy = 0; copy < copies; copy++) {
      site.copy("u0", "copy" + copy);
      site.add("copy" + copy, "0", 1 << copy).exitedWith(3);
    }
    site.start("h0", "h1");
    for (int copy = 0; copy < copies - 1; copy++) {
      muster("flush", site.dir("copy" + copy), "--wait=60s").exitedWith(0);
    }
    Path ninth = site.dir("copy8");
    muster("flush", ninth, "--wait=2s").exitedWith(3);

    muster("carry", ninth, "--wait=60s").exitedWith(0);

    muster("flush", ninth, "--wait=60s").exitedWith(0);
    assertThat(site.total("h0")).isEqualTo((1 << copies) - 1);
    assertThat(muster("carry", ninth, "--wait=60s").exitedWith(0).out()).contains("no records");
  }

  @Test
  void thoughItsGrantDeniesOneOfThemAndItsEarlierIdsStayUsed() throws IOException {
    String delivery = "{'kind':'supply','key':'water','op':'add','value':%d,'id':'%s'}";
    site.start("h0", "h1", "h2");
    site.append("u0", "60s", delivery.formatted(1, "first")).exitedWith(0);
    Path away = site.copy("u0", "away");
    site.add("u0", "60s", 20).exitedWith(0);
    try (Unit unit = Unit.open(away, UnitOptions.defaults().withHubs(List.of()))) {
      for (String line :
          List.of(
              "{'kind':'road','key':'R','op':'set','value':1}", delivery.formatted(300, "next"))) {
        unit.append(RecordJson.parse(line.replace('\'', '"')));
      }
    }
    site.sign("set", "u0", "--writes=supply", "--hub", site.dir("h0")).exitedWith(0);
    site.submit("h0").exitedWith(0);
    List.of("h0", "h1", "h2").forEach(site::total);

    assertThat(muster("carry", away, "--wait=60s").exitedWith(1).err()).contains("DENIED");

    assertThat(site.total("h0")).isEqualTo(321);
    assertThat(site.append("away", "60s", delivery.formatted(7, "first")).err()).contains("seq 0");
    assertThat(site.total("h0")).isEqualTo(321);
  }
}
