package muster.protocol.standing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.Entry;
import muster.proof.log.UnitId;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Quorum;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.RosterChange.ChangeHubs;
import muster.proof.roster.RosterChange.NewHub;

/**
 * The versions of a roster that an authority signs, on any branches. The last is the one to stay.
 */
final class RosterScript {
  final List<Roster> versions = new ArrayList<>();

  /** The hubs' keys, in order of enrolment on any branch. With b = 1, the first is a liar's. */
  final List<VerifyingKey> machines = new ArrayList<>();

  final Quorum genesis;
  private final SplittableRandom random = new SplittableRandom(1);
  private final VerifyingKey unitKey = newKey();
  private long time;

  RosterScript(int hubs, int crashes, int liars) {
    RosterChange first =
        new RosterChange.Genesis(newKey(), Hash.ZERO, 1, newHubs(hubs), crashes, liars);
    versions.add(Roster.of(List.of(first.toRecord(0))));
    genesis = versions.getFirst().quorum();
  }

  /** Enrols the only unit before anything else can happen. */
  Roster withUnit() {
    return sign(versions.removeFirst(), enrolment());
  }

  RosterChange enrolment() {
    return new RosterChange.EnrolUnits(
        List.of(new RosterChange.NewUnit("u", "", unitKey, List.of())));
  }

  /** The unit's first record on one of its branches. */
  Entry record(int branch) {
    return new Entry(UnitId.of(1, unitKey), 1, new Hash(0, 0, 0, branch));
  }

  Roster sign(Roster base, RosterChange... changes) {
    Roster next = base;
    for (RosterChange change : changes) {
      if (next.objection(change) != null) {
        throw new IllegalArgumentException(next.objection(change));
      }
      next = next.apply(change.toRecord(++time));
    }
    versions.add(next);
    return next;
  }

  Roster edit(Roster base) {
    return sign(base, new RosterChange.SetMaxAge(1));
  }

  /** Replaces the last two hubs, which at most b running hubs outlast unless there are four. */
  Roster replace(Roster base) {
    List<Integer> hubs = base.quorum().hubs();
    List<Integer> retired = hubs.subList(hubs.size() - 2, hubs.size());
    return sign(
        base, new ChangeHubs(newHubs(2), retired, genesis.crashes(), genesis.liars(), false));
  }

  /** Leaves one new hub, which keeps the states few. */
  Roster shrink(Roster base) {
    return sign(base, new ChangeHubs(newHubs(1), base.quorum().hubs(), 0, 0, false));
  }

  RosterChange force(Roster base) {
    Quorum last = base.quorum();
    return new ChangeHubs(List.of(), List.of(), last.crashes(), last.liars(), true);
  }

  RosterChange abandon(Roster... ends) {
    return new RosterChange.ResolveFork(Arrays.stream(ends).map(Roster::entry).toList());
  }

  /** A machine's id in a version, or -1. */
  int idOf(int machine, Roster roster) {
    HubInfo hub = roster.hubWithKey(machines.get(machine));
    return hub == null ? -1 : hub.id();
  }

  private List<NewHub> newHubs(int count) {
    List<NewHub> added = new ArrayList<>();
    while (added.size() < count) {
      machines.add(newKey());
      added.add(new NewHub("h" + machines.size(), "", machines.getLast(), "model", 1));
    }
    return added;
  }

  private VerifyingKey newKey() {
    return SigningKey.generate(random).verifyingKey();
  }
}
