package muster.lab.sim;

import static java.util.function.Predicate.not;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import muster.proof.crypto.Hash;
import muster.proof.log.Frontier;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import muster.protocol.prove.Reasons;
import muster.protocol.view.HubView;

/** The time after the faults, in which everything must be saved and proved. */
final class Convergence {
  private static final long SETTLE_MILLIS = 180_000;
  private static final long STEP_MILLIS = 500;
  private static final long PATIENCE_MILLIS = 3_000;

  private final SimWorld world;

  Convergence(SimWorld world) {
    this.world = world;
  }

  /** Settles, shows that every unit can still save, with retired hubs and without, and audits. */
  void finish() {
    settle();
    Roster roster = world.authority.roster();
    List<SimHub> retired = world.retired();
    if (roster.lastForcedEpoch() > 0) {
      // A forced change does not wait for the old hubs, which go on saving until they are told.
      awaitTold(retired);
      settle();
    }
    world.promises.suspendClaimTwo(false);
    writeAndSettle();
    giveUpDestroyedHubs();
    await("the hand-over of shares does not end", world.attachments::areHandedOver);
    world.attachments.checkKept();
    if (!retired.isEmpty()) {
      world.rarePaths.reach("retired hubs were switched off");
      retired.forEach(world::switchOff);
      writeAndSettle();
    }
    audit();
  }

  /**
   * Puts a hub back on an older disk without telling it, if the budget has room. Among other faults
   * that may go unnoticed, and is rare. Here a peer has seen the newer disk, and must expose it.
   */
  void exposeAnOldDisk() {
    List<SimHub> honest = survivors().stream().filter(hub -> !world.isDishonest(hub)).toList();
    SimHub hub = honest.get(world.random.nextInt(honest.size()));
    if (!world.mayBeHarmed(hub)) {
      return;
    }
    SimHub.Copy old = hub.copy();
    Hash oldRoot = rootAt(hub);
    writeAndSettle();
    if (rootAt(hub).equals(oldRoot)) {
      return; // Every unit has been revoked.
    }
    await("no peer has seen what " + hub + " holds", () -> isSeenByAPeer(hub));
    hub.replaceDisk(old, false);
    hub.start();
    await(hub + " still counts with an old disk", () -> isLost(hub));
    settle();
    audit();
  }

  /**
   * Starts retired hubs from old copies of their disks, which lack saved records and may lack the
   * retirement. The present hubs must tell them, and after that none may prove its stale copy.
   */
  void bringBackRetiredHubs(Map<SimHub, SimHub.Copy> images) {
    List<SimHub> returning =
        world.hubs.stream()
            .filter(images::containsKey)
            .filter(not(world.serving()::contains))
            .toList();
    if (returning.isEmpty()) {
      return;
    }
    world.rarePaths.reach("retired hubs returned from old disks");
    for (SimHub hub : returning) {
      world.harm(hub);
      hub.replaceDisk(Objects.requireNonNull(images.get(hub)), false);
      hub.start();
    }
    awaitTold(returning);
    for (long left = world.authority.roster().maxAgeMillis(); left > 0; left -= STEP_MILLIS) {
      returning.stream().filter(not(world::isDishonest)).forEach(world.promises::read);
      world.scheduler.runFor(STEP_MILLIS);
    }
  }

  /** After a declared loss, a destroyed hub may have had a needed share, so it is forced out. */
  private void giveUpDestroyedHubs() {
    Roster roster = world.authority.roster();
    if (roster.lastForcedEpoch() > 0
        && !comesTrue(world.attachments::areHandedOver)
        && world.attachments.awaitOnlyDestroyedHubs()) {
      world.rarePaths.reach("a destroyed hub held up the hand-over of shares");
      world.authority.declareLoss(survivors().getFirst());
      // The hub that was handed the change may be the destroyed one.
      settle();
      awaitTold(world.retired());
      settle();
      world.promises.suspendClaimTwo(false);
    }
  }

  /** An administrator need tell only those that no present hub can reach, or has ever heard of. */
  private void awaitTold(List<SimHub> retired) {
    Roster roster = world.authority.roster();
    for (SimHub hub : retired) {
      if (survivors().stream().noneMatch(present -> canCall(present, hub))) {
        world.rarePaths.reach("a retired hub had to be told by hand");
        world.authority.submit(roster, hub);
      }
    }
    long deadline = world.scheduler.millis() + SimRosterCalls.longestWaitMillis(world.hubs.size());
    for (SimHub hub : retired) {
      while (hub.running() && !isTold(hub, roster)) {
        if (world.scheduler.millis() > deadline) {
          throw new BrokenPromise(hub + " is retired, and has not been told the roster");
        }
        world.scheduler.runFor(STEP_MILLIS);
      }
    }
  }

  private boolean canCall(SimHub present, SimHub retired) {
    return world.network.canConnect(present, retired)
        && Objects.requireNonNull(present.view()).holdings().rosterBranches().stream()
            .anyMatch(branch -> branch.hubs().stream().anyMatch(retired::is));
  }

  /** To know of its own retirement is not enough, if its successors have been retired too. */
  private static boolean isTold(SimHub hub, Roster roster) {
    HubView view = hub.view();
    return view != null
        && view.holdings().rosterBranches().stream()
            .anyMatch(branch -> branch.hasPrefix(roster.entry()));
  }

  /** Starts all that still exists, and waits until all is saved and every hub proves one root. */
  void settle() {
    // Retired hubs too, since a unit with an old roster can learn of new hubs only from those.
    List<Integer> all = world.hubs.stream().map(hub -> hub.id).toList();
    world.units.forEach(unit -> unit.move(all));
    String waiting = "";
    for (long waited = 0; waited < SETTLE_MILLIS; waited += STEP_MILLIS) {
      world.hubs.stream().filter(hub -> !world.isDestroyed(hub)).forEach(SimHub::start);
      if (waited % PATIENCE_MILLIS == PATIENCE_MILLIS - STEP_MILLIS) {
        followTheRunbook();
      }
      world.units.forEach(SimUnit::start);
      world.authority.resubmit();
      world.hubs.forEach(SimHub::scrub);
      world.scheduler.runFor(STEP_MILLIS);
      waiting = unsettled();
      if (waiting.isEmpty()) {
        return;
      }
    }
    throw new BrokenPromise("long after the faults ended, " + waiting);
  }

  /** Does what only an administrator can, and only where the manual or a hub says to. */
  private void followTheRunbook() {
    Roster roster = world.authority.roster();
    for (SimHub hub : survivors()) {
      HubView view = hub.view();
      if (view == null || !view.roster().equals(roster)) {
        world.authority.submit(roster, hub);
      } else if (Reasons.faultsOf(view).contains(Reasons.Fault.ROSTER_UNDONE)) {
        world.authority.declareLoss();
        return;
      } else if (!view.awaited().isEmpty()) {
        hub.ingest(world.authority.exported());
      }
    }
    for (SimHub hub : world.retired()) {
      // No other hub learns what a replaced key has signed there, and a hand-over may wait for it.
      HubView view = hub.view();
      if (view != null
          && view.holdings().ousted().stream().anyMatch(one -> roster.undoes(one.roster()))) {
        world.authority.declareLoss();
        return;
      }
    }
    for (SimHub hub : world.hubs) {
      if (roster.lastForcedEpoch() > 0 && roster.hubWithKey(hub.key().verifyingKey()) == null) {
        survivors().getFirst().ingest(hub.export());
      }
    }
    for (SimUnit unit : world.units) {
      if (roster.unit(unit.id) != null && isStranded(unit)) {
        world.rarePaths.reach("a unit had to join again");
        unit.rejoin(roster);
      }
    }
  }

  private boolean isStranded(SimUnit unit) {
    return unit.roster().unit(unit.id) == null
        || survivors().stream()
            .noneMatch(hub -> unit.roster().hubWithKey(hub.key().verifyingKey()) != null);
  }

  private void audit() {
    for (SimHub hub : survivors()) {
      hub.guard(_ -> audit(hub));
      if (!hub.running()) {
        // The audit was the first to read damage that stops a hub. It must recover, and then pass.
        settle();
        audit(hub);
      }
    }
  }

  private void audit(SimHub hub) {
    world.promises.audit(hub, Objects.requireNonNull(hub.view()).holdings());
    world.erasures.checkWiped(hub, hub.disk(), world.authority.roster().erasures());
  }

  private void await(String otherwise, BooleanSupplier condition) {
    if (!comesTrue(condition)) {
      throw new BrokenPromise(otherwise);
    }
  }

  private boolean comesTrue(BooleanSupplier condition) {
    long deadline = world.scheduler.millis() + SETTLE_MILLIS;
    while (!condition.getAsBoolean()) {
      if (world.scheduler.millis() > deadline) {
        return false;
      }
      world.scheduler.runFor(1);
    }
    return true;
  }

  private boolean isSeenByAPeer(SimHub hub) {
    return survivors().stream()
        .filter(peer -> !peer.equals(hub))
        .map(peer -> Objects.requireNonNull(peer.view()).witnesses().get(hub.id).newest())
        .anyMatch(seen -> seen != null && seen.inventory().stateRoot().equals(rootAt(hub)));
  }

  static boolean isLost(SimHub hub) {
    HubView view = hub.view();
    return view != null && view.standing().lost();
  }

  private static Hash rootAt(SimHub hub) {
    return Objects.requireNonNull(hub.view()).holdings().frontier().root();
  }

  private void writeAndSettle() {
    world.units.forEach(world.work::append);
    settle();
  }

  private String unsettled() {
    Roster roster = world.authority.roster();
    Set<Frontier> frontiers = new HashSet<>();
    for (SimHub hub : survivors()) {
      HubView view = hub.view();
      if (view == null || !view.roster().equals(roster) || view.holdings().rosterForked()) {
        return hub + " lacks the roster";
      }
      if (!view.standing().countsIn(roster, roster.quorum().epoch()) || view.damaged()) {
        return hub + " does not count: " + view.standing();
      }
      if (!hub.hasWiped()) {
        return hub + " has not carried out its orders";
      }
      frontiers.add(view.holdings().frontier());
    }
    for (SimUnit unit : world.units) {
      if (!unit.hasWiped()) {
        return unit + " has not carried out its orders";
      }
      UnitInfo info = roster.unit(unit.id);
      if (unit.unsaved() > 0 && info != null && !info.revoked()) {
        return unit + " has unsaved records: " + unit.trouble();
      }
    }
    if (frontiers.size() > 1) {
      return "hubs differ: "
          + frontiers.stream().map(Frontier::entries).map(List::toString).sorted().toList();
    }
    return survivors().stream()
        .filter(hub -> !world.promises.read(hub))
        .findFirst()
        .map(hub -> hub + " is not complete")
        .orElse("");
  }

  private List<SimHub> survivors() {
    return world.serving().stream().filter(hub -> !world.isDestroyed(hub)).toList();
  }
}
