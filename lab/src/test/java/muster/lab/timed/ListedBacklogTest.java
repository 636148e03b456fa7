package muster.lab.timed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import muster.lab.report.RunReport;
import muster.lab.wait.Waits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Hubs list backlogs that the others lack. Time is virtual. */
class ListedBacklogTest {
  @TempDir Path out;

  /** One copy takes its holder's uplink about 6 s, and a copy for each peer over 40. */
  @Test
  void oneFromBeforeARestartIsRelayedThoughItsUnitWritesOn() throws IOException {
    RunReport run = play("backlog-and-power-cut");

    assertThat(run.records().saved()).isEqualTo(run.records().made());
    assertThat(run.ackMs().p99()).isLessThan(12_000);
  }

  /** Two are more than may lie, and fewer than save a record. */
  @Test
  void thoseAtTwoRestartedHubsSendNoOtherOverToPulling() throws IOException {
    assertThat(play("backlogs-at-two-hubs").hubLinks().values())
        .allSatisfy(highest -> assertThat(highest.get("feeding")).isZero());
  }

  /** A unit that finds its records at a hub asks only for receipts. Pulls take twice as long. */
  @ParameterizedTest
  @ValueSource(strings = {"backlog-of-a-unit-that-is-back-first", "backlog-of-two-holders"})
  void oneThatFewHubsHoldIsRelayedAfterARestart(String scenario) throws IOException {
    Waits waits = play(scenario).waits();

    assertThat(waits.failed(Waits.Kind.HANGOVER)).as(waits.verdict()).isFalse();
  }

  /**
   * The readers' hubs get each part of it at different times, and must be each other's witnesses.
   */
  @Test
  void freshReadsDoNotWaitForItsThinHolders() throws IOException {
    assertThat(play("thin-island").completeShare()).isEqualTo(1.0);
  }

  private RunReport play(String scenario) throws IOException {
    RunReport run = Plays.play(Plays.scenario(scenario), Hardware.MEASURED, 1, out);
    assertThat(run.violations()).isEmpty();
    return run;
  }
}
