package muster.lab.sim;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.client.authority.ForkResolution;
import muster.io.folder.ClusterPlan;
import muster.io.transfer.SignedRoster;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.Entry;
import muster.proof.log.Run;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Quorum;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.RosterChange.ChangeHubs;
import org.jspecify.annotations.Nullable;

/** Signs changes to the roster, and brings each to a hub as an administrator would. */
final class SimAuthority {
  private final SimWorld world;
  private final ClusterPlan plan;

  /** The ends of the branches that other copies of the authority's folder have signed. */
  private final List<Roster> others = new ArrayList<>();

  private final List<Run> exported = new ArrayList<>();
  private final Map<VerifyingKey, SigningKey> keys = new HashMap<>();
  private long rotatedAt;
  private Roster roster;
  private int hubKeys;
  private int unitKeys;

  SimAuthority(SimWorld world, ClusterPlan plan) {
    this.world = world;
    this.plan = plan;
    this.roster = plan.roster();
    this.hubKeys = roster.hubs().size();
    this.unitKeys = roster.units().size();
  }

  Roster roster() {
    return roster;
  }

  List<Roster> tips() {
    return Stream.concat(Stream.of(roster), others.stream()).toList();
  }

  Run signed(Roster branch) {
    return SignedRoster.sign(branch, keyOf(branch), SimWorld.EPOCH_MILLIS).whole();
  }

  SigningKey keyOf(Roster branch) {
    return keys.getOrDefault(branch.authority(), plan.keyOf(ClusterPlan.AUTHORITY));
  }

  /** Hands over to a new key, and gives up those branches, as {@code roster recover} does. */
  void rotate(SigningKey signer, VerifyingKey recovery, List<Roster> seen) {
    SigningKey next = plan.keyOf("authority" + keys.size());
    keys.put(next.verifyingKey(), next);
    sign(
        new RosterChange.Rotate(
            roster.keyChain().sign(world.cluster, signer, next.verifyingKey(), recovery)));
    ForkResolution resolution = new ForkResolution(roster, seen);
    resolution.carried().forEach(this::sign);
    if (resolution.losesRecords()) {
      signLoss(null, world.anyHub());
    }
    ForkResolution.choiceInParts(roster, seen).forEach(this::sign);
    rotatedAt = roster.size();
    submit(roster);
  }

  /** Every epoch of every branch. */
  Stream<Quorum> quorums() {
    return tips().stream()
        .flatMap(tip -> IntStream.rangeClosed(0, tip.quorum().epoch()).mapToObj(tip::quorum));
  }

  /** The least {@code f} of any epoch, which is how many hubs may be without their data. */
  int crashes() {
    return quorums().mapToInt(Quorum::crashes).min().orElseThrow();
  }

  /** The least {@code W} of any epoch, worked out here so that an error in the product shows. */
  int fewestReceipts() {
    return quorums().mapToInt(q -> q.crashes() + 2 * q.liars() + 1).min().orElseThrow();
  }

  void enrolUnit() {
    String name = "u" + unitKeys++;
    SigningKey key = plan.keyOf(name);
    RosterChange.NewUnit unit = new RosterChange.NewUnit(name, "r", key.verifyingKey(), List.of(0));
    if (change(new RosterChange.EnrolUnits(List.of(unit)))) {
      world.addUnit(roster.units().getLast(), key, roster);
    }
  }

  /** Signs a change that alters nothing. */
  void edit() {
    change(new RosterChange.SetMaxAge(roster.maxAgeMillis()));
  }

  /** The same, brought to one hub alone. */
  void editAt(SimHub told) {
    changeAt(told, new RosterChange.SetMaxAge(roster.maxAgeMillis()));
  }

  void changeAt(SimHub told, RosterChange change) {
    sign(change);
    submit(roster, told);
  }

  void changeHubs(ChangeHubs change) {
    if (change(change)) {
      startNewHubs();
      world.linkNeighbours();
    }
  }

  /** Adds hubs, and brings the change to one old hub alone. */
  void addHubs(int count, SimHub told) {
    Quorum old = roster.quorum();
    sign(new ChangeHubs(newHubs(count), List.of(), old.crashes(), old.liars(), false));
    submit(roster, told);
    startNewHubs();
  }

  /** Goes on from a copy of the folder that has only so many records, and so forks the roster. */
  void forkAt(long size) {
    others.add(roster);
    roster = roster.at(Math.max(size, rotatedAt));
    sign(new RosterChange.SetMaxAge(roster.maxAgeMillis()));
  }

  boolean isForked() {
    return !roster.equals(Roster.choose(tips()));
  }

  /** Keeps a branch as {@code resolve-fork} does, with {@code --force} if it must. */
  void resolve(Roster kept) {
    ForkResolution resolution = keep(kept);
    resolution.carried().forEach(this::sign);
    if (resolution.losesRecords()) {
      signLoss(resolution.recall(), world.anyHub());
    }
    change(resolution.choice());
  }

  /** Keeps a branch as Muster 0.1 did, whatever that undoes. */
  void resolveBlindly(Roster kept) {
    change(keep(kept).choice());
  }

  void declareLoss() {
    declareLoss(world.anyHub());
  }

  void declareLoss(SimHub survivor) {
    signLoss(null, survivor);
    submit(roster);
  }

  /** No hub is given them again. */
  void mislayOtherBranches() {
    others.clear();
  }

  /** What the authority expects of hubs that it has forced in. */
  List<Run> exported() {
    return exported;
  }

  /** Brings the roster to a hub again, as its first copies may have been lost. */
  void resubmit() {
    others.forEach(this::submit);
    submit(roster);
  }

  boolean change(RosterChange change) {
    if (roster.objection(change) != null) {
      return false;
    }
    sign(change);
    submit(roster);
    return true;
  }

  void submit(Roster branch, SimHub hub) {
    hub.ingest(List.of(signed(branch)));
  }

  List<RosterChange.NewHub> newHubs(int count) {
    List<RosterChange.NewHub> added = new ArrayList<>();
    while (added.size() < count) {
      String name = "h" + hubKeys++;
      added.add(
          new RosterChange.NewHub(name, "r", plan.keyOf(name).verifyingKey(), "sim", hubKeys));
    }
    return added;
  }

  private ForkResolution keep(Roster kept) {
    List<Roster> tips = tips();
    if (tips.stream().anyMatch(tip -> kept.lacksMembersOf(tip) && !kept.undoes(tip))) {
      // A change that was forced on this branch earlier takes effect only now.
      world.promises.suspendClaimTwo(true);
    }
    others.add(roster);
    others.remove(kept);
    roster = kept;
    world.serving().forEach(world::switchOn);
    world.linkNeighbours();
    return new ForkResolution(kept, tips);
  }

  private void signLoss(@Nullable ChangeHubs recall, SimHub survivor) {
    world.rarePaths.reach("the authority declared a loss");
    List<Run> runs =
        survivor.export().stream().filter(run -> roster.unit(run.unit()) != null).toList();
    exported.addAll(runs);
    List<Entry> ends = runs.stream().map(run -> run.head().entry()).toList();
    sign(new RosterChange.Expect(ends, false));
    Quorum quorum = roster.quorum();
    if (recall != null) {
      sign(recall);
    }
    List<Integer> recalled =
        roster.quorum().hubs().stream().filter(id -> !quorum.contains(id)).toList();
    sign(new ChangeHubs(List.of(), recalled, quorum.crashes(), quorum.liars(), true));
  }

  void sign(RosterChange change) {
    if (change instanceof ChangeHubs hubs && hubs.forced()) {
      world.promises.suspendClaimTwo(true);
    }
    if (change instanceof RosterChange.Erase order) {
      world.erasures.signed(order);
    }
    world.rarePaths.reach(change.getClass());
    long timeMillis = SimWorld.EPOCH_MILLIS + world.scheduler.millis() + others.size();
    roster = roster.apply(change.toRecord(timeMillis));
    world.log(
        null,
        "the authority signs #%d, %s, %s"
            .formatted(roster.size() - 1, change.getClass().getSimpleName(), roster.quorum()));
  }

  private void submit(Roster branch) {
    submit(branch, world.anyHub());
  }

  private void startNewHubs() {
    for (HubInfo hub : roster.hubs()) {
      if (world.hubs.stream().noneMatch(known -> known.is(hub))) {
        world.addHub(hub.id(), plan.keyOf(hub.name()), signed(roster));
      }
    }
  }
}
