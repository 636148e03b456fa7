package muster.lab.rig;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.io.folder.ClusterPlan;
import muster.lab.scenario.Link;
import muster.lab.scenario.Scenario;
import muster.lab.scenario.Timeline;
import muster.lab.scenario.World;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.roster.Quorum;

/** All that decides a run, and which machine's part of it this is. */
public record RunPlan(
    Scenario scenario,
    Timeline timeline,
    Quorum quorum,
    NodePlacement placement,
    int machine,
    int basePort,
    Set<Outside> outside,
    Staging staging) {

  public List<Integer> localHubs() {
    return placement.hubsOn(machine, scenario.hubs());
  }

  public List<Integer> localUnits() {
    return placement.unitsOn(machine, scenario.units());
  }

  /** The local units that have folders. */
  public List<Integer> wholeUnits() {
    return localUnits().stream()
        .filter(unit -> !staging.lean() || scenario.isDispatcher(unit))
        .toList();
  }

  public int machines() {
    return placement.hosts().size();
  }

  /** Every key follows from the seed, so each machine makes the same cluster by itself. */
  public ClusterPlan cluster() {
    List<ClusterPlan.Address> addresses =
        IntStream.range(0, scenario.hubs())
            .mapToObj(hub -> new ClusterPlan.Address(placement.hostOfHub(hub), basePort + hub))
            .toList();
    Hash secret = Hash.of(new Encoder().text("scenario").i64(scenario.seed()));
    return ClusterPlan.of(addresses, scenario.units(), quorum.crashes(), quorum.liars())
        .withHomes(unit -> timeline.initial().unit(unit).homes())
        .withSecret(secret, 0);
  }

  /** The part of a world that the lab's own processes have to bring about. */
  public World emulated(World world) {
    return new EmulatedWorlds(scenario, outside).of(world);
  }

  /** The word for the links in a report. */
  public String links() {
    if (outside.contains(Outside.LINKS)) {
      return "real";
    }
    boolean perfect =
        timeline.during(-1, scenario.endMillis()).stream()
            .flatMap(world -> Stream.concat(world.hubs().stream(), world.units().stream()))
            .allMatch(node -> node.link().equals(Link.PERFECT));
    return perfect ? "perfect" : "emulated";
  }
}
