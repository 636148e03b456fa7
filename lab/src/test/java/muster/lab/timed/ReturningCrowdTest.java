package muster.lab.timed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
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
}
