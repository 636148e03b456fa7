package muster.lab.timed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import muster.cli.cluster.BudgetOptions;
import muster.lab.history.History;
import muster.lab.history.Observation;
import muster.lab.report.CheckCommand;
import muster.lab.report.RunReport;
import muster.lab.scenario.Scenario;
import muster.lab.scenario.ScenarioFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Large records cross a hub's thin link that keeps breaking, one way or the other, on the real
 * transport in virtual time. {@code -Dmuster.seeds=N} plays more draws.
 */
class LargeRecordsTest {
  /** Long enough to end the simulated connections. */
  private static final int CUT_SECONDS = 10;

  /** Of the link's time, for each second that the records themselves need of it. */
  private static final int MOST_TIMES = 5;

  private static final int SLACK_SECONDS = 90;

  /**
   * What handshakes and inventories take of the link, for each peer and each time that it is up.
   */
  private static final int UPKEEP_BYTES = 15_000;

  /**
   * The link is that of {@code h0}, and each unit writes one record.
   *
   * @param lie that of the last hub, or an empty text
   */
  record Draw(
      int seed,
      int hubs,
      boolean outward,
      int kilobits,
      int upSeconds,
      int records,
      int recordBytes,
      String lie) {
    static Draw of(int seed) {
      SplittableRandom random = new SplittableRandom(seed);
      int hubs = random.nextInt(3, 8);
      int kilobits = 32 << random.nextInt(4);
      int upSeconds = random.nextInt(12, 30);
      // Each record needs the link for longer than it stays up.
      int recordBytes = (int) (random.nextDouble(1.1, 4) * upSeconds * kilobits * 125);
      return new Draw(
          seed,
          hubs,
          seed % 2 == 1,
          kilobits,
          upSeconds,
          random.nextInt(1, 4),
          Math.min(1_000_000, recordBytes),
          hubs < 6 ? "" : List.of("", "withhold", "corrupt").get(random.nextInt(3)));
    }

    int linkSeconds() {
      return records * recordBytes / (kilobits * 125);
    }

    /** The time in which the link is up for as long as the records may take. */
    int seconds() {
      return (MOST_TIMES * linkSeconds() + SLACK_SECONDS) * (upSeconds + CUT_SECONDS) / upSeconds;
    }

    Scenario scenario() {
      String liar =
          ", {\"at_s\": 0, \"do\": \"lie\", \"on\": \"h%d\", \"mode\": \"%s\"}"
              .formatted(hubs - 1, lie);
      return ScenarioFile.parse(
          String.format(
              Locale.ROOT,
              """
              {"version": 1, "name": "modem", "seed": %d, "duration_s": %d, "settle_s": 1,
               "hubs": %d, "hub_cores": 2, "units": %d, "reach": 1, "skew": {"units": 0, "hubs": 0},
               "kinds": [{"name": "outline", "op": "log", "share": 1, "keys": 1, "skew": 0, "bytes": [%d, %<d]}],
               "rate": [[0, 0]], "reads": [],
               "links": [{"on": "h*", "delay_ms": 40}, {"on": "h0", "%s_mbit": %.3f}],
               "events": [{"at_s": 0, "do": "move", "on": "u*", "to": "%s"},
                          {"at_s": 3, "do": "burst", "on": "u*", "records": 1},
                          {"at_s": 4, "do": "partition", "sides": ["h0", "h1-%d"], "for_s": %d, "every_s": %d, "times": %d}%s]}
              """,
              seed,
              seconds(),
              hubs,
              records,
              recordBytes,
              outward ? "up" : "down",
              kilobits / 1000.0,
              outward ? "h0" : "h1",
              hubs - 1,
              CUT_SECONDS,
              upSeconds + CUT_SECONDS,
              (seconds() - 5) / (upSeconds + CUT_SECONDS),
              lie.isEmpty() ? "" : liar));
    }
  }

  static List<Draw> draws() {
    return IntStream.rangeClosed(1, Integer.getInteger("muster.seeds", 8))
        .mapToObj(Draw::of)
        .toList();
  }

  @ParameterizedTest
  @MethodSource("draws")
  void everyHubGetsThemAndFewBytesCrossTwice(Draw draw) {
    Scenario scenario = draw.scenario();
    int liars = draw.hubs() < 6 ? 0 : 1;
    History history =
        new TimedRun(scenario, BudgetOptions.quorum(draw.hubs(), 1, liars), Hardware.MEASURED)
            .play(1, _ -> {});

    long payloadBytes = (long) draw.records() * draw.recordBytes();
    long[] storedBytes = new long[draw.hubs()];
    long linkBytes = 0;
    int seconds = 0;
    for (Observation.Metered second : secondsOf(history)) {
      if (IntStream.range(0, draw.hubs()).anyMatch(hub -> storedBytes[hub] < payloadBytes)) {
        String way = draw.outward() ? "up_bytes" : "down_bytes";
        linkBytes += second.hub() == 0 ? second.figures().getOrDefault(way, 0L) : 0;
        seconds += second.hub() == 0 ? 1 : 0;
      }
      storedBytes[second.hub()] += second.figures().getOrDefault("stored_record_bytes", 0L);
    }
    assertThat(IntStream.range(0, draw.hubs())).allMatch(hub -> storedBytes[hub] >= payloadBytes);
    long links = (draw.hubs() - 1L) * Math.ceilDiv(seconds, draw.upSeconds() + CUT_SECONDS);
    // A false record is found out only once it is whole.
    int times = draw.lie().equals("corrupt") ? 4 : 3;
    assertThat(linkBytes).isLessThan(times * payloadBytes + links * UPKEEP_BYTES);
    assertThat(CheckCommand.report(scenario, history).records().saved()).isEqualTo(draw.records());
  }

  @Test
  void otherUnitsRecordsPassALargeOne() {
    RunReport run =
        new Playback(BudgetOptions.quorum(3, 1, 0), Hardware.MEASURED, 1)
            .play(
                """
                {"version": 1, "name": "modem", "seed": 1, "duration_s": 200, "settle_s": 400,
                 "hubs": 3, "hub_cores": 2, "units": 100, "reach": 1, "skew": {"units": 0, "hubs": 0},
                 "kinds": [{"name": "outline", "op": "log", "share": 0.04, "keys": 1, "skew": 0, "bytes": [250000, 250000]},
                           {"name": "road", "op": "log", "share": 0.96, "keys": 1, "skew": 0, "bytes": [200, 200]}],
                 "rate": [[0, 0], [20, 0], [21, 0.5]], "reads": [],
                 "links": [{"on": "h*", "delay_ms": 40}, {"on": "h0", "up_mbit": 0.128}],
                 "events": [{"at_s": 0, "do": "move", "on": "u*", "to": "h0"}]}
                """);

    assertThat(run.ackMs().max()).as("a large record was drawn").isGreaterThan(15_000);
    assertThat(run.ackMs().p50()).isLessThan(1_000);
    assertThat(run.violations()).isEmpty();
  }

  private static List<Observation.Metered> secondsOf(History history) {
    return history.observations().stream()
        .filter(Observation.Metered.class::isInstance)
        .map(Observation.Metered.class::cast)
        .sorted((one, other) -> Long.compare(one.atMillis(), other.atMillis()))
        .toList();
  }
}
