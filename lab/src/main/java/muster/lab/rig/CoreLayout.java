package muster.lab.rig;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.List;
import java.util.stream.Collectors;

/** Which of a machine's cores its hubs run on, and which its units and readers. */
public final class CoreLayout {
  public final List<Integer> all;
  public final List<Integer> ofHubs;
  public final List<Integer> ofLoad;

  /** How many cores each hub believes that it has. */
  public final int forEachHub;

  private final List<Integer> hubs;
  private final boolean shared;

  /**
   * With too few cores to go round, pinning would halve the share of some hubs and not of others,
   * so they share. The load keeps off the hubs' cores if they leave it a quarter of the machine.
   */
  public CoreLayout(RunPlan plan, List<Integer> all) {
    this.all = all;
    this.hubs = plan.localHubs();
    int asked = plan.staging().loadCores();
    int wanted = plan.scenario().hubCores();
    this.forEachHub = asked > 0 ? wanted : Math.min(wanted, all.size());
    int taken = hubs.size() * forEachHub;
    this.shared = asked > 0 || taken > all.size();
    this.ofHubs = all.subList(0, shared ? all.size() - asked : taken);
    boolean apart = asked > 0 || 4 * taken <= 3 * all.size();
    this.ofLoad = apart ? all.subList(ofHubs.size(), all.size()) : all;
  }

  /** The start of a command line that keeps the program to this hub's cores. */
  public List<String> confining(int hub) {
    int first = hubs.indexOf(hub) * forEachHub;
    return List.of(
        "taskset", "--cpu-list", list(shared ? ofHubs : all.subList(first, first + forEachHub)));
  }

  /** Moves this process to the load's cores. */
  public void confineLoad() throws IOException, InterruptedException {
    if (!ofLoad.equals(all)) {
      String pid = Long.toString(ProcessHandle.current().pid());
      new ProcessBuilder("taskset", "--all-tasks", "--cpu-list", "--pid", list(ofLoad), pid)
          .redirectOutput(Redirect.DISCARD)
          .redirectError(Redirect.DISCARD)
          .start()
          .waitFor();
    }
  }

  private static String list(List<Integer> cores) {
    return cores.stream().map(String::valueOf).collect(Collectors.joining(","));
  }
}
