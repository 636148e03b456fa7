package muster.lab.run;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Output;
import muster.lab.lean.LeanUnits;
import muster.lab.load.Load;
import muster.lab.load.ObservationSink;
import muster.lab.load.RunClock;
import muster.lab.load.Script;
import muster.lab.load.UnitDevices;
import muster.lab.load.WholeUnits;
import muster.lab.rig.CoreLayout;
import muster.lab.rig.Meters.Meter;
import muster.lab.rig.ProcessStatus;
import muster.lab.rig.RunFolder;
import muster.lab.rig.RunPlan;
import muster.lab.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/** Runs one machine's hubs and load from start to end. */
final class Runner {
  private static final Duration START_LIMIT = Duration.ofMinutes(5);
  private static final Duration START_LIMIT_FOR_EACH_RECORD = Duration.ofNanos(100_000);
  private static final Duration POLL = Duration.ofMillis(100);

  /** Time for every hub to hear when the run starts. */
  private static final Duration NOTICE = Duration.ofMillis(500);

  /** Other machines need these hubs as witnesses for their own last proofs. */
  private static final long LINGER_MILLIS = 10_000;

  private final RunPlan plan;
  private final RunFolder folder;
  private final Path out;
  private final Output output;
  private final CoreLayout cores;
  private final List<HubKeeper> keepers = new ArrayList<>();
  private final List<Thread> followers = new ArrayList<>();
  private final Queue<String> failures = new ConcurrentLinkedQueue<>();

  Runner(RunPlan plan, RunFolder folder, Path out, Output output) throws IOException {
    this.plan = plan;
    this.folder = folder;
    this.out = out;
    this.output = output;
    this.cores = new CoreLayout(plan, ProcessStatus.allowedCores());

    for (int hub : plan.localHubs()) {
      keepers.add(new HubKeeper(plan, folder, hub, cores));
    }
  }

  /**
   * With no start time, the run starts once the hubs are connected. Returns what went wrong with
   * hub processes, apart from what the scenario did to them.
   *
   * @param timed is given the clock, shortly before time zero
   */
  List<String> run(@Nullable Instant startAt, Consumer<RunClock> timed)
      throws IOException, InterruptedException {
    cores.confineLoad();
    try {
      RunClock clock = startAt == null ? null : new RunClock(startAt);
      if (clock == null) {
        startAndAwaitHubs();
      } else {
        follow(clock);
      }
      try (Load load = Load.open(plan, folder, cores, this::devices)) {
        if (clock == null) {
          clock = new RunClock(Instant.now().plus(NOTICE));
          follow(clock);
        }
        announce(clock);
        timed.accept(clock);
        load.run(clock.start(), out, output::progress);
      }
      if (plan.machines() > 1 && !keepers.isEmpty()) {
        clock.sleepUntil(plan.scenario().endMillis() + LINGER_MILLIS);
      }
      keepers.forEach(keeper -> failures.addAll(keeper.crashes()));
      return List.copyOf(failures);
    } finally {
      keepers.forEach(HubKeeper::stop);
      followers.forEach(Thread::interrupt);
      for (Thread follower : followers) {
        follower.join();
      }
    }
  }

  /** Fails the command if {@link #run} has returned any. */
  static void requireNone(List<String> crashes, Path out) {
    if (!crashes.isEmpty()) {
      throw CommandFailure.failed(
          String.join("; ", crashes) + ".", "The hubs' logs are in " + out.resolve("logs") + ".");
    }
  }

  private UnitDevices devices(Script script, ObservationSink notebook) {
    return plan.staging().lean()
        ? new LeanUnits(plan.cluster(), script, notebook)
        : new WholeUnits(folder.cluster(), script, notebook);
  }

  private void startAndAwaitHubs() throws IOException, InterruptedException {
    output.progress("Starting " + keepers.size() + " hubs.");
    for (HubKeeper keeper : keepers) {
      keeper.start();
    }
    long preloaded = plan.scenario().preloads().stream().mapToLong(Scenario.Preload::records).sum();
    Instant deadline =
        Instant.now().plus(START_LIMIT).plus(START_LIMIT_FOR_EACH_RECORD.multipliedBy(preloaded));
    while (!unready().isEmpty()) {
      List<String> crashes = keepers.stream().flatMap(keeper -> keeper.crashes().stream()).toList();
      if (!crashes.isEmpty() || Instant.now().isAfter(deadline)) {
        throw CommandFailure.failed(
            "The cluster did not start: "
                + (crashes.isEmpty() ? unready() + " did not connect" : crashes.getFirst())
                + ".",
            "The hubs' logs are in " + out.resolve("logs") + ".");
      }
      Thread.sleep(POLL);
    }
  }

  private List<String> unready() {
    return keepers.stream()
        .filter(keeper -> keeper.meters().get(Meter.READY) == 0)
        .map(keeper -> "h" + keeper.hub())
        .toList();
  }

  private void follow(RunClock clock) {
    for (HubKeeper keeper : keepers) {
      followers.add(
          Thread.ofPlatform().name("keeper-h" + keeper.hub()).start(() -> follow(keeper, clock)));
    }
  }

  private void follow(HubKeeper keeper, RunClock clock) {
    try {
      keeper.follow(clock);
    } catch (IOException e) {
      failures.add("an event on h" + keeper.hub() + " could not be applied: " + e);
    } catch (InterruptedException _) {
      // The run is over.
    }
  }

  private void announce(RunClock clock) throws InterruptedException {
    if (clock.nowMillis() > 0) {
      output.progress("Joining the schedule at %.1f s.".formatted(clock.nowMillis() / 1000.0));
      return;
    }
    clock.sleepUntil(-NOTICE.toMillis());
    if (!unready().isEmpty()) {
      output.progress(
          "warning: " + unready() + " not ready at time zero; allow a later --start-at.");
    }
    Scenario scenario = plan.scenario();
    output.progress(
        "Running %s: %d s of load, then %d s to settle."
            .formatted(
                scenario.name(), scenario.durationMillis() / 1000, scenario.settleMillis() / 1000));
  }
}
