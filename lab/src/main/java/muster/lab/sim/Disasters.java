package muster.lab.sim;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import muster.proof.roster.Roster;
import muster.testkit.MemoryDisk;

/** What can befall a calm cluster, and only the authority can put right. */
final class Disasters {
  private static final long SPREAD_MILLIS = 3_000;

  private final SimWorld world;
  private final SimAuthority authority;
  private final Convergence convergence;

  Disasters(SimWorld world, Convergence convergence) {
    this.world = world;
    this.authority = world.authority;
    this.convergence = convergence;
  }

  /** Draws one of them or none. Each needs all the hubs in service. */
  void strike() {
    if (world.serving().stream().noneMatch(world::isDestroyed)) {
      switch (world.random.nextInt(8)) {
        case 0 -> loseTooManyDisks();
        case 1 -> loseABranchThatAUnitFollows();
        default -> {}
      }
    }
  }

  /** One hub that has everything is spared, so nothing may be lost. */
  private void loseTooManyDisks() {
    List<SimHub> hubs = new ArrayList<>(world.serving());
    Collections.shuffle(hubs, world.random);
    hubs.stream().filter(hub -> !world.isDishonest(hub)).findFirst().ifPresent(hubs::remove);
    hubs.subList(0, world.random.nextInt(hubs.size()) + 1).forEach(this::wipe);
    world.serving().forEach(SimHub::start);
    world.scheduler.runFor(world.random.nextLong(SPREAD_MILLIS));
    if (hubs.stream().filter(Convergence::isLost).count() > authority.roster().quorum().crashes()) {
      world.rarePaths.reach("more than f disks were lost");
    }
    authority.declareLoss(
        world.serving().stream().filter(hub -> !hubs.contains(hub)).toList().getFirst());
    convergence.finish();
  }

  /** No hub is left with the branch, and the authority goes on from before it. */
  private void loseABranchThatAUnitFollows() {
    List<SimHub> hubs = world.serving();
    SimHub hub = hubs.get(world.random.nextInt(hubs.size()));
    SimUnit unit = world.anyUnit();
    if (!world.mayBeHarmed(hub)) {
      return;
    }
    Roster shared = authority.roster();
    world.network.isolate(List.of(hub, unit), world.machines());
    unit.move(List.of(hub.id));
    for (int edits = world.random.nextInt(1, 5); edits > 0; edits--) {
      authority.editAt(hub);
    }
    world.scheduler.runFor(SPREAD_MILLIS);
    if (unit.roster().size() > shared.size()) {
      world.rarePaths.reach("a unit followed a branch that no hub holds");
    }
    wipe(hub);
    authority.forkAt(shared.size());
    authority.resolve(authority.roster());
    authority.mislayOtherBranches();
    world.network.heal();
    convergence.finish();
  }

  private void wipe(SimHub hub) {
    world.harm(hub);
    hub.replaceDisk(new SimHub.Copy(new MemoryDisk(world.random.nextLong()), false), false);
  }
}
