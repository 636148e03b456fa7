package muster.lab.run;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import muster.lab.load.Rig;
import muster.lab.run.Meters.Meter;
import muster.proof.roster.Roster;

/** This machine's part of the cluster, as the load generator sees it. */
final class LocalRig implements Rig {
  private final RunPlan plan;
  private final RunFolder folder;
  private final List<HubKeeper> keepers;
  private final Roster roster;

  LocalRig(RunPlan plan, RunFolder folder, List<HubKeeper> keepers) {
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
  public Path unitFolder(int unit) {
    return folder.cluster().unit(unit);
  }

  @Override
  public Path hubFolder(int hub) {
    return folder.cluster().hub(hub);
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
    figures.putAll(meters.linkFigures());
    return figures;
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
