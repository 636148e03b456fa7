package muster.lab.load;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import muster.io.disk.FolderDisk;
import muster.lab.history.ClusterFacts;
import muster.lab.history.History;
import muster.lab.history.HistoryFile;
import muster.lab.history.Observation;
import muster.lab.rig.CoreLayout;
import muster.lab.rig.MachineMeter;
import muster.lab.rig.RunFolder;
import muster.lab.rig.RunPlan;
import muster.lab.scenario.Timeline;
import muster.lab.scenario.World;
import muster.proof.roster.Roster;

/** One machine's part of a scenario: its units' writes, the reads at its hubs, and their audit. */
public final class Load implements AutoCloseable {
  /**
   * Each machine audits its hubs in full until it has read this many records, and then by spots.
   */
  private static final long FULL_AUDIT_RECORDS = 5_000_000;

  /** An audit asks for each log apart, which costs as much as reading this many records. */
  private static final int RECORDS_FOR_EACH_REQUEST = 150;

  /** Lets the units on other machines stop, so that nothing is saved after the last proofs. */
  private static final long OTHERS_STOP_MILLIS = 1_000;

  /** With many more, handshakes would take so long that units left their homes for other hubs. */
  private static final int MAX_UNITS_OPENING = 64;

  private static final long POLL_MILLIS = 100;
  private static final long USAGE_EVERY_MILLIS = 1_000;

  private final Script script;
  private final RunPlan plan;
  private final RunFolder folder;
  private final CoreLayout cores;
  private final Roster roster;
  private final Recorder recorder = new Recorder();
  private final UnitDevices devices;
  private final List<UnitDriver> units;
  private final Dispatchers dispatchers;
  private final List<ReadPlan.Planned> reads;

  private Load(RunPlan plan, RunFolder folder, CoreLayout cores, UnitDevices.Make make) {
    this.plan = plan;
    this.folder = folder;
    this.cores = cores;
    this.roster = plan.cluster().roster();
    this.script = Script.of(plan.scenario(), plan.timeline(), ClusterFacts.of(roster));
    this.devices = make.of(script, recorder);
    this.units =
        plan.localUnits().parallelStream()
            .filter(unit -> !script.scenario().isDispatcher(unit))
            .map(unit -> new UnitDriver(unit, devices.device(unit), script))
            .toList();
    this.dispatchers = new Dispatchers(script, plan, roster, recorder);
    this.reads = ReadPlan.of(script.scenario(), script.workload(), plan.localHubs());
  }

  /** Works out the schedule, and starts and connects this machine's units. */
  public static Load open(RunPlan plan, RunFolder folder, CoreLayout cores, UnitDevices.Make make)
      throws IOException, InterruptedException {
    Load load = new Load(plan, folder, cores, make);
    try (TaskGroup opening = new TaskGroup()) {
      Queue<UnitDriver> unopened = new ConcurrentLinkedQueue<>(load.units);
      for (int i = 0; i < MAX_UNITS_OPENING * plan.staging().slow(); i++) {
        opening.start(() -> {
          for (UnitDriver unit = unopened.poll(); unit != null; unit = unopened.poll()) {
            unit.open();
          }
        });
      }
      opening.await();
      load.dispatchers.open(folder.cluster());
      return load;
    } catch (IOException | InterruptedException | RuntimeException e) {
      load.close();
      throw e;
    }
  }

  /**
   * Plays the schedule, audits the hubs, and leaves the history in {@code out}. If the start is in
   * the past, it joins the schedule where it is. The hubs must stay up until it returns.
   */
  public void run(Instant start, Path out, Consumer<String> progress)
      throws IOException, InterruptedException {
    RunClock clock = new RunClock(start);
    recorder.start(clock);
    History.Origin origin = origin(clock);
    Files.createDirectories(out);
    try (HistoryFile file = HistoryFile.create(FolderDisk.at(out), origin);
        EvidenceChecker desk =
            new EvidenceChecker(roster.cluster(), plan.localHubs().size(), script, recorder);
        TaskGroup background = new TaskGroup();
        TaskGroup meters = new TaskGroup()) {
      background.startApart("history", () -> recorder.writeTo(file));
      meters.startApart("usage", () -> meter(clock));
      Map<Integer, HubReader> readers = new HashMap<>();
      Map<Integer, HubWatch> watches = new HashMap<>();
      for (int hub : plan.localHubs()) {
        HubReader reader =
            new HubReader(hub, folder.cluster().hub(hub), script, clock, desk, recorder);
        readers.put(hub, reader);
        watches.put(hub, new HubWatch(hub, reader, script, clock, recorder));
      }
      play(clock, origin.joinedMillis(), readers, watches);
      progress.accept("The last read ended at second %d.".formatted(clock.nowMillis() / 1_000));
      settle(clock);
      meters.throwIfFailed();
      progress.accept("Auditing the hubs at second %d.".formatted(clock.nowMillis() / 1_000));
      audit(clock, watches);
      readBackFiles(clock, readers);
      recorder.finish();
      background.await();
    }
  }

  private History.Origin origin(RunClock clock) {
    return new History.Origin(
        script.cluster(),
        clock.start().toEpochMilli(),
        plan.machine(),
        plan.machines(),
        Math.max(0, clock.nowMillis()),
        plan.links(),
        plan.localHubs(),
        plan.localUnits());
  }

  private void play(
      RunClock clock,
      long joinedMillis,
      Map<Integer, HubReader> hubs,
      Map<Integer, HubWatch> watches)
      throws IOException, InterruptedException {
    List<ReadPlan.Planned> left =
        reads.stream().filter(read -> read.startMillis() >= joinedMillis).toList();
    try (TaskGroup crew = new TaskGroup()) {
      for (UnitDriver unit : units) {
        // On full cores the few carriers of virtual threads would make records seconds late.
        if (devices.haveOwnThreads()) {
          crew.startApart("writer", () -> unit.play(clock));
        } else {
          crew.start(() -> unit.play(clock));
        }
      }
      dispatchers.play(clock, crew);
      if (clock.nowMillis() < 0) {
        hubs.values().forEach(hub -> crew.start(hub::connect));
      }
      watches.values().forEach(watch -> crew.start(() -> watch.watchReturns(joinedMillis)));
      crew.startApart("reads", () -> new Readers(script, clock, hubs, recorder, crew).play(left));
      crew.await();
    }
  }

  /** One machine can stop once all is saved. One of many cannot know when the others are done. */
  private void settle(RunClock clock) throws IOException, InterruptedException {
    long endMillis = script.scenario().endMillis();
    List<Timeline.Step> steps = script.timeline().steps();
    long lastStepMillis = steps.isEmpty() ? 0 : steps.getLast().atMillis() + USAGE_EVERY_MILLIS;
    long busyMillis =
        Math.max(
            Math.max(script.scenario().durationMillis(), lastStepMillis),
            script.conditions().liesOverMillis());
    clock.sleepUntil(plan.machines() > 1 ? endMillis : busyMillis);
    while (clock.nowMillis() < endMillis && !units.stream().allMatch(UnitDriver::settled)) {
      Thread.sleep(POLL_MILLIS);
    }
    close();
    clock.sleepUntil(plan.machines() > 1 ? endMillis + OTHERS_STOP_MILLIS : 0);
  }

  private void audit(RunClock clock, Map<Integer, HubWatch> watches)
      throws IOException, InterruptedException {
    long endMillis = script.scenario().endMillis();
    List<HubWatch> survivors =
        watches.entrySet().stream()
            .filter(each -> script.timeline().at(endMillis).hub(each.getKey()).running())
            .sorted(Comparator.comparing(each -> !isWorthAFullAudit(each.getKey())))
            .map(Map.Entry::getValue)
            .toList();
    long byMillis = Math.max(endMillis, clock.nowMillis() + HubWatch.PROOF_WAIT.toMillis());
    long records =
        IntStream.range(0, script.scenario().units())
            .mapToLong(unit -> Math.max(RECORDS_FOR_EACH_REQUEST, script.workload().planned(unit)))
            .sum();
    try (TaskGroup crew = new TaskGroup()) {
      survivors.forEach(watch -> crew.start(() -> watch.takeLastProof(byMillis)));
      crew.await();
      for (int i = 0; i < survivors.size(); i++) {
        HubWatch watch = survivors.get(i);
        boolean full = i * records < FULL_AUDIT_RECORDS;
        crew.startApart("audit", () -> watch.audit(full));
      }
      crew.await();
    }
  }

  /** The honest hubs that are left take turns, each on its own machine. */
  private void readBackFiles(RunClock clock, Map<Integer, HubReader> readers)
      throws IOException, InterruptedException {
    World end = script.timeline().at(script.scenario().endMillis());
    int[] hubs =
        IntStream.range(0, script.scenario().hubs())
            .filter(hub -> end.hub(hub).running() && !end.hub(hub).lying())
            .toArray();
    try (TaskGroup crew = new TaskGroup()) {
      for (int i = 0; i < hubs.length; i++) {
        int turn = i;
        HubReader reader = readers.get(hubs[turn]);
        if (reader != null) {
          crew.start(() -> {
            for (int unit = turn; unit < script.scenario().units(); unit += hubs.length) {
              readBackFiles(clock, reader, unit);
            }
          });
        }
      }
      crew.await();
    }
  }

  private void readBackFiles(RunClock clock, HubReader reader, int unit) {
    script
        .workload()
        .attachments(unit)
        .forEach((serial, file) -> {
          try {
            long _ = reader.client().fetch(file.hash(), OutputStream.nullOutputStream());
            recorder.add(
                new Observation.OfFile(
                    clock.nowMillis(), unit, serial, Observation.OfFile.Step.READ_BACK));
          } catch (IOException _) {
            // The checker knows whether it was saved.
          }
        });
  }

  /** A hub that has been through a fault is the likeliest to lack something. */
  private boolean isWorthAFullAudit(int hub) {
    return !script.conditions().hubs().get(hub).disturbed().spans().isEmpty();
  }

  private void meter(RunClock clock) throws IOException, InterruptedException {
    long atMillis =
        Math.ceilDiv(Math.max(0, clock.nowMillis()), USAGE_EVERY_MILLIS) * USAGE_EVERY_MILLIS;
    MachineMeter machine = new MachineMeter(plan.staging(), cores);
    List<HubUsage> hubs = new ArrayList<>();
    for (int hub : plan.localHubs()) {
      hubs.add(new HubUsage(hub, folder.meters(hub)));
    }
    double coresOfEach = plan.staging().slow() * cores.ofHubs.size() / hubs.size();
    for (; atMillis <= script.scenario().endMillis(); atMillis += USAGE_EVERY_MILLIS) {
      clock.sleepUntil(atMillis);
      recorder.add(machine.read(atMillis, devices.delayedDials()));
      for (HubUsage hub : hubs) {
        hub.note(atMillis, clock, coresOfEach, recorder);
      }
    }
  }

  /** Stops the units. */
  @Override
  public void close() throws IOException {
    try (devices;
        dispatchers) {
      for (UnitDriver unit : units) {
        unit.stop();
      }
    }
  }
}
