package muster.lab.timed;

import static java.util.stream.Collectors.joining;
import static muster.lab.timed.Plays.median;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import muster.lab.report.RunReport;
import muster.lab.report.Summary;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Bounds on time and bytes. The time is virtual, so a run gives the same figures on any machine.
 * Any change of timing reshuffles the tail of one run, so each bound is on the median of many
 * seeds, and of more where it lies close to that median.
 */
class LatencyGateTest {
  @TempDir Path out;

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # scenario  | seeds | p50 ms | p99 ms | ack p99 ms | wire bytes | catch-up s
          peak        |    81 |    205 |    300 |        345 |       1.56 |          0
          thin-links  |    81 |    900 |   2735 |       2525 |        2.3 |          0
          overload    |     9 |   5300 |  17800 |      17850 |       1.85 |          0
          rejoin      |     9 |    187 |    265 |        270 |       2.65 |        8.3
          sole-holder |     9 |    212 |    450 |        469 |        5.6 |        3.1
          longer-path |     9 |    208 |   1000 |       1060 |        1.8 |          0
          hub-dies    |    81 |    200 |    310 |        300 |       1.47 |          0
          """)
  void reportToProofStaysWithinItsBounds(
      String name,
      int seeds,
      double p50,
      double p99,
      double ackP99,
      double wire,
      double catchUpSeconds) {
    List<RunReport> runs = Plays.playSeeds(name, seeds, out);

    String figures = runs.stream().map(Summary::line).collect(joining("\n"));
    assertThat(runs).as(figures).allMatch(run -> run.violations().isEmpty());
    assertThat(median(runs, run -> run.reportToProofMs().p50()))
        .as(figures)
        .isLessThanOrEqualTo(p50);
    assertThat(median(runs, run -> run.reportToProofMs().p99()))
        .as(figures)
        .isLessThanOrEqualTo(p99);
    assertThat(median(runs, run -> run.ackMs().p99())).as(figures).isLessThanOrEqualTo(ackP99);
    assertThat(median(runs, RunReport::wireBytesPerPayloadByte))
        .as(figures)
        .isLessThanOrEqualTo(wire);
    assertThat(median(runs, LatencyGateTest::catchUpSeconds))
        .as(figures)
        .isLessThanOrEqualTo(catchUpSeconds);
  }

  private static double catchUpSeconds(RunReport run) {
    return run.catchUp().stream().mapToDouble(RunReport.CatchUp::seconds).max().orElse(0);
  }
}
