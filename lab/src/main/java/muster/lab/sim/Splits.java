package muster.lab.sim;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import muster.lab.lie.Lies;
import muster.lab.scenario.LieMode;
import muster.proof.roster.Quorum;

/** Partitions: random ones, and ones that are cut to the very edge of the quorums. */
final class Splits {
  private final SimWorld world;
  private final RandomGenerator random;

  /** A tight split needs a few rounds of inventories to bite, so nothing may heal it before. */
  private long heldUntilMillis;

  Splits(SimWorld world) {
    this.world = world;
    this.random = world.random;
  }

  void heal() {
    if (!isHeld()) {
      world.network.heal();
    }
  }

  void atRandom(boolean oneWay) {
    if (isHeld()) {
      return;
    }
    List<Machine> machines = new ArrayList<>(world.hubs);
    if (random.nextBoolean()) {
      machines.addAll(world.units);
    }
    double share = random.nextDouble(0.1, 0.6);
    List<Machine> apart = machines.stream().filter(_ -> random.nextDouble() < share).toList();
    machines.removeIf(machine -> apart.contains(machine) || isLiar(machine));
    world.network.heal();
    world.network.cutAll(apart, machines);
    if (!oneWay) {
      world.network.cutAll(machines, apart);
    }
  }

  /**
   * Leaves exactly {@code W} hubs to save a record, of which a liar tells the others that there is
   * none. That side is then one witness short, so half the time a saver joins it with no data.
   *
   * @param wipe gives a hub an empty disk, and says whether the fault budget allowed it
   */
  void tight(Predicate<SimHub> wipe) {
    if (isHeld()) {
      return;
    }
    Quorum quorum = world.authority.roster().quorum();
    List<SimHub> hubs = new ArrayList<>(world.serving());
    Collections.shuffle(hubs, random);
    hubs.sort(Comparator.comparing(hub -> !world.isDishonest(hub)));
    if (world.mayBeDishonest(hubs.getFirst())) {
      hubs.getFirst().liar.tell(new Lies(Set.of(LieMode.STALE), Set.of()));
    }
    SimHub home = hubs.get(quorum.crashes() + 2 * quorum.liars());
    SimUnit unit = world.anyUnit();
    List<Machine> savers = new ArrayList<>(hubs.subList(0, hubs.indexOf(home) + 1));
    savers.add(unit);
    isolate(savers);
    unit.move(List.of(home.id));
    world.scheduler.after(100, () -> world.work.append(unit));
    if (random.nextBoolean()) {
      world.scheduler.after(random.nextInt(600, 1_500), () -> defect(home, savers, wipe));
    }
    hold(random.nextInt(3_000, 6_000));
  }

  /** Cuts a hub and a unit off from all others for a while. */
  void strand(SimHub hub, SimUnit unit, long millis) {
    world.network.isolate(List.of(hub, unit), world.machines());
    hold(millis);
  }

  private void defect(SimHub hub, List<Machine> savers, Predicate<SimHub> wipe) {
    if (isHeld() && wipe.test(hub)) {
      world.rarePaths.reach("a saver changed sides with no data");
      savers.remove(hub);
      isolate(savers);
      hub.start();
    }
  }

  /** A liar is at its worst when it can speak to both sides, so it is on neither. */
  private void isolate(Collection<Machine> side) {
    world.network.isolate(honest(side), honest(world.machines()));
  }

  private List<Machine> honest(Collection<Machine> machines) {
    return machines.stream().filter(machine -> !isLiar(machine)).toList();
  }

  private boolean isLiar(Machine machine) {
    return machine instanceof SimHub hub && world.isDishonest(hub);
  }

  private void hold(long millis) {
    heldUntilMillis = world.scheduler.millis() + millis;
    world.scheduler.after(millis, this::heal);
  }

  private boolean isHeld() {
    return world.scheduler.millis() < heldUntilMillis;
  }
}
