package muster.lab.run;

import java.util.List;
import muster.cli.cluster.HubProcess;
import muster.lab.load.RunClock;
import muster.lab.rig.CoreLayout;
import muster.lab.rig.RunFolder;
import muster.lab.rig.RunPlan;
import org.jspecify.annotations.Nullable;

/** The command lines of a machine's hubs. */
record HubCommandLines(RunPlan plan, RunFolder folder, CoreLayout cores) {
  /** With no clock, the hub waits to be told when the run starts. */
  ProcessBuilder forHub(int hub, @Nullable RunClock clock) {
    ProcessBuilder builder =
        HubProcess.builder(LabHub.class, folder.path().toString(), Integer.toString(hub));
    List<String> command = builder.command();
    command.add(1, "-XX:ActiveProcessorCount=" + cores.forEachHub);
    command.addAll(0, cores.confining(hub));
    plan.outside().forEach(what -> command.add("--outside=" + what));
    if (clock != null) {
      command.add("--start-at=" + clock.start());
    }
    return builder;
  }
}
