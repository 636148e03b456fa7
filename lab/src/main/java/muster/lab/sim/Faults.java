package muster.lab.sim;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import muster.lab.lie.Lies;
import muster.lab.scenario.LieMode;
import muster.proof.log.FieldRecord;
import muster.proof.log.UnitId;
import muster.protocol.view.HubView;
import muster.testkit.MemoryDisk;

/**
 * Everything that can go wrong, at random and mixed together. Losses of data and lies stay within
 * the fault budget; power cuts, pauses and partitions have no limit. Each run uses its own few
 * kinds, since a run with all of them at once is mostly down and shows little.
 */
final class Faults {
  private enum Kind {
    POWER_CUT,
    POWER_CUT_IN_A_WRITE,
    ALL_POWER_CUT,
    PAUSE,
    PARTITION,
    ONE_WAY_CUT,
    CUT_LINKS,
    LOSS,
    SLOW_LINK,
    SLOW_DISK,
    SLOW_CHECKS,
    FAILED_SYNCS,
    FULL_DISK,
    BIT_ROT,
    EMPTY_DISK,
    OLD_DISK,
    DESTROY,
    LIE,
    BAD_HEADS,
    CLOCK,
    UNIT_POWER_CUT,
    UNIT_RESTORED,
    UNIT_CLONED,
    UNIT_MOVED,
    ENROL,
    REVOKE,
    CHANGE_HUBS,
    FORCE_HUBS,
    FORK_ROSTER,
    TIGHT_SPLIT,
    ROT_IN_THE_ONLY_COPY,
    BAD_SECTOR,
    FAILED_READS,
    REDEPLOYED,
    ROT_IN_THE_LAST_BATCH,
    FORMER_HUB_RETURNS
  }

  private static final int MAX_UNIT_COPIES = 3;
  private static final long STRANDED_MILLIS = 1_000;

  private final SimWorld world;
  private final RandomGenerator random;
  private final Splits splits;
  private final RosterFaults roster;
  private final List<Kind> kinds = new ArrayList<>();
  private final Map<SimHub, SimHub.Copy> hubCopies = new HashMap<>();
  private final Map<SimUnit, MemoryDisk> backups = new HashMap<>();

  /** Hubs with a new disk, which count against the budget until they have recovered. */
  private final Set<SimHub> recovering = new LinkedHashSet<>();

  private final Set<SimHub> rotten = new HashSet<>();
  private int unitCopies;
  private boolean over;

  Faults(SimWorld world, RosterFaults roster) {
    this.roster = roster;
    this.world = world;
    this.random = world.random;
    this.splits = new Splits(world);
    double share = random.nextDouble(0.1, 0.6);
    for (Kind kind : Kind.values()) {
      boolean rare =
          kind == Kind.FORCE_HUBS || kind == Kind.FORK_ROSTER || kind == Kind.ROT_IN_THE_ONLY_COPY;
      if (random.nextDouble() < (rare ? share / 6 : share)) {
        kinds.add(kind);
      }
    }
    kinds.add(Kind.PARTITION);
  }

  void strike() {
    over = false;
    recovering.removeIf(this::hasRecovered);
    Kind kind = kinds.get(random.nextInt(kinds.size()));
    SimHub hub = world.anyHub();
    SimUnit unit = world.anyUnit();
    world.log(null, kind + " (" + hub + ", " + unit + ")");
    strike(kind, hub, unit);
  }

  /** Mends all that can be mended, and starts all that still exists. */
  void end() {
    over = true;
    world.network.heal();
    world.network.setLoss(0, 0);
    world.network.unthrottle();
    for (SimHub hub : world.hubs) {
      hub.liar.tell(Lies.NONE);
      hub.disk().setFull(false);
      hub.disk().setSyncsFail(false);
      hub.disk().setReadsFail(false);
      hub.disk().dieAtCall(Long.MAX_VALUE);
      hub.setSyncMicros(2_000);
      hub.setCheckMicros(2_000);
      hub.resume();
    }
    world.units.forEach(SimUnit::resume);
    roster.resolveForks();
  }

  private void strike(Kind kind, SimHub hub, SimUnit unit) {
    switch (kind) {
      case POWER_CUT -> cutPower(hub);
      case POWER_CUT_IN_A_WRITE -> {
        hub.disk().dieAtCall(hub.disk().calls() + random.nextInt(12));
        world.scheduler.after(random.nextInt(20, 400), () -> cutPower(hub));
      }
      case ALL_POWER_CUT -> world.hubs.forEach(this::cutPower);
      case PAUSE -> pause(random.nextInt(4) == 0 ? unit : hub);
      case PARTITION -> partition(false);
      case ONE_WAY_CUT -> partition(true);
      case TIGHT_SPLIT -> splits.tight(saver -> !over && wipe(saver));
      case CUT_LINKS -> cutLinks();
      case LOSS -> world.network.setLoss(random.nextDouble(0.1), random.nextInt(3) * 0.03);
      case SLOW_LINK -> slowLink(hub);
      case SLOW_DISK -> hub.setSyncMicros(random.nextLong(50_000, 900_000));
      case SLOW_CHECKS -> world.hubs.forEach(this::slowChecks);
      case BAD_HEADS -> sendBadHeads();
      case FAILED_SYNCS -> {
        hub.disk().setSyncsFail(true);
        undo(() -> hub.disk().setSyncsFail(false));
      }
      case FULL_DISK -> {
        hub.disk().setFull(true);
        undo(() -> hub.disk().setFull(false));
      }
      case FAILED_READS -> failReads(hub);
      case BIT_ROT -> harm(hub, MemoryDisk::rot);
      case BAD_SECTOR -> harm(hub, MemoryDisk::spoil);
      case ROT_IN_THE_ONLY_COPY -> rotOnlyCopy(hub, unit);
      case EMPTY_DISK -> wipe(hub);
      case OLD_DISK -> oldDisk(hub);
      case REDEPLOYED -> redeploy(hub);
      case ROT_IN_THE_LAST_BATCH -> rotLastBatch(hub, unit);
      case FORMER_HUB_RETURNS -> bringBackFormerHubs();
      case DESTROY -> destroy(hub);
      case LIE -> lie(hub);
      case CLOCK -> (random.nextBoolean() ? hub : unit).setClockOff(randomOffsetMillis());
      case UNIT_POWER_CUT -> cutPower(unit);
      case UNIT_RESTORED -> restore(unit);
      case UNIT_CLONED -> clone(unit);
      case UNIT_MOVED -> unit.move(world.someHubs());
      case ENROL -> world.authority.enrolUnit();
      case REVOKE -> roster.revoke(unit.id);
      case CHANGE_HUBS -> roster.changeHubs(false);
      case FORCE_HUBS -> roster.changeHubs(true);
      case FORK_ROSTER -> roster.fork();
    }
  }

  private void undo(Runnable action) {
    world.scheduler.after(
        random.nextInt(4) == 0 ? random.nextInt(200) : random.nextInt(6_000), action);
  }

  private void cutPower(SimHub hub) {
    if (!over) {
      hub.cutPower();
      undo(() -> start(hub));
    }
  }

  private void start(SimHub hub) {
    if (!world.isDestroyed(hub)) {
      hub.start();
    }
  }

  private void cutPower(SimUnit unit) {
    unit.losePowerAtCall(random.nextInt(6));
    world.work.append(unit);
    world.scheduler.after(random.nextInt(12), unit::cutPower);
    world.scheduler.after(12 + random.nextInt(1_000), unit::start);
  }

  private void pause(Machine machine) {
    machine.pause();
    undo(machine::resume);
  }

  private void partition(boolean oneWay) {
    splits.atRandom(oneWay);
    undo(splits::heal);
  }

  private void cutLinks() {
    for (int i = 0; i < world.hubs.size(); i++) {
      world.network.cut(world.anyHub(), world.anyHub());
    }
  }

  private void slowLink(SimHub hub) {
    world.network.throttle(hub, random.nextLong(20_000, 200_000));
    undo(() -> world.network.resetAll(hub));
  }

  private void harm(SimHub hub, Consumer<MemoryDisk> fault) {
    if (world.mayBeHarmed(hub)) {
      rotten.add(hub);
      fault.accept(hub.disk());
    }
  }

  /** This loses nothing, so it is outside the budget. The hub may stop, and is started again. */
  private void failReads(SimHub hub) {
    hub.disk().setReadFailures(random.nextBoolean() ? 1 : random.nextDouble(0.2, 1));
    undo(() -> {
      hub.disk().setReadsFail(false);
      start(hub);
    });
  }

  /** Damages a record that one hub alone has, and makes its unit forget it. */
  private void rotOnlyCopy(SimHub hub, SimUnit unit) {
    if (unitCopies++ >= MAX_UNIT_COPIES || !world.mayBeHarmed(hub)) {
      return;
    }
    rotten.add(hub);
    splits.strand(hub, unit, STRANDED_MILLIS);
    unit.move(List.of(hub.id));
    MemoryDisk backup = unit.disk().afterPowerCut();
    FieldRecord record = world.work.appendOne(unit);
    world.scheduler.after(STRANDED_MILLIS / 2, () -> world.work.append(unit));
    world.scheduler.after(
        STRANDED_MILLIS - 1,
        () -> {
          hub.rot(record);
          cutPower(hub);
          unit.restore(backup);
          unit.start();
        });
  }

  private boolean wipe(SimHub hub) {
    return replaceDisk(hub, new SimHub.Copy(new MemoryDisk(random.nextLong()), false));
  }

  private boolean replaceDisk(SimHub hub, SimHub.Copy copy) {
    if (!world.mayBeHarmed(hub)) {
      return false;
    }
    hub.replaceDisk(copy, true);
    recovering.add(hub);
    undo(() -> start(hub));
    return true;
  }

  /** An old disk that nobody owns up to may go unnoticed, so it also counts as a lie. */
  private void oldDisk(SimHub hub) {
    SimHub.Copy copy = hubCopies.putIfAbsent(hub, hub.copy());
    if (copy == null) {
      world.scheduler.after(random.nextInt(4_000), () -> strikeUnlessOver(() -> oldDisk(hub)));
    } else if (random.nextBoolean() && world.mayBeHarmed(hub) && world.mayBeDishonest(hub)) {
      hub.replaceDisk(copy, false);
      rotten.add(hub);
      undo(() -> start(hub));
    } else {
      replaceDisk(hub, copy);
    }
  }

  /** Sets a hub up again from its first folder. Where no peer remembers it, that is a lie too. */
  private void redeploy(SimHub hub) {
    boolean remembered =
        world.serving().stream().allMatch(peer -> peer.equals(hub) || peer.remembers(hub));
    if (world.mayBeHarmed(hub) && (remembered || world.mayBeDishonest(hub))) {
      world.rarePaths.reach("a hub was set up again");
      hub.replaceDisk(new SimHub.Copy(new MemoryDisk(random.nextLong()), true), false);
      rotten.add(hub);
      undo(() -> start(hub));
    }
  }

  /** The hub dies as it signs, and the batch has a sector of zeros, as a torn one would. */
  private void rotLastBatch(SimHub hub, SimUnit unit) {
    if (world.mayBeHarmed(hub)) {
      rotten.add(hub);
      FieldRecord record = world.work.appendZeros(unit);
      hub.whenItNextSyncs(
          unit.id,
          () ->
              strikeUnlessOver(() -> {
                world.rarePaths.reach("the last batch rotted");
                cutPower(hub);
                hub.rot(record);
              }));
    }
  }

  /** They return with their own disks, and any one of them perhaps with an older copy. */
  private void bringBackFormerHubs() {
    for (SimHub hub : world.switchedOff()) {
      world.rarePaths.reach("a retired hub returned");
      world.switchOn(hub);
      if (hubCopies.containsKey(hub) && random.nextBoolean()) {
        oldDisk(hub);
      }
      undo(() -> start(hub));
    }
  }

  private void strikeUnlessOver(Runnable fault) {
    if (!over) {
      fault.run();
    }
  }

  private boolean hasRecovered(SimHub hub) {
    HubView view = hub.view();
    boolean recovered = view != null && !view.standing().lost() && !world.isDestroyed(hub);
    if (recovered && !rotten.contains(hub)) {
      world.forgive(hub);
    }
    return recovered;
  }

  /** Leaves enough hubs to save records, and so to hand over, in every epoch. */
  private void destroy(SimHub hub) {
    boolean spared =
        world
            .authority
            .quorums()
            .allMatch(quorum -> quorum.hubs().size() - world.gone() > quorum.receipts());
    if (spared && world.mayBeHarmed(hub)) {
      world.destroy(hub);
    }
  }

  private void lie(SimHub hub) {
    // Nobody asks a simulated hub for values.
    LieMode mode =
        world.anyOf(EnumSet.complementOf(EnumSet.of(LieMode.WRONG_ANSWER)).toArray(LieMode[]::new));
    if (mode == LieMode.WITHHOLD || world.mayBeDishonest(hub)) {
      hub.liar.tell(new Lies(Set.of(mode), Set.of(UnitId.ordinal(world.anyUnit().id))));
    }
  }

  private void slowChecks(SimHub hub) {
    hub.setCheckMicros(1L << random.nextInt(8, 22));
  }

  /** Bad heads do most harm if the power goes before they are checked. */
  private void sendBadHeads() {
    SimHub liar = world.hubs.stream().filter(world::isDishonest).findAny().orElse(world.anyHub());
    if (world.mayBeDishonest(liar)) {
      liar.liar.tell(new Lies(Set.of(LieMode.BAD_HEADS), Set.of()));
      world.anyUnit().move(List.of(liar.id));
      world.hubs.forEach(this::slowChecks);
      for (SimHub hub : world.hubs) {
        hub.whenItStoresABadHead(() ->
            world.scheduler.after(
                random.nextInt(60), () -> strikeUnlessOver(() -> interrupt(hub))));
      }
    }
  }

  private void interrupt(SimHub hub) {
    if (random.nextBoolean()) {
      hub.checkpoint();
    }
    if (random.nextBoolean()) {
      cutPower(hub);
    }
  }

  private long randomOffsetMillis() {
    return random.nextInt(3) == 0 ? 0 : random.nextLong(-1, 2) * (1L << random.nextInt(8, 38));
  }

  private void restore(SimUnit unit) {
    MemoryDisk backup = backups.putIfAbsent(unit, unit.disk().afterPowerCut());
    if (backup == null) {
      world.scheduler.after(random.nextInt(4_000), () -> strikeUnlessOver(() -> restore(unit)));
    } else if (unitCopies++ < MAX_UNIT_COPIES) {
      unit.restore(backup);
      unit.start();
      if (random.nextBoolean()) {
        world.work.append(unit);
      }
    }
  }

  private void clone(SimUnit unit) {
    if (unitCopies++ < MAX_UNIT_COPIES) {
      SimUnit clone = unit.cloned(world.someHubs());
      world.units.add(clone);
      clone.start();
    }
  }
}
