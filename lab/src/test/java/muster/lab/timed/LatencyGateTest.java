package muster.lab.timed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import muster.lab.report.Report;
import muster.lab.report.Summary;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Bounds on time and bytes. The time is virtual, so a run gives the same figures on any machine.
 */
class LatencyGateTest {
  @TempDir Path out;

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # scenario  | p50 ms | p99 ms | ack p99 ms | wire bytes | catch-up s
          peak        |    220 |    450 |        450 |       1.65 |          0
          thin-links  |   1150 |   5500 |       5500 |        2.4 |          0
          overload    |   9000 |  28000 |      28000 |        2.3 |          0
          rejoin      |    200 |    300 |        300 |        2.9 |          9
          longer-path |    230 |   3500 |       3500 |        2.0 |          0
          """)
  void reportToProofStaysWithinItsBounds(
      String name, double p50, double p99, double ackP99, double wire, double catchUpSeconds)
      throws IOException {
    Report report = Plays.play(Plays.scenario(name), Hardware.MEASURED, 2, out);

    String figures = Summary.line(report);
    assertThat(report.violations()).as(figures).isEmpty();
    assertThat(report.reportToProofMs().p50()).as(figures).isLessThanOrEqualTo(p50);
    assertThat(report.reportToProofMs().p99()).as(figures).isLessThanOrEqualTo(p99);
    assertThat(report.ackMs().p99()).as(figures).isLessThanOrEqualTo(ackP99);
    assertThat(report.wireBytesPerPayloadByte()).as(figures).isLessThanOrEqualTo(wire);
    assertThat(report.catchUp()).as(figures).allMatch(each -> each.seconds() <= catchUpSeconds);
  }
}
