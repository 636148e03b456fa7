package muster.lab.timed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import muster.cli.cluster.BudgetOptions;
import muster.lab.report.RunReport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Half of the units come back at once, each with a backlog that fits one batch. Time is virtual.
 */
class ReturningCrowdTest {
  @Test
  void unitsThatStayedDoNotWaitForThoseThatReturn(@TempDir Path out) throws IOException {
    RunReport run = Plays.play(Plays.scenario("crowd-returns"), Hardware.MEASURED, 1, out);

    assertThat(run.violations()).isEmpty();
    assertThat(run.backlogSavedMs().count()).isEqualTo(600);
    assertThat(run.backlogSavedMs().p99()).isLessThan(10_000);
    assertThat(run.during())
        .filteredOn(during -> during.circumstance().equals("others_returning"))
        .singleElement()
        .satisfies(others -> assertThat(others.ackMs().p99()).isLessThan(700));
  }

  /** The processors are quick, so that hubs are warm enough to take all the handshakes at once. */
  @Test
  void overFiveHundredDialsAtEachHubHardlyDelayThem(@TempDir Path out) throws IOException {
    RunReport run =
        new Playback(BudgetOptions.quorum(3, 1, 0), new Hardware(0.3, 200, 1), 1)
            .play(Plays.scenario("crowd-dials").toString(), out, _ -> {});

    assertThat(run.violations()).isEmpty();
    assertThat(run.backlogSavedMs().p99()).isLessThan(2_500);
    assertThat(ackP99(run, "others_returning")).isLessThan(1.2 * ackP99(run, "peak"));
  }

  private static double ackP99(RunReport run, String circumstance) {
    return run.during().stream()
        .filter(during -> during.circumstance().equals(circumstance))
        .map(during -> requireNonNull(during.ackMs().p99()))
        .findAny()
        .orElseThrow();
  }
}
