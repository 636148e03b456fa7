package muster.lab.timed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import muster.cli.cluster.BudgetOptions;
import muster.lab.report.Rejoins;
import muster.lab.report.RunReport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Saving and proving go on, in virtual time. Unit {@code i} reaches hub {@code i} alone. */
class DamagedLinksTest {
  private static final String USUAL =
      """
      {"version": 1, "name": "damaged", "seed": 1, "duration_s": 60, "settle_s": 30,
       "hubs": 5, "hub_cores": 2, "units": 1, "reach": 1, "skew": {"units": 0, "hubs": 0},
       "rate": [[0, 5]], "reads": [{"type": "cover", "per_s": 2}], "links": [], "events": []}
      """;

  private final ObjectMapper json = new ObjectMapper();

  @TempDir Path out;

  @Test
  void aBriefContactWithHubsFarAheadStopsNoSaving() throws IOException {
    RunReport run =
        play(
            100,
            """
            {"units": 5, "settle_s": 5, "preload": [{"records": 100000, "units": "u3", "hubs": "h3-4"}],
             "links": [{"on": "h3-4", "up_mbit": 0.5}],
             "events": [{"at_s": 0, "do": "silent", "on": "u3-4", "for_s": 65},
                        {"at_s": 10, "do": "destroy", "on": "h3-4"}]}
            """);

    assertSavesEveryFewSeconds(run, 10);
  }

  @Test
  void newRecordsAreSavedWhileTheBacklogsOfAHealedSplitCross() throws IOException {
    RunReport run =
        play(
            100,
            """
            {"units": 5, "settle_s": 5,
             "preload": [{"records": 80000, "units": "u3", "hubs": "h3-4"},
                         {"records": 80000, "units": "u0", "hubs": "h0-2"}],
             "links": [{"on": "h3-4", "up_mbit": 0.1, "down_mbit": 0.1}],
             "events": [{"at_s": 0, "do": "silent", "on": "u3-4", "for_s": 65}]}
            """);

    assertSavesEveryFewSeconds(run, 10);
  }

  /** Two hubs save. Only h1 is level with h0, and what is pushed to it for 12 s is lost. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void aLostPushIsMadeUpForWhileMostPeersAreFarBehind(int seed) throws IOException {
    RunReport run =
        play(
            1_000,
            """
            {"seed": %d, "hubs": 4, "settle_s": 5, "preload": [{"records": 20000, "units": "u0", "hubs": "h0-1"}],
             "links": [{"on": "h2-3", "down_mbit": 0.5}, {"on": "h0", "up_mbit": 2}],
             "events": [{"at_s": 10, "do": "partition", "sides": ["h0", "h1"], "for_s": 12}]}
            """
                .formatted(seed),
            _ -> 1);

    assertSavesEveryFewSeconds(run, 30);
  }

  @Test
  void aHubThatIsCatchingUpPushesAgainWhatItKeepsBeyondItsGap() throws IOException {
    RunReport run =
        play(
            1_000,
            """
            {"hubs": 3, "settle_s": 5, "preload": [{"records": 20000, "units": "u0", "hubs": "h1-2"}],
             "links": [{"on": "h0", "down_mbit": 0.5}],
             "events": [{"at_s": 10, "do": "partition", "sides": ["h0", "h1-2"], "for_s": 12}]}
            """);

    assertSavesEveryFewSeconds(run, 30);
  }

  /** Its bundles are first spaced as for a queue. */
  @Test
  void aRouteThatHasGrownLongerIsNotTakenForFullForLong() throws IOException {
    RunReport run =
        play(
            100,
            """
            {"duration_s": 150, "links": [{"on": "h*", "delay_ms": 5}],
             "events": [{"at_s": 0, "do": "destroy", "on": "h3-4"},
                        {"at_s": 0, "do": "partition", "sides": ["h0", "h2"]},
                        {"at_s": 20, "do": "link", "on": "h2", "delay_ms": 300}]}
            """);

    assertThat(run.series().subList(120, 150))
        .extracting(RunReport.Second::ackP99Ms)
        .allMatch(millis -> millis == null || millis < 2_000);
  }

  /** A save needs h3, which h0 reaches through h2 or, after 30 s, through h1. */
  @ParameterizedTest
  @CsvSource({"1, 0.032, 5", "1, 0.032, 50", "1, 0.064, 50", "10, 0.032, 50"})
  void aRouteLeavesAFullSpareLinkOnceAWideOneHasHealed(int seed, double mbit, int rate)
      throws IOException {
    RunReport run =
        play(
            100,
            """
            {"seed": %d, "hubs": 7, "rate": [[0, %d]], "duration_s": 150, "links": [{"on": "h*", "delay_ms": 10}],
             "bottlenecks": [{"between": ["h2", "h3"], "mbit": %s}],
             "events": [{"at_s": 0, "do": "destroy", "on": "h4-6"},
                        {"at_s": 0, "do": "partition", "sides": ["h0-1", "h3"]},
                        {"at_s": 30, "do": "partition", "sides": ["h0", "h3"]}]}
            """
                .formatted(seed, rate, mbit));

    assertThat(run.series().subList(90, 150))
        .extracting(RunReport.Second::ackP99Ms)
        .filteredOn(millis -> millis != null && millis > 600)
        .hasSizeLessThan(10);
  }

  @Test
  void soItDoesWithASeedThatOnceStalled() throws IOException {
    aRouteLeavesAFullSpareLinkOnceAWideOneHasHealed(7, 0.032, 50);
  }

  @Test
  void aSteadyWriterIsSavedByHubsThatLagBehindIt() throws IOException {
    RunReport run =
        play(
            100,
            """
            {"links": [{"on": "h*", "delay_ms": 600}],
             "events": [{"at_s": 0, "do": "partition", "sides": ["h0", "h2-4"]}]}
            """);

    assertThat(run.series().subList(30, 60).stream().mapToLong(RunReport.Second::saved).sum())
        .isGreaterThan(75);
  }

  @ParameterizedTest
  @ValueSource(strings = {"up_mbit", "down_mbit"})
  void theLargestRecordCrossesThinLinks(String thinWay) throws IOException {
    RunReport run =
        play(
            1_000_000,
            """
            {"rate": [[0, 0.02]], "duration_s": 200, "settle_s": 120,
             "links": [{"on": "h*", "%s": 1}]}
            """
                .formatted(thinWay));

    assertThat(run.records().saved()).isPositive().isEqualTo(run.records().made());
    assertThat(run.ackMs().p50()).isLessThan(60_000);
  }

  @Test
  void aUnitThatAddsNothingToAnUnsavedPreloadIsNoViolation() throws IOException {
    RunReport run =
        play(
            100,
            """
            {"rate": [[0, 2]], "units": 2, "skew": {"units": 9, "hubs": 0}, "duration_s": 5,
             "preload": [{"records": 100, "units": "u1", "hubs": "h0"}]}
            """);

    assertThat(run.violations()).isEmpty();
  }

  @Test
  void aFullDiskDoesNotSetThePace() throws IOException {
    RunReport run =
        play(
            1_000,
            """
            {"hubs": 3, "events": [{"at_s": 1, "do": "disk_full", "on": "h2", "for_s": 58},
                                   {"at_s": 10, "do": "burst", "on": "u0", "records": 10000}]}
            """);

    assertThat(run.ackMs().max()).isLessThan(20_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void oneThinHubDoesNotSetThePace(int hubs) throws IOException {
    RunReport run =
        play(
            1_000,
            """
            {"hubs": %d, "settle_s": 300, "links": [{"on": "h*", "delay_ms": 10}, {"on": "h2", "down_mbit": 0.5}],
             "events": [{"at_s": 10, "do": "burst", "on": "u0", "records": 10000}]}
            """
                .formatted(hubs));

    assertThat(run.ackMs().max()).isLessThan(20_000);
  }

  @Test
  void reportsLeaveRoomForRecordsBetweenTwoRegions() throws IOException {
    RunReport run =
        play(
            100,
            """
            {"rate": [[0, 20]], "bottlenecks": [{"between": ["h0-2", "h3-4"], "mbit": 0.256}]}
            """);

    assertThat(run.reportToProofMs().p99()).isLessThan(5_000);
  }

  /**
   * Every pair has a link across, or all but three, or only those with h3. A save needs one far
   * hub.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        """
        {"at_s": 0, "do": "partition", "sides": ["h3", "h5-7"]}
        """,
        """
        {"at_s": 0, "do": "partition", "sides": ["h0-2", "h4-7"]}
        """
      })
  void smallBundlesLeaveRoomForRecordsBetweenTwoRegionsOfFour(String cuts) throws IOException {
    RunReport run =
        play(
            100,
            """
            {"hubs": 8, "rate": [[0, 20]], "duration_s": 90, "links": [{"on": "h*", "delay_ms": 2}],
             "bottlenecks": [{"between": ["h0-3", "h4-7"], "mbit": 0.256}], "events": [%s]}
            """
                .formatted(cuts));

    assertThat(run.violations()).isEmpty();
    assertThat(run.ackMs().p50()).isLessThan(3_000);
    assertThat(run.series().subList(45, 90))
        .extracting(RunReport.Second::ackP99Ms)
        .allMatch(millis -> millis == null || millis < 6_000);
  }

  @Test
  void reportsLeaveRoomForRecordsOnTheDownlinkOfOneHubOfThree() throws IOException {
    RunReport run =
        play(
            300,
            """
            {"hubs": 3, "rate": [[0, 20]], "links": [{"on": "h*", "delay_ms": 5}, {"on": "h2", "down_mbit": 0.256}]}
            """);

    assertThat(run.reportToProofMs().p99()).isLessThan(5_000);
  }

  @ParameterizedTest
  @CsvSource({"0.064, 1000, 1000", "0.512, 5000, 1000", "2, 16, 500000", "0.256, 4, 1000000"})
  void aHubCatchesUpAtAboutTheRateOfItsThinLink(double mbit, int records, int bytes)
      throws IOException {
    RunReport run =
        play(
            bytes,
            """
            {"rate": [[0, 0]], "duration_s": 400, "preload": [{"records": %d, "units": "u0", "hubs": "h0-3"}],
             "links": [{"on": "h*", "delay_ms": 10}, {"on": "h4", "down_mbit": %s}],
             "events": [{"at_s": 0, "do": "kill", "on": "h4", "for_s": 2}]}
            """
                .formatted(records, mbit));

    Rejoins.Rejoin rejoin = requireNonNull(run.rejoins()).hubs().getFirst();
    assertThat(rejoin.records()).isEqualTo(records);
    assertThat(rejoin.timesMinimum()).isLessThan(3.5);
  }

  /** The units are quiet when their paths grow by 290 ms, which looks like a queue. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void unitsThatChangeToASatelliteKeepTheirSpeed(int seed) throws IOException {
    RunReport run =
        play(
            250,
            """
            {"seed": %d, "hubs": 3, "units": 12, "reach": 1, "duration_s": 25, "reads": [],
             "rate": [[0, 20], [3, 20], [8, 250]],
             "links": [{"on": "h*", "delay_ms": 300}, {"on": "u*", "delay_ms": 10, "loss_pct": 5}],
             "events": [{"at_s": 2, "do": "link", "on": "u*", "delay_ms": 300, "jitter_ms": 20}]}
            """
                .formatted(seed));

    assertThat(run.ackMs().p99()).isLessThan(7_000);
  }

  /** Its own link needs 8 s. */
  @ParameterizedTest
  @CsvSource({"1, 0.032, 20000, 1000", "2, 0.128, 20000, 1000", "1, 0.128, 60, 300000"})
  void aDonorBehindAThinPathHoldsUpNoCatchUp(int seed, double mbit, int records, int bytes)
      throws IOException {
    RunReport run =
        play(
            bytes,
            """
            {"seed": %d, "rate": [[0, 0]], "preload": [{"records": %d, "units": "u0", "hubs": "h0-3"}],
             "links": [{"on": "h*", "delay_ms": 20, "down_mbit": 20}],
             "bottlenecks": [{"between": ["h3", "h4"], "mbit": %s}],
             "events": [{"at_s": 0, "do": "kill", "on": "h4", "for_s": 10}]}
            """
                .formatted(seed, records, mbit));

    assertThat(run.catchUp().getFirst().seconds()).isLessThan(25);
  }

  /** Outages of 8 s end its links, and those of 5 s do not. Its first answers are large. */
  @ParameterizedTest
  @CsvSource({"4, 8, 0.5", "4, 8, 5", "3, 5, 0.5"})
  void aHubOnAFlappingLinkCatchesUpInEachContactAfterTheFirstThree(
      int upSeconds, int downSeconds, double mbit) throws IOException {
    int period = upSeconds + downSeconds;
    RunReport run =
        play(
            1_000,
            """
            {"rate": [[0, 0]], "duration_s": 150, "preload": [{"records": %d, "units": "u0", "hubs": "h0-3"}],
             "links": [{"on": "h*", "delay_ms": 20, "down_mbit": 20},
                       {"on": "h4", "down_mbit": %s, "up_mbit": %2$s}],
             "events": [{"at_s": 0, "do": "kill", "on": "h4", "for_s": 10},
                        {"at_s": %d, "do": "partition", "sides": ["h4", "h0-3"],
                         "for_s": %d, "every_s": %d, "times": 8}]}
            """
                .formatted((int) (4_000 * mbit), mbit, 10 + upSeconds, downSeconds, period));

    List<Double> held = requireNonNull(run.rejoins()).heldShare();
    assertThat(IntStream.rangeClosed(3, 8).mapToObj(contact -> held.get(9 + contact * period)))
        .isSorted()
        .doesNotHaveDuplicates();
  }

  @Test
  void aHubWithNearNeighboursProvesWithAFarWitness() throws IOException {
    RunReport run =
        play(
            100,
            """
            {"rate": [[0, 50]], "links": [{"on": "h2-4", "delay_ms": 3000}],
             "events": [{"at_s": 0, "do": "destroy", "on": "h3-4"}]}
            """);

    assertThat(run.reportToProofMs().p99()).isLessThan(20_000);
  }

  @Test
  void hubsThatAreAllFarApartOnLossyLinksKeepUp() throws IOException {
    RunReport run =
        play(
            1_000,
            """
            {"rate": [[0, 10]], "duration_s": 100,
             "links": [{"on": "h*", "delay_ms": 2000, "up_mbit": 2, "down_mbit": 2, "loss_pct": 2}]}
            """);

    assertThat(run.records().saved()).isEqualTo(run.records().made());
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.001, 0.008})
  void aLinkThatIsAliveAndCarriesNextToNothingIsRoutedAround(double mbit) throws IOException {
    RunReport run =
        play(
            100,
            """
            {"duration_s": 160, "bottlenecks": [{"between": ["h0", "h2"], "mbit": %s}],
             "links": [{"on": "h*", "delay_ms": 20}], "events": [{"at_s": 0, "do": "destroy", "on": "h3-4"}]}
            """
                .formatted(mbit));

    assertThat(run.violations()).isEmpty();
    assertThat(run.ackMs().p50()).isLessThan(1_000);
    assertThat(run.ackMs().max()).isLessThan(25_000);
  }

  @Test
  void aHubWhoseLinkFadesAndDiesDoesNotGoOnAtTheFadedRate() throws IOException {
    RunReport run =
        play(
            1_000,
            """
            {"rate": [[0, 50]], "duration_s": 70, "links": [{"on": "h*", "delay_ms": 40, "up_mbit": 10}],
             "events": [{"at_s": 10, "do": "link", "on": "h0", "up_mbit": 0.008, "for_s": 20},
                        {"at_s": 29, "do": "partition", "sides": ["h0", "h1-4"], "for_s": 21}]}
            """);

    assertThat(run.series().get(60).ackP99Ms()).isLessThan(1_000);
  }

  @Test
  void aBacklogCrossesHubsThatAreAllFarApart() throws IOException {
    RunReport run =
        play(
            1_000,
            """
            {"rate": [[0, 0.5]], "duration_s": 30, "settle_s": 400,
             "links": [{"on": "h*", "delay_ms": 2000, "up_mbit": 2, "down_mbit": 2, "loss_pct": 1}],
             "events": [{"at_s": 20, "do": "burst", "on": "u0", "records": 8000}]}
            """);

    assertThat(run.records().saved()).isEqualTo(run.records().made());
  }

  @Test
  void receiptsDoNotOutrunAUnitsThinDownlink() throws IOException {
    RunReport run =
        play(
            100,
            """
            {"hubs": 9, "rate": [[0, 10]], "settle_s": 100,
             "links": [{"on": "h*", "delay_ms": 20}, {"on": "u*", "delay_ms": 100, "down_mbit": 0.024}]}
            """);

    assertThat(run.ackMs().max()).isLessThan(10_000);
  }

  /** Its link needs 20 s for the backlog, and new records take a quarter of it meanwhile. */
  @Test
  void aThinUnitSendsItsBacklogWhileItGoesOnWriting() throws IOException {
    RunReport run =
        play(
            500,
            """
            {"rate": [[0, 2]], "duration_s": 150,
             "links": [{"on": "u*", "delay_ms": 300, "up_mbit": 0.032, "down_mbit": 0.032, "loss_pct": 2}],
             "events": [{"at_s": 5, "do": "silent", "on": "u0", "for_s": 80}]}
            """);

    assertThat(run.violations()).isEmpty();
    assertThat(run.series().subList(135, 150))
        .extracting(RunReport.Second::ackP99Ms)
        .allMatch(millis -> millis == null || millis < 5_000);
  }

  /** Its link needs 64 s for the records of these 40. */
  @Test
  void aSaveThatNeedsAHubThatCannotKeepUpComesAtThatHubsPace() throws IOException {
    RunReport run =
        play(
            1_000,
            """
            {"rate": [[0, 50]], "duration_s": 40, "settle_s": 120,
             "links": [{"on": "h*", "delay_ms": 20}, {"on": "h2", "delay_ms": 300, "down_mbit": 0.256}],
             "events": [{"at_s": 0, "do": "destroy", "on": "h3-4"}]}
            """);

    assertThat(run.violations()).isEmpty();
    assertThat(run.records().saved()).isEqualTo(run.records().made());
  }

  /** Two hubs can save, and their links carry about half of what their units write. */
  @ParameterizedTest
  @CsvSource({"0.25, 100, 1", "100, 0.25, 1", "100, 0.25, 2"})
  void anIslandThatSavesTooSlowlyStillAcceptsEveryRecord(
      double uplinkMbit, double betweenMbit, int reach) throws IOException {
    RunReport run =
        play(
            1_000,
            """
            {"hubs": 4, "units": 8, "reach": %d, "rate": [[0, 200]], "duration_s": 45, "settle_s": 60,
             "links": [{"on": "h*", "delay_ms": 30}], "bottlenecks": [{"between": ["h0", "h1"], "mbit": %s}],
             "events": [{"at_s": 2, "do": "partition", "sides": ["h0-1", "h2-3"], "for_s": 40},
                        {"at_s": 2, "do": "link", "on": "h0-1", "up_mbit": %s, "for_s": 40}]}
            """
                .formatted(reach, betweenMbit, uplinkMbit),
            _ -> 1);

    assertThat(run.violations()).isEmpty();
    assertThat(run.records().saved()).isEqualTo(run.records().made());
  }

  @Test
  void soItDoesWithThinUplinksAndUnitsThatMove() throws IOException {
    anIslandThatSavesTooSlowlyStillAcceptsEveryRecord(0.25, 100, 2);
  }

  private static void assertSavesEveryFewSeconds(RunReport run, int fromSecond) {
    for (int from = fromSecond; from < 60; from += 5) {
      assertThat(run.series().subList(from, from + 5))
          .as("from second %d", from)
          .anyMatch(second -> second.saved() > 0);
    }
  }

  private RunReport play(int recordBytes, String changes) throws IOException {
    return play(recordBytes, changes, hubs -> hubs / 2);
  }

  private RunReport play(int recordBytes, String changes, IntUnaryOperator crashesOfHubs)
      throws IOException {
    ObjectNode scenario = json.readValue(USUAL, ObjectNode.class);
    scenario.setAll(json.readValue(changes, ObjectNode.class));
    ObjectNode kind = scenario.putArray("kinds").addObject();
    kind.put("name", "note").put("op", "log").put("share", 1).put("keys", 100).put("skew", 0);
    kind.putArray("bytes").add(recordBytes).add(recordBytes);
    int hubs = scenario.get("hubs").intValue();
    return new Playback(
            BudgetOptions.quorum(hubs, crashesOfHubs.applyAsInt(hubs), 0), Hardware.MEASURED, 1)
        .play(scenario.toString(), out, _ -> {});
  }
}
