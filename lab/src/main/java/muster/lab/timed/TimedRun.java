package muster.lab.timed;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.lab.history.History;
import muster.lab.history.Observation;
import muster.lab.load.ReadPlan;
import muster.lab.scenario.NodeId;
import muster.lab.scenario.Nodes;
import muster.lab.scenario.Scenario;
import muster.lab.scenario.Timeline;
import muster.proof.roster.Quorum;

/** One run of a scenario in virtual time. */
public final class TimedRun {
  /** Time for hubs to start, and for everyone to connect. */
  static final long START_NANOS = -8 * Computer.SECOND;

  private static final long POLL_NANOS = 100 * Computer.MILLI;
  private static final long LAST_PROOF_MILLIS = 8_000;

  private final Setting setting;
  private final Scenario scenario;
  private final List<HubSite> hubs = new ArrayList<>();
  private final List<UnitSite> units = new ArrayList<>();
  private final List<Computer> computers = new ArrayList<>();

  /** The least delay of any link. Within it, computers cannot affect each other. */
  private final long stepNanos;

  private long nowNanos = START_NANOS;

  public TimedRun(Scenario scenario, Quorum quorum, Hardware hardware) {
    this.scenario = scenario;
    this.setting = Setting.of(scenario, quorum, hardware);
    SplittableRandom random = new SplittableRandom(scenario.seed());
    for (NodeId node : new Nodes(upTo(scenario.hubs()), upTo(scenario.units())).all()) {
      computers.add(new Computer(node, setting, random.split()));
    }
    List<Computer> ofHubs = List.copyOf(computers.subList(0, scenario.hubs()));
    long[][] preloaded = setting.script().workload().heldAfterPreload();
    for (Computer computer : computers) {
      if (computer.id.isHub()) {
        hubs.add(new HubSite(computer, setting, ofHubs, preloaded[computer.id.index()]));
      } else {
        units.add(new UnitSite(computer, setting, ofHubs));
      }
    }
    this.stepNanos =
        setting.script().timeline().during(-1, scenario.endMillis()).stream()
            .flatMap(world -> Stream.concat(world.hubs().stream(), world.units().stream()))
            .mapToLong(node -> NetworkCard.delayNanos(node.link()))
            .min()
            .orElseThrow();
  }

  /**
   * Plays the scenario, and returns what its clients saw. The number of threads changes nothing.
   *
   * @param progress is told each second of virtual time
   */
  public History play(int threads, LongConsumer progress) {
    hubs.forEach(Site::plan);
    units.forEach(Site::plan);
    Map<Integer, List<ReadPlan.Planned>> reads =
        ReadPlan.of(scenario, setting.script().workload(), upTo(scenario.hubs())).stream()
            .collect(Collectors.groupingBy(ReadPlan.Planned::hub));
    hubs.forEach(hub -> hub.clients.plan(reads.getOrDefault(hub.computer.id.index(), List.of())));
    try (Stepper stepper = new Stepper(computers, scenario, threads)) {
      List<Timeline.Step> steps = setting.script().timeline().steps();
      long lastStepMillis = steps.isEmpty() ? 0 : steps.getLast().atMillis();
      long busyMillis =
          Math.max(
              Math.max(scenario.durationMillis(), lastStepMillis) + 1_000,
              setting.script().conditions().liesOverMillis());
      runUntil(
          () -> nowMillis() >= scenario.endMillis() || (nowMillis() >= busyMillis && isSettled()),
          stepper,
          progress);
      for (UnitSite unit : units) {
        unit.computer.at(nowNanos, unit::shutDown);
      }
      long byMillis = Math.max(scenario.endMillis(), nowMillis() + LAST_PROOF_MILLIS);
      hubs.forEach(hub -> hub.computer.at(nowNanos, () -> hub.clients.takeLastProof(byMillis)));
      runUntil(() -> hubs.stream().allMatch(hub -> hub.clients.hasFinished()), stepper, progress);
    }
    return history();
  }

  /** Writes what each hub has logged so far into this folder. */
  public void writeLogs(Path folder) throws IOException {
    Files.createDirectories(folder);
    for (HubSite hub : hubs) {
      Files.write(folder.resolve(hub.computer.id + ".log"), hub.trace.log);
    }
  }

  private long nowMillis() {
    return nowNanos / Computer.MILLI;
  }

  private boolean isSettled() {
    return units.stream().allMatch(UnitSite::settled)
        && hubs.stream().allMatch(hub -> hub.clients.isIdle());
  }

  private void runUntil(BooleanSupplier done, Stepper stepper, LongConsumer progress) {
    while (!done.getAsBoolean()) {
      nowNanos += POLL_NANOS;
      stepper.advance(nowNanos, stepNanos);
      if (nowNanos % Computer.SECOND == 0) {
        progress.accept(nowNanos / Computer.SECOND);
      }
    }
  }

  private History history() {
    List<Observation> seen = new ArrayList<>();
    computers.forEach(computer -> seen.addAll(computer.observations));
    seen.add(new Observation.Alive(nowMillis(), true));
    History.Origin origin =
        new History.Origin(
            setting.script().cluster(),
            Computer.EPOCH_MILLIS,
            0,
            1,
            0,
            "simulated",
            upTo(scenario.hubs()),
            upTo(scenario.units()));
    return new History(origin, seen);
  }

  private static List<Integer> upTo(int count) {
    return IntStream.range(0, count).boxed().toList();
  }
}
