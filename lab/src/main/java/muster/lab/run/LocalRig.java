package muster.lab.run;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import muster.api.ClusterToken;
import muster.api.TokenGrant;
import muster.io.folder.ClusterPlan;
import muster.lab.history.Observation;
import muster.lab.lean.LeanUnits;
import muster.lab.load.ObservationSink;
import muster.lab.load.Rig;
import muster.lab.load.Script;
import muster.lab.load.UnitDevices;
import muster.lab.load.WholeUnits;
import muster.lab.run.Meters.Meter;
import muster.lab.scenario.World;
import muster.proof.crypto.SigningKey;
import muster.proof.roster.Roster;

/** This machine's part of the cluster, as the load generator sees it. */
final class LocalRig implements Rig {
  private final RunPlan plan;
  private final RunFolder folder;
  private final List<HubKeeper> keepers;
  private final Roster roster;
  private final MachineMeter machine;
  private final CoreLayout cores;

  LocalRig(RunPlan plan, RunFolder folder, List<HubKeeper> keepers, CoreLayout cores) {
    this.machine = new MachineMeter(plan.staging(), cores);
    this.cores = cores;
    this.plan = plan;
    this.folder = folder;
    this.keepers = keepers;
    this.roster = Roster.of(plan.cluster().signedRoster().records());
  }

  @Override
  public int machine() {
    return plan.machine();
  }

  @Override
  public double slow() {
    return plan.staging().slow();
  }

  @Override
  public int machines() {
    return plan.machines();
  }

  @Override
  public List<Integer> localUnits() {
    return plan.localUnits();
  }

  @Override
  public List<Integer> localHubs() {
    return plan.localHubs();
  }

  @Override
  public UnitDevices units(Script script, ObservationSink notebook) {
    ClusterPlan cluster = plan.cluster();
    return plan.staging().lean()
        ? new LeanUnits(roster, unit -> cluster.keyOf("u" + unit), script, notebook)
        : new WholeUnits(folder.cluster()::unit, script, notebook);
  }

  @Override
  public Observation.MachineUse machineUse(long atMillis, long delayedDials) throws IOException {
    return machine.read(atMillis, delayedDials);
  }

  @Override
  public Path hubFolder(int hub) {
    return folder.cluster().hub(hub);
  }

  @Override
  public Path unitFolder(int unit) {
    return folder.cluster().unit(unit);
  }

  @Override
  public String clusterToken(int unit) {
    ClusterPlan cluster = plan.cluster();
    SigningKey secret = cluster.keyOf("reader" + unit);
    var grant =
        new TokenGrant("u" + unit, secret.verifyingKey(), 0, TokenGrant.Use.READ, null, null);
    return ClusterToken.sign(grant, roster.cluster(), cluster.keyOf(ClusterPlan.AUTHORITY))
        .textWith(secret);
  }

  @Override
  public World emulated(World world) {
    return new EmulatedWorlds(plan.scenario(), plan.outside()).of(world);
  }

  @Override
  public Roster roster() {
    return roster;
  }

  @Override
  public String links() {
    return plan.links();
  }

  @Override
  public Map<String, Long> figures(int hub) {
    Meters meters = metersOf(hub);
    Map<String, Long> figures = new LinkedHashMap<>();
    figures.put("cpu_us", meters.get(Meter.CPU_MICROS));
    figures.putAll(meters.figures());
    return figures;
  }

  @Override
  public Instant listeningSince(int hub) {
    return Instant.ofEpochMilli(metersOf(hub).get(Meter.LISTENING_MILLIS));
  }

  @Override
  public double coresForEachHub() {
    return slow() * cores.ofHubs.size() / keepers.size();
  }

  private Meters metersOf(int hub) {
    return keepers.get(plan.localHubs().indexOf(hub)).meters();
  }

  @Override
  public Usage usage(int hub) {
    Meters meters = metersOf(hub);
    return new Usage(
        meters.get(Meter.CPU_MICROS),
        meters.get(Meter.RESIDENT_BYTES),
        meters.get(Meter.WIRE_BYTES_IN));
  }
}
