package muster.cli.admin;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import muster.client.unit.Unit;
import muster.client.unit.UnitOptions;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A unit's corrections mean after {@code carry} what they meant before it. */
class CarriedCorrectionsTest {
  @Test
  void twoThatWereMadeInTurnAreInNoDoubt(@TempDir Path root) throws Exception {
    try (AdministeredCluster site = new AdministeredCluster(root).start("h0", "h1")) {
      site.add("u0", "60s", 60, 40).exitedWith(0);
      for (int truth : new int[] {110, 120}) {
        site.append("u1", "60s", "{'kind':'supply','key':'Water','op':'add','value':10}")
            .exitedWith(0);
        resolve(site, "u0", truth);
      }
      succeed(site, "new", 1);

      muster("carry", site.dir("u0"), site.dir("new"), "--wait", "60s").exitedWith(0);

      JsonNode water = water(site);
      assertThat(water.at("/results/0/value").asInt()).isEqualTo(120);
      assertThat(water.path("doubts")).isEmpty();
    }
  }

  @Test
  void oneThatWasMadeBeforeTheCarryIsInDoubtAfterIt(@TempDir Path root) throws Exception {
    try (AdministeredCluster site = new AdministeredCluster(root).start("h0", "h1")) {
      site.add("u0", "60s", 100).exitedWith(0);
      site.append("u1", "60s", "{'kind':'supply','key':'Water','op':'add','value':10}")
          .exitedWith(0);
      succeed(site, "new", 0);
      resolve(site, "u1", 110);
      assertThat(water(site).path("doubts")).isEmpty();

      muster("carry", site.dir("u0"), site.dir("new"), "--wait", "60s").exitedWith(0);

      assertThat(water(site).at("/doubts/0/cause").asText()).isEqualTo("corrected_twice");
      resolve(site, "u1", 110);
      assertThat(water(site).at("/results/0/value").asInt()).isEqualTo(110);
      assertThat(water(site).path("doubts")).isEmpty();
    }
  }

  @Test
  void itStaysInDoubtAfterASecondCarryFromAnOutboxThatLacksItsStart(@TempDir Path root)
      throws Exception {
    try (AdministeredCluster site = new AdministeredCluster(root).start("h0", "h1")) {
      Path hub = site.dir("h0");
      FieldRecord photo =
          FieldRecord.of(
              "photo", "p", Op.LOG, 0, "", List.of(), new byte[] {'1'}, new byte[900_000]);
      try (Unit unit = Unit.open(site.dir("u0"))) {
        unit.append(Collections.nCopies(4, photo));
      }
      site.add("u0", "60s", 100).exitedWith(0);
      site.append("u1", "60s", "{'kind':'supply','key':'Water','op':'add','value':10}")
          .exitedWith(0);
      succeed(site, "second", 0);
      resolve(site, "u1", 110);
      muster("carry", site.dir("u0"), site.dir("second"), "--wait", "60s").exitedWith(0);
      try (Unit unit = Unit.open(site.dir("second"), UnitOptions.defaults().withKeptBytes(0))) {
        assertThat(unit.flush(Duration.ofSeconds(60)).unsaved()).isZero();
      }
      assertThat(site.dir("second").resolve("data/outbox-000000000000000000")).doesNotExist();
      succeed(site, "third", 4);

      muster("carry", site.dir("second"), site.dir("third"), "--hub", hub, "--wait", "60s")
          .exitedWith(0);

      assertThat(water(site).at("/results/0/value").asInt()).isEqualTo(210);
      assertThat(water(site).at("/doubts/0/cause").asText()).isEqualTo("corrected_twice");
    }
  }

  private static void succeed(AdministeredCluster site, String folder, int keep) {
    site.total("h0");
    site.sign("revoke", "u0", "--keep", keep, "--hub", site.dir("h0")).exitedWith(0);
    site.sign("add", "--name", "u0", "--request", site.keygen(folder)).exitedWith(0);
    site.submit("h0").exitedWith(0);
    site.join(folder, 0).exitedWith(0);
  }

  private static void resolve(AdministeredCluster site, String unit, int truth) {
    muster(
            "resolve",
            site.dir(unit),
            "--hub",
            site.dir("h0"),
            "--kind=supply",
            "--key=water",
            "--value=" + truth,
            "--fresh=60s",
            "--wait=60s")
        .exitedWith(0);
  }

  private static JsonNode water(AdministeredCluster site) {
    return muster("query", site.dir("h0"), "--kind=supply", "--key=water", "--fresh=60s", "--json")
        .json();
  }
}
