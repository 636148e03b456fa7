package muster.cli.admin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static muster.cli.read.RunningCluster.eventually;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import muster.hub.HubFolder;
import muster.protocol.replica.Branch;
import muster.protocol.replica.DamagedException;
import muster.protocol.view.Holdings;
import muster.testkit.DiskCopies;
import org.junit.jupiter.api.Test;

/** A record has rotted at every hub, and the authority has given up the rest of its log. */
class GivenUpLogTest extends OnAFreshCluster {
  private static final String MARK = "a word that will rot";
  private static final String[] HUBS = {"h0", "h1", "h2"};

  @Test
  void theUnitCarriesItsLaterRecordsAndTheirProtectedFilesCanBeFetched() throws Exception {
    site.start(HUBS);
    site.sign("kind", "casualty", "--erasable").exitedWith(0);
    site.submit("h0").exitedWith(0);
    site.add("u0", "60s", 1).exitedWith(0);
    Path unit = site.copy("u0", "restored");
    site.append("u0", "60s", "{'kind':'note','key':'n','op':'set','value':'%s'}".formatted(MARK))
        .exitedWith(0);
    muster("flush", unit, "--wait=60s").exitedWith(0);
    Path photo = Files.writeString(root.resolve("photo"), "pixels");
    site.append(
            "restored",
            "60s",
            "{'kind':'casualty','key':'C','op':'set','value':3,'attach':['%s']}".formatted(photo))
        .exitedWith(0);
    giveUpFromTheMark();

    muster("carry", unit, "--wait=60s").exitedWith(0);

    JsonNode report =
        muster("query", site.dir("h0"), "--kind=casualty", "--fresh=60s", "--json")
            .exitedWith(0)
            .json()
            .at("/results/0");
    String listed = report.at("/attachments/0/sha256").asText();
    String record = "--record=" + report.findPath("record_id").asText();
    muster("fetch", site.dir("h0"), listed, record, "-o", root.resolve("fetched")).exitedWith(0);
    assertThat(root.resolve("fetched")).hasSameBinaryContentAs(photo);
  }

  private void giveUpFromTheMark() throws Exception {
    for (String hub : HUBS) {
      site.total(hub);
    }
    site.stop(HUBS);
    for (String hub : HUBS) {
      // A log that has been idle for a while has columns, from which the hubs would mend it.
      DiskCopies.delete(HubFolder.open(site.dir(hub)).columns());
      Path segment = site.firstSegment(hub);
      Files.writeString(
          segment,
          Files.readString(segment, ISO_8859_1).replace(MARK, "x".repeat(MARK.length())),
          ISO_8859_1);
    }
    site.start(HUBS);
    for (String hub : HUBS) {
      Holdings held = site.view(hub).holdings();
      Branch log = held.branches(held.roster().unitNamed("u0").id()).getFirst();
      assertThatThrownBy(() -> log.read(1, 2, 1)).isInstanceOf(DamagedException.class);
    }
    site.sign("set", "--force", "--give-up").exitedWith(0);
    // Hubs wait max_age for a copy.
    muster("roster", "submit", site.dir("h0"), site.change, "--wait=10m").exitedWith(0);
    long unit = site.view("h0").roster().unitNamed("u0").id();
    for (String hub : HUBS) {
      eventually(() -> Branch.longest(site.view(hub).holdings().branches(unit)), size -> size == 1);
    }
  }
}
