package muster.lab.report;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import muster.lab.history.History;
import muster.lab.history.Observation.MachineUse;
import muster.lab.history.Observation.Usage;
import muster.lab.report.RunReport.MachineLoad;

/** How loaded the machines were, and whether the latencies then say anything about the hubs. */
final class MachineFigures {
  private static final double MAX_STOLEN_SHARE = 0.03;

  /** The kernel's own threads, which write to the disk, take a few hundredths. */
  private static final double MAX_OTHERS_SHARE = 0.1;

  private static final double MAX_HUB_CORES_SHARE = 0.97;
  private static final double MAX_LOAD_CORES_SHARE = 0.85;
  private static final double MAX_GENERATOR_LAG_MILLIS = 20;

  private MachineFigures() {}

  /** For each machine, between these times. A simulated run has none. */
  static List<MachineLoad> of(List<History> histories, long fromMillis, long toMillis) {
    List<MachineLoad> loads = new ArrayList<>();
    for (History history : histories) {
      List<MachineUse> uses =
          history.all(MachineUse.class).stream()
              .filter(use -> use.atMillis() >= fromMillis && use.atMillis() <= toMillis)
              .toList();
      if (uses.size() > 1) {
        loads.add(between(history, uses.getFirst(), uses.getLast()));
      }
    }
    return loads;
  }

  private static MachineLoad between(History history, MachineUse first, MachineUse last) {
    double realMicros = (last.atMillis() - first.atMillis()) * 1e3 * last.slow();
    Function<Function<MachineUse, MachineUse.Cores>, Double> busy =
        cores ->
            (cores.apply(last).busyMicros() - cores.apply(first).busyMicros())
                / realMicros
                / Math.max(1, cores.apply(last).count());
    double loadCores = (last.loadCpuMicros() - first.loadCpuMicros()) / realMicros;
    double hubCores = (hubCpuMicros(history, last) - hubCpuMicros(history, first)) / realMicros;
    int cores = last.all().count();
    return new MachineLoad(
        history.origin().machine(),
        last.slow(),
        last.lean(),
        last.ofHubs().count(),
        busy.apply(MachineUse::ofHubs),
        last.ofLoad().count(),
        busy.apply(MachineUse::ofLoad),
        loadCores,
        (last.stolenMicros() - first.stolenMicros()) / realMicros / cores,
        Math.max(0, busy.apply(MachineUse::all) - (loadCores + hubCores) / cores),
        last.droppedDatagrams() - first.droppedDatagrams(),
        last.delayedDials());
  }

  private static long hubCpuMicros(History history, MachineUse when) {
    return history.all(Usage.class).stream()
        .filter(usage -> usage.atMillis() == when.atMillis())
        .mapToLong(Usage::cpuMicros)
        .sum();
  }

  /** Each reason to doubt the latencies, with what to do about it. */
  static List<String> warnings(List<MachineLoad> loads, RunReport.Quantiles generatorLagMillis) {
    List<String> warnings = new ArrayList<>();
    for (MachineLoad load : loads) {
      String place = loads.size() == 1 ? "" : "On machine " + load.machine() + ": ";
      warnings(load).forEach(warning -> warnings.add(place + warning));
    }
    Double lagMillis = generatorLagMillis.p99();
    if (!loads.isEmpty() && lagMillis != null && lagMillis > MAX_GENERATOR_LAG_MILLIS) {
      warnings.add(
          "The slowest 1%% of records were made %s ms late. Unless units were paused, give them more cores."
              .formatted(Summary.number(lagMillis)));
    }
    return warnings;
  }

  private static List<String> warnings(MachineLoad load) {
    List<String> warnings = new ArrayList<>();
    if (load.stolenShare() > MAX_STOLEN_SHARE) {
      warnings.add(
          "The host took %s of the cores. Run it again."
              .formatted(Summary.wholePercent(load.stolenShare())));
    }
    if (load.othersShare() > MAX_OTHERS_SHARE) {
      warnings.add(
          "Other programs took %s of the cores. Stop them."
              .formatted(Summary.wholePercent(load.othersShare())));
    }
    if (load.hubCoresBusy() > MAX_HUB_CORES_SHARE) {
      warnings.add("The hubs' cores were full. Raise --slow, or use more machines.");
    }
    if (load.loadCoresBusy() > MAX_LOAD_CORES_SHARE) {
      warnings.add("The cores of the units and readers were nearly full. Raise --load-cores.");
    }
    if (load.droppedDatagrams() > 0) {
      warnings.add(
          "The kernel dropped %,d datagrams. Unless hubs were paused, raise net.core.rmem_max."
              .formatted(load.droppedDatagrams()));
    }
    if (load.delayedDials() > 0) {
      warnings.add(
          "%,d dials waited for an open file. Raise ulimit -n.".formatted(load.delayedDials()));
    }
    return warnings;
  }
}
