package muster.lab.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Entry;
import muster.proof.log.Head;
import muster.proof.log.KeyChain;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.roster.Quorum;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.protocol.unit.RosterFollower;
import muster.protocol.unit.SharedChecks;
import muster.protocol.view.HubView;

/**
 * Steals the authority's key, and uses it before, while and after its owner recovers. The owner
 * also rotates for no reason.
 */
final class SimThief {
  private final SimWorld world;
  private final SimAuthority owner;
  private final RandomGenerator random;
  private final SigningKey recovery;

  /** Every branch that he has signed since the last recovery. */
  private final List<Roster> signed = new ArrayList<>();

  /** What was shown only to a hub that knew its key to be replaced. */
  private final List<Entry> forbidden = new ArrayList<>();

  private SigningKey key;
  private Roster branch;
  private boolean isUnnoticed;
  private boolean hasErased;
  private int storm;

  SimThief(SimWorld world) {
    this.world = world;
    owner = world.authority;
    random = world.random;
    recovery = SigningKey.generate(random);
    branch = owner.roster();
    key = owner.keyOf(branch);
    owner.rotate(key, recovery.verifyingKey(), List.of());
    watch();
  }

  /** Returns what ends this round. */
  Runnable begin() {
    act(storm);
    return () -> {
      storm++;
      if (isUnnoticed) {
        recover();
      }
    };
  }

  private void act(int round) {
    world.scheduler.after(
        random.nextInt(700),
        () -> {
          if (round == storm) {
            step(random.nextInt(10));
            act(round);
          }
        });
  }

  private void step(int draw) {
    if (draw == 0 && !owner.isForked()) {
      if (isUnnoticed) {
        recover();
      } else {
        world.rarePaths.reach("a planned rotation");
        owner.rotate(owner.keyOf(owner.roster()), recovery.verifyingKey(), List.of());
      }
    } else if (draw == 1 && !isUnnoticed) {
      world.log(null, "the key is stolen");
      isUnnoticed = true;
      branch = owner.roster();
      key = owner.keyOf(branch);
    } else if (draw < 6) {
      strike(world.anyHub());
    }
  }

  private void recover() {
    world.rarePaths.reach("a recovery");
    // An order that the owner has not seen needs `resolve-fork`, which the command's test has.
    List<Roster> seen =
        signed.subList(0, hasErased ? signed.size() : random.nextInt(signed.size() + 1));
    owner.rotate(recovery, recovery.verifyingKey(), Roster.tips(owner.roster(), seen));
    signed.clear();
    isUnnoticed = false;
    hasErased = false;
  }

  private void strike(SimHub hub) {
    HubView view = hub.view();
    if (view != null && !view.roster().keyChain().admits(branch.keyChain())) {
      if (!isUnnoticed) {
        strikeInVain(hub, view.roster());
      }
    } else if (!branch.keyChain().isEmpty()) {
      world.rarePaths.reach(isUnnoticed ? "the thief signed" : "the thief raced a recovery");
      branch = with(branch, anyChange());
      signed.add(branch);
      hub.ingest(List.of(sign(branch, branch.keyChain())));
    }
  }

  /** On his own branch, or on top of the very roster that replaced his key. */
  private void strikeInVain(SimHub hub, Roster known) {
    world.rarePaths.reach("a replaced key signed");
    Roster forged =
        with(
            random.nextBoolean() ? branch : known,
            new RosterChange.SetMaxAge(random.nextLong(100_000, 1_000_000)));
    Run run = sign(forged, branch.keyChain());
    forbidden.add(forged.entry());
    hub.ingest(List.of(run));
    if (new RosterFollower(known, new SharedChecks()).offer(run) != null) {
      throw new BrokenPromise("a unit followed a key that it knew to be replaced");
    }
  }

  private RosterChange anyChange() {
    Quorum quorum = branch.quorum();
    SigningKey own = SigningKey.generate(random);
    switch (random.nextInt(7)) {
      case 0 -> {
        RosterChange rotation =
            new RosterChange.Rotate(
                branch
                    .keyChain()
                    .sign(world.cluster, key, own.verifyingKey(), recovery.verifyingKey()));
        // Two tied chains need a recovery to end them, and only an unnoticed theft gets one.
        if (isUnnoticed) {
          key = own;
          return rotation;
        }
      }
      case 1 -> {
        String name = "thief" + branch.size();
        return new RosterChange.EnrolUnits(
            List.of(new RosterChange.NewUnit(name, "r", own.verifyingKey(), List.of(0))));
      }
      case 2 -> {
        return new RosterChange.Revoke(Entry.empty(world.anyUnit().id));
      }
      case 3 -> {
        return new RosterChange.ChangeHubs(
            List.of(), List.of(), quorum.crashes(), quorum.liars(), false);
      }
      case 4 -> {
        return new RosterChange.ResolveFork(List.of(owner.roster().entry()));
      }
      case 5 -> {
        if (isUnnoticed && world.erasures.isOn()) {
          RosterChange.Erase order = SimErasures.orderFor(world.erasures.anyPerson());
          world.erasures.signed(order);
          hasErased = true;
          return order;
        }
      }
      default -> {}
    }
    return new RosterChange.SetMaxAge(branch.maxAgeMillis());
  }

  private Roster with(Roster base, RosterChange change) {
    return base.apply(change.toRecord(-world.scheduler.micros()));
  }

  private Run sign(Roster roster, KeyChain chain) {
    Head head = Head.sign(world.cluster, key, roster.entry(), SimWorld.EPOCH_MILLIS, chain);
    return new Run(0, null, roster.records(), Seal.of(head));
  }

  private void watch() {
    for (SimHub hub : world.hubs) {
      HubView view = hub.view();
      for (Roster held : view == null ? List.<Roster>of() : view.holdings().everyRosterBranch()) {
        if (forbidden.stream().anyMatch(held::hasPrefix)) {
          throw new BrokenPromise(hub + " took a change from a key that it knew to be replaced");
        }
      }
    }
    world.scheduler.after(250, this::watch);
  }
}
