package muster.lab.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import muster.lab.LabMain;
import muster.lab.sim.Simulation.Extra;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final long SEEDS = 200;

  /** Any change of timing gives a seed another run, so each fault needs a scripted test too. */
  private static final long[] ONCE_FAILED = {
    43, 58, 65, 72, 189, 212, 217, 370, 387, 667, 1785, 1798, 2621, 88, 5306, 8423, 14089, 18354,
    18425, 18751, 25232, 25771, 28542, 28873, 35670, 35754, 36792, 39559, 45492, 48951, 51792,
    52091, 54317, 55387, 55823, 57328, 60662, 62406, 64262, 69958, 71219, 77235, 79586, 82132,
    82637, 86170, 90968, 92861, 94515, 95308, 99796, 41484, 298, 1526, 2292, 9057, 11762, 83927
  };

  @Test
  void everyPromiseHoldsAndTheFaultsReachTheRarePaths() {
    RarePaths rarePaths = run(LongStream.rangeClosed(1, SEEDS));

    assertThat(String.join("\n", rarePaths.counts().keySet()))
        .contains(
            "a complete read",
            "a provisional read",
            "a historical read",
            "a saver changed sides with no data",
            "Routed",
            "Fill",
            "has forked",
            "are damaged; fetching good copies",
            "the disk takes writes again",
            "since its disk is empty",
            "since a peer has an inventory that is newer than its disk",
            "has recovered from its loss",
            "has taken over for epoch",
            "retired hubs were switched off",
            "nearly all hubs were replaced",
            "the authority declared a loss",
            "the roster rotted",
            "a retired hub returned",
            "a hub was set up again",
            "the last batch rotted",
            "more than f disks were lost",
            "since the authority has declared the loss",
            "a unit followed a branch that no hub holds",
            "ResolveFork",
            "Revoke");
  }

  @Test
  void theyHoldWhileRecordsAreErased() {
    assertThat(
            String.join("\n", run(LongStream.rangeClosed(1, 60), Extra.ERASING).counts().keySet()))
        .contains("a hub took an erased record", "ResolveFork", "since its disk is empty");
  }

  @Test
  void theyHoldWhileGrantsChange() {
    assertThat(
            String.join("\n", run(LongStream.rangeClosed(1, 40), Extra.GRANTING).counts().keySet()))
        .contains("a record was shown as denied", "ResolveFork", "has forked");
  }

  @Test
  void savedAttachmentsOutliveTheHubsThatMayBeStopped() {
    assertThat(
            String.join(
                "\n", run(LongStream.rangeClosed(1, 30), Extra.ATTACHING).counts().keySet()))
        .contains(
            "a saved attachment was looked for", "nearly all hubs were replaced", "RelayHandOver");
  }

  @Test
  void everySeedThatOnceFailedPasses() {
    run(LongStream.of(ONCE_FAILED));
    run(LongStream.of(5014492, 5015099, 5015313, 5015519, 5015620), Extra.ERASING, Extra.GRANTING);
    run(LongStream.of(93002641), Extra.ATTACHING);
    run(LongStream.of(9300468), Extra.ERASING, Extra.GRANTING, Extra.ATTACHING);
  }

  @Test
  void aHandOverOfSharesStaysDoneAfterAnOldDiskAndAReadError() {
    run(LongStream.of(9420571), Extra.ERASING, Extra.GRANTING, Extra.ATTACHING);
  }

  @Test
  void aSeedGivesOneRun() {
    assertThat(trace(7)).isEqualTo(trace(7)).isNotEqualTo(trace(8));
  }

  /** Each JVM has its own identity hashes, and its own order for immutable sets and maps. */
  @Test
  void aSeedGivesTheSameRunInAnotherProcess() throws IOException, InterruptedException {
    Process other =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                LabMain.class.getName(),
                "sim",
                "--seeds=1..4",
                "--trace")
            .redirectErrorStream(true)
            .start();
    String printed = new String(other.getInputStream().readAllBytes(), UTF_8);

    assertThat(other.waitFor()).as(printed).isZero();
    for (long seed = 1; seed <= 4; seed++) {
      assertThat(printed).contains(String.join("\n", trace(seed)));
    }
  }

  private static List<String> trace(long seed) {
    List<String> lines = new ArrayList<>();
    Simulation.run(seed, lines::add);
    return lines;
  }

  private static RarePaths run(LongStream seeds, Extra... extras) {
    List<Simulation.Outcome> outcomes =
        seeds.parallel().mapToObj(seed -> Simulation.run(seed, Set.of(extras), _ -> {})).toList();
    assertThat(outcomes)
        .filteredOn(outcome -> outcome.failure() != null)
        .extracting(outcome -> "seed " + outcome.seed() + ": " + outcome.failure())
        .isEmpty();
    RarePaths rarePaths = new RarePaths();
    outcomes.forEach(outcome -> rarePaths.addAll(outcome.rarePaths()));
    return rarePaths;
  }
}
