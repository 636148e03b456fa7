package muster.lab.sim;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.roster.Quorum;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.RosterChange.ChangeHubs;

/** Draws what an authority may do to the roster, wisely or not. */
final class RosterFaults {
  private static final int MAX_EPOCHS_IN_A_ROUND = 3;
  private static final int MAX_FORKS = 2;

  private final SimWorld world;
  private final SimAuthority authority;
  private final RandomGenerator random;
  private final long firstSize;
  private int epochs;
  private int forks;

  RosterFaults(SimWorld world) {
    this.world = world;
    this.authority = world.authority;
    this.random = world.random;
    this.firstSize = authority.roster().size();
  }

  /** Begins one of several rounds with something that the next will have to live with. */
  void beginRound() {
    epochs = 0;
    if (random.nextInt(3) == 0) {
      world.hubs.stream().filter(SimHub::running).forEach(SimHub::restart);
    }
    switch (random.nextInt(8)) {
      case 0, 1, 2 -> replaceHubs();
      case 3 -> replaceHubsPastACutOff();
      case 4 -> rotRoster();
      case 5 -> changeHubs(false);
      default -> fork();
    }
    if (random.nextBoolean()) {
      authority.edit();
    }
    if (random.nextBoolean()) {
      stopRetiredHubsEarly(authority.roster().quorum());
    }
  }

  /** Revokes a unit, or moves its cut-off either way, to any record of any branch. */
  void revoke(long unit) {
    List<RecordId> own = world.truth.ids().stream().filter(id -> id.unit() == unit).toList();
    RecordId last = own.isEmpty() ? null : own.get(random.nextInt(own.size()));
    authority.change(
        new RosterChange.Revoke(
            last == null ? Entry.empty(unit) : new Entry(unit, last.position() + 1, last.root())));
  }

  /** Adds and retires hubs, keeping the budget, so that the faults so far stay within it. */
  void changeHubs(boolean forced) {
    if (epochs++ >= MAX_EPOCHS_IN_A_ROUND) {
      return;
    }
    Quorum old = authority.roster().quorum();
    List<RosterChange.NewHub> added = authority.newHubs(random.nextInt(5));
    int crashes = old.crashes() + (added.size() > 1 ? random.nextInt(2) : 0);
    int spare = old.hubs().size() + added.size() - (crashes + 2 * old.liars() + 1) - world.gone();
    List<Integer> retired = someOf(old, Math.clamp(random.nextInt(3), 0, Math.max(0, spare)));
    authority.changeHubs(new ChangeHubs(added, retired, crashes, old.liars(), forced));
  }

  /** Signs from an old copy of the authority's folder. */
  void fork() {
    if (forks++ >= MAX_FORKS) {
      return;
    }
    if (authority.roster().size() == firstSize || random.nextInt(3) == 0) {
      signSomething();
    }
    long size = authority.roster().size();
    long back = random.nextBoolean() ? 1 : random.nextLong(size - firstSize) + 1;
    authority.forkAt(size - back);
    signSomething();
    world.scheduler.after(random.nextInt(8_000), this::resolveForks);
  }

  void resolveForks() {
    if (authority.isForked()) {
      List<Roster> tips =
          authority.tips().stream()
              .filter(tip -> tip.keyChain().equals(authority.roster().keyChain()))
              .toList();
      Roster kept = tips.get(random.nextInt(tips.size()));
      if (random.nextInt(3) == 0) {
        authority.resolveBlindly(kept);
      } else {
        authority.resolve(kept);
      }
    }
  }

  private void signSomething() {
    switch (random.nextInt(6)) {
      case 0 -> replaceHubs();
      case 1 -> changeHubs(false);
      case 2 -> authority.enrolUnit();
      case 3 -> revoke(world.anyUnit().id);
      default -> {}
    }
    authority.edit();
  }

  /** Moves to new machines, keeping one hub or none. */
  private void replaceHubs() {
    Quorum old = authority.roster().quorum();
    if (old.hubs().size() < 20) {
      world.rarePaths.reach("nearly all hubs were replaced");
      int count = old.receipts() + random.nextInt(2);
      List<Integer> retired = someOf(old, old.hubs().size() - random.nextInt(2));
      authority.changeHubs(
          new ChangeHubs(authority.newHubs(count), retired, old.crashes(), old.liars(), false));
    }
  }

  /** Stops them in the midst of the faults, as soon as {@code submit} would allow it. */
  private void stopRetiredHubsEarly(Quorum quorum) {
    Roster roster = authority.roster();
    if (authority.isForked() || !roster.quorum().equals(quorum) || roster.lastForcedEpoch() > 0) {
      return;
    }
    long settled =
        world.serving().stream()
            .map(SimHub::view)
            .filter(view -> view != null && view.standing().countsIn(roster, quorum.epoch()))
            .count();
    if (settled < Math.max(quorum.receipts(), quorum.witnesses())
        || !world.attachments.areHandedOver()) {
      world.scheduler.after(100, () -> stopRetiredHubsEarly(quorum));
    } else {
      world.retired().forEach(world::switchOff);
      world.attachments.checkKept();
    }
  }

  /** The new hubs have slow links, and a long log is cut off early, and later corrected. */
  private void replaceHubsPastACutOff() {
    SimUnit unit = world.anyUnit();
    world.work.appendBulk(unit);
    world.scheduler.runFor(1_000);
    authority.change(new RosterChange.Revoke(Entry.empty(unit.id)));
    int known = world.hubs.size();
    replaceHubs();
    for (SimHub hub : world.hubs.subList(known, world.hubs.size())) {
      world.network.throttle(hub, 100_000);
    }
    world.scheduler.after(random.nextInt(8_000), () -> revoke(unit.id));
  }

  /** The same record at most hubs, which is no loss, and so needs no room in the budget. */
  private void rotRoster() {
    List<FieldRecord> records = authority.roster().records();
    FieldRecord record = records.get(random.nextInt(records.size()));
    for (SimHub hub : world.serving()) {
      if (hub.running() && hub.hasWritten(world.anyUnit().id) && random.nextInt(4) > 0) {
        world.rarePaths.reach("the roster rotted");
        hub.rot(record);
        hub.restart();
      }
    }
  }

  private List<Integer> someOf(Quorum quorum, int count) {
    List<Integer> hubs = new ArrayList<>(quorum.hubs());
    Collections.shuffle(hubs, random);
    return hubs.subList(0, count);
  }
}
