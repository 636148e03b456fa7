package muster.lab.run;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import muster.cli.cluster.HubProcess;
import muster.io.disk.Disk;
import muster.io.disk.FolderDisk;
import muster.lab.load.RunClock;
import muster.lab.rig.CoreLayout;
import muster.lab.rig.Meters;
import muster.lab.rig.Meters.Meter;
import muster.lab.rig.Outside;
import muster.lab.rig.RunFolder;
import muster.lab.rig.RunPlan;
import muster.lab.scenario.NodeId;
import muster.lab.scenario.NodeState;
import muster.lab.scenario.StartDisk;
import muster.lab.scenario.Timeline;
import muster.testkit.DiskCopies;
import org.jspecify.annotations.Nullable;

/**
 * Kills, pauses, slows, restarts and destroys one hub on time, and copies or swaps its disk. It
 * notes on disk how far it has got, so that after the machine itself has lost power it can catch up
 * without doing anything twice.
 */
final class HubKeeper {
  private final RunPlan plan;
  private final RunFolder folder;
  private final int hub;
  private final CoreLayout cores;
  private final Meters meters;
  private final Disk notes;
  private final List<String> crashes = new ArrayList<>();
  private @Nullable Child process;
  private @Nullable RunClock clock;
  private boolean stopped;

  HubKeeper(RunPlan plan, RunFolder folder, int hub, CoreLayout cores) throws IOException {
    this.plan = plan;
    this.folder = folder;
    this.hub = hub;
    this.cores = cores;
    this.meters = folder.meters(hub);
    this.notes = FolderDisk.at(folder.path());
  }

  int hub() {
    return hub;
  }

  Meters meters() {
    return meters;
  }

  /** Starts the hub ahead of time zero. */
  synchronized void start() throws IOException {
    if (process == null && !stopped) {
      meters.set(Meter.READY, 0);
      process = new Child(commandLine(), folder.log(hub));
    }
  }

  /** With no clock yet, the hub waits to be told when the run starts. */
  private ProcessBuilder commandLine() {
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

  /** Follows the timeline to its last step for this hub, from wherever the clock has got to. */
  void follow(RunClock runClock) throws IOException, InterruptedException {
    synchronized (this) {
      clock = runClock;
      if (process != null && process.alive()) {
        process.tellStart(runClock.start());
      }
    }
    for (long atMillis : timesAfter(doneMillis())) {
      if (atMillis > runClock.nowMillis()) {
        bringTo(plan.timeline().at(atMillis - 1).hub(hub));
        runClock.sleepUntil(atMillis);
      }
      takeDownAt(atMillis);
      notes.replace(doneName(), Long.toString(atMillis).getBytes(US_ASCII));
    }
    bringTo(plan.timeline().at(plan.scenario().endMillis()).hub(hub));
  }

  /** Kills the hub for good. */
  synchronized void stop() {
    stopped = true;
    kill();
  }

  /** The times that the hub's process has ended when the scenario did not end it. */
  synchronized List<String> crashes() {
    if (process != null && !process.alive()) {
      kill();
    }
    return List.copyOf(crashes);
  }

  private NavigableSet<Long> timesAfter(long doneMillis) {
    NavigableSet<Long> times = new TreeSet<>(plan.timeline().copyTimesMillis(NodeId.hub(hub)));
    for (Timeline.Step step : plan.timeline().steps()) {
      NodeState before = step.before().hub(hub);
      NodeState after = step.after().hub(hub);
      if (before.power() != after.power()
          || before.starts() != after.starts()
          || before.paused() != after.paused()
          || before.slowdown().cores() != after.slowdown().cores()) {
        times.add(step.atMillis());
      }
    }
    return times.tailSet(doneMillis, false);
  }

  /** Does all that is due at this time to the old process and to the disk. */
  private synchronized void takeDownAt(long atMillis) throws IOException {
    if (stopped) {
      return;
    }
    if (plan.timeline().copyTimesMillis(NodeId.hub(hub)).contains(atMillis)) {
      copyDisk(atMillis);
    }
    for (Timeline.Step step : plan.timeline().steps()) {
      if (step.atMillis() == atMillis) {
        takeDown(step.before().hub(hub), step.after().hub(hub));
      }
    }
  }

  private void takeDown(NodeState before, NodeState after) throws IOException {
    if (after.destroyed()) {
      kill();
      DiskCopies.delete(folder.cluster().hub(hub));
    } else if (after.starts() > before.starts()) {
      kill();
      switch (after.startDisk()) {
        case StartDisk.Kept _ -> {}
        case StartDisk.Empty _ -> DiskCopies.empty(folder.hubData(hub));
        case StartDisk.Copy(long fromMillis) ->
            DiskCopies.copy(folder.diskCopy(hub, fromMillis), folder.hubData(hub));
      }
    } else if (after.down() && !plan.outside().contains(Outside.POWER)) {
      kill();
    }
  }

  /** The hub is frozen meanwhile, so that the copy is what a power cut would have left. */
  private void copyDisk(long atMillis) throws IOException {
    if (process != null) {
      process.setFrozen(true);
    }
    if (Files.exists(folder.hubData(hub))) {
      DiskCopies.copy(folder.hubData(hub), folder.diskCopy(hub, atMillis));
    }
  }

  private synchronized void bringTo(NodeState state) throws IOException {
    if (!state.down()) {
      start();
    }
    if (process != null) {
      process.setFrozen(state.paused());
      process.limitCores(state.slowdown().cores());
    }
  }

  private void kill() {
    if (process != null) {
      if (!process.alive()) {
        crashes.add("h" + hub + " ended by itself, with exit code " + process.exitCode());
      }
      process.kill();
      process = null;
      meters.set(Meter.RESIDENT_BYTES, 0);
    }
  }

  private long doneMillis() throws IOException {
    byte[] done = notes.readAll(doneName());
    return done.length == 0 ? -1 : Long.parseLong(new String(done, US_ASCII));
  }

  private String doneName() {
    return "h" + hub + ".done";
  }
}
