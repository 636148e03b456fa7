package muster.lab.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import muster.lab.history.ClusterFacts;
import muster.lab.history.History;
import muster.lab.history.Observation.MachineUse;
import muster.lab.history.Observation.MachineUse.Cores;
import muster.lab.history.Observation.Usage;
import muster.lab.report.RunReport.MachineLoad;
import muster.lab.report.RunReport.Quantiles;
import org.junit.jupiter.api.Test;

/** One second, four times slower, with eight cores for the hubs and two for the load. */
class MachineFiguresTest {
  private static final Quantiles PROMPT = new Quantiles(0.0, 5.0, 9.0, 100);

  private static MachineUse use(long atMillis, double hubCores, double loadCores, double stolen) {
    Cores hubs = new Cores(8, micros(hubCores));
    Cores load = new Cores(2, micros(loadCores));
    Cores all = new Cores(10, micros(hubCores + loadCores));
    return new MachineUse(
        atMillis, 4, true, all, hubs, load, micros(stolen), micros(loadCores), 0, 0);
  }

  private static long micros(double cores) {
    return Math.round(cores * 4e6);
  }

  private static List<MachineLoad> loads(MachineUse last, double usedByHubs) {
    ClusterFacts cluster = new ClusterFacts(List.of(), 1, 1, 1);
    History history =
        new History(
            new History.Origin(cluster, 0, 0, 1, 0, "emulated", List.of(0), List.of()),
            List.of(use(0, 0, 0, 0), last, new Usage(1_000, 0, micros(usedByHubs), 0, 0)));
    return MachineFigures.of(List.of(history), 0, 1_000);
  }

  @Test
  void sharesAreOfRealTimeAndAQuietMachineGetsNoWarning() {
    List<MachineLoad> loads = loads(use(1_000, 6, 1, 0), 6);
    assertThat(loads.getFirst().hubCoresBusy()).isEqualTo(0.75);
    assertThat(loads.getFirst().loadCoresUsed()).isEqualTo(1);
    assertThat(MachineFigures.warnings(loads, PROMPT)).isEmpty();
  }

  @Test
  void eachKindOfOverloadIsNamed() {
    assertThat(
            MachineFigures.warnings(
                loads(use(1_000, 8, 2, 1), 6), new Quantiles(0.0, 50.0, 90.0, 100)))
        .satisfiesExactly(
            it -> assertThat(it).contains("The host took 10%"),
            it -> assertThat(it).contains("Other programs took 20%"),
            it -> assertThat(it).contains("--slow"),
            it -> assertThat(it).contains("--load-cores"),
            it -> assertThat(it).contains("50 ms late"));
  }
}
