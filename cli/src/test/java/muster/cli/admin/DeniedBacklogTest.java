package muster.cli.admin;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import muster.client.attach.FileState;
import muster.client.unit.Unit;
import muster.client.unit.UnitFolder;
import muster.client.unit.UnitOptions;
import muster.client.unit.UnitStatus;
import muster.client.unit.WriteState;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A unit's grant is narrowed while it is away, and every second record that it queued is denied.
 */
class DeniedBacklogTest extends OnAFreshCluster {
  private static final String REPORT = "{'kind':'%s','key':'k','op':'set','value':1}";
  private static final Duration WAIT = Duration.ofSeconds(60);

  @BeforeEach
  void queueAndNarrow() throws IOException {
    site.append(
            "u0",
            "0s",
            IntStream.range(0, 140)
                .mapToObj(at -> REPORT.formatted(at % 2 == 0 ? "weather" : "road"))
                .toArray(String[]::new))
        .exitedWith(3);
    site.start("h0", "h1", "h2").total("h0");
    site.sign("set", "u0", "--writes=weather", "--hub", site.dir("h0")).exitedWith(0);
    site.submit("h0").exitedWith(0);
    List.of("h0", "h1", "h2").forEach(site::total);
  }

  @Test
  void theAppendThatSendsThemSaysSoAndTheNextFlushFailsOnce() throws IOException {
    assertThat(site.append("u0", "60s", REPORT.formatted("weather")).exitedWith(0).err())
        .contains("DENIED: 70 earlier records");

    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(1);
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);
  }

  @Test
  void aStoredRulingIsNoEvidenceSinceItsRosterMayBeOlder() throws IOException {
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(1);

    try (Unit unit = Unit.open(site.dir("u0"), UnitOptions.defaults().withHubs(List.of()))) {
      assertThat(unit.awaitOutcome(List.of(138L), Duration.ZERO).state())
          .isEqualTo(WriteState.UNJUDGED);
    }
  }

  @Test
  void aCommandThatWaitsWhileAnotherSendsLearnsOfTheGrant() throws IOException {
    UnitFolder beforeTheGrant = UnitFolder.read(site.dir("u0"));
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(1);

    assertThat(WriteState.of(UnitStatus.stored(beforeTheGrant), 139, 140, FileState.SAVED))
        .isEqualTo(WriteState.DENIED);
  }

  @Test
  void aRecordBeforeTheLatestDenialsIsStillJudged() throws IOException {
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(1);

    try (Unit unit = Unit.open(site.dir("u0"))) {
      assertThat(unit.settle(WAIT)).isNull();
      assertThat(unit.awaitOutcome(List.of(0L, 138L), WAIT).state()).isEqualTo(WriteState.SAVED);
      assertThat(unit.awaitOutcome(List.of(0L, 1L), WAIT).state()).isEqualTo(WriteState.DENIED);
    }
  }
}
