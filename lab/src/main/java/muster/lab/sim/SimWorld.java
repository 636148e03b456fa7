package muster.lab.sim;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.io.folder.ClusterPlan;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Head;
import muster.proof.log.Run;
import muster.proof.log.UnitId;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Quorum;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import org.jspecify.annotations.Nullable;

/** Everything in one simulated run. */
final class SimWorld {
  static final long EPOCH_MILLIS = 1_800_000_000_000L;
  private static final Pattern NUMBERS = Pattern.compile("[0-9]+");

  final SplittableRandom random;
  final SimScheduler scheduler = new SimScheduler();
  final RarePaths rarePaths = new RarePaths();
  final Truth truth = new Truth();
  final SimErasures erasures = new SimErasures(this);
  final SimAttachments attachments = new SimAttachments(this);
  final List<SimHub> hubs = new ArrayList<>();
  final List<SimUnit> units = new ArrayList<>();
  final Hash cluster;
  final SimNetwork network;
  final SimAuthority authority;
  final PromiseChecker promises;
  final SimWorkload work;
  private final Consumer<String> trace;
  private final Set<SimHub> harmed = new HashSet<>();
  private final Set<SimHub> everHarmed = new HashSet<>();
  private final Set<SimHub> dishonest = new HashSet<>();
  private final Set<SimHub> destroyed = new HashSet<>();
  private final Set<SimHub> switchedOff = new HashSet<>();
  private long lastNumber;

  SimWorld(ClusterPlan plan, SplittableRandom random, Consumer<String> trace) {
    this.random = random;
    this.trace = trace;
    Run enrolment = plan.signedRoster();
    Roster roster = Roster.of(enrolment.records());
    cluster = roster.cluster();
    network = new SimNetwork(scheduler, random, random.nextInt(2, 60));
    authority = new SimAuthority(this, plan);
    promises = new PromiseChecker(this);
    work = new SimWorkload(this);
    roster.hubs().forEach(hub -> addHub(hub.id(), plan.keyOf(hub.name()), enrolment));
    roster.units().forEach(unit -> addUnit(unit, plan.keyOf(unit.name()), roster));
    scheduler.every(150, this::link);
  }

  void addHub(int id, SigningKey key, Run enrolment) {
    SimHub hub = new SimHub(this, id, key, enrolment);
    hubs.add(hub);
    hub.start();
  }

  void addUnit(UnitInfo info, SigningKey key, Roster roster) {
    SimUnit unit = new SimUnit(this, info.name(), info.id(), key, roster, someHubs());
    units.add(unit);
    unit.start();
  }

  /** Leaves links only between near neighbours, with enough that losing hubs cannot split them. */
  void keepOnlyAChain() {
    rarePaths.reach("not all hubs have links");
    for (SimHub a : hubs) {
      hubs.stream().filter(b -> b.id > a.id).forEach(b -> network.separate(a, b));
    }
    linkNeighbours();
  }

  /** Links each present hub with the next {@code f + 1}, since retired hubs relay nothing. */
  void linkNeighbours() {
    List<SimHub> present = serving();
    int reach = authority.crashes() + 1;
    for (int i = 0; i < present.size(); i++) {
      for (int j = i + 1; j <= i + reach && j < present.size(); j++) {
        network.join(present.get(i), present.get(j));
      }
    }
  }

  /** The machine with that key. Branches of the roster may give its id to others. */
  SimHub hubOf(HubInfo info) {
    return hubs.stream().filter(hub -> hub.is(info)).findFirst().orElseThrow();
  }

  List<SimHub> hubsOf(Quorum quorum) {
    return quorum.hubs().stream().map(authority.roster().hubs()::get).map(this::hubOf).toList();
  }

  /** The hubs of the authority's last epoch. */
  List<SimHub> serving() {
    return hubsOf(authority.roster().quorum());
  }

  /** The other hubs that may still run. */
  List<SimHub> retired() {
    List<SimHub> serving = serving();
    return hubs.stream().filter(hub -> !serving.contains(hub) && !isDestroyed(hub)).toList();
  }

  SimHub anyHub() {
    List<SimHub> on = hubs.stream().filter(hub -> !switchedOff.contains(hub)).toList();
    return on.get(random.nextInt(on.size()));
  }

  SimUnit anyUnit() {
    return units.get(random.nextInt(units.size()));
  }

  List<Machine> machines() {
    return Stream.<Machine>concat(hubs.stream(), units.stream()).toList();
  }

  <T> T anyOf(T[] choices) {
    return choices[random.nextInt(choices.length)];
  }

  /** One to three hubs, for a unit to use. */
  List<Integer> someHubs() {
    return IntStream.range(0, random.nextInt(1, 4)).mapToObj(_ -> anyHub().id).distinct().toList();
  }

  /** Whether a head is the roster's, or was signed with its unit's key. */
  boolean isValid(Head head) {
    return head.unit() == UnitId.ROSTER
        || units.stream()
            .anyMatch(unit ->
                unit.id == head.unit() && head.verifies(cluster, unit.key().verifyingKey()));
  }

  void requireValid(Head head, String use) {
    if (!isValid(head)) {
      throw new BrokenPromise(use + " a head that its unit did not sign, at " + head.entry());
    }
  }

  long nextNumber() {
    return ++lastNumber;
  }

  /** Marks a hub as one of the {@code b} that may do anything, if the budget has room. */
  boolean mayBeDishonest(SimHub hub) {
    if (dishonest.size() < authority.roster().quorum().liars()) {
      dishonest.add(hub);
    }
    return isDishonest(hub);
  }

  boolean isDishonest(SimHub hub) {
    return dishonest.contains(hub);
  }

  /** Marks a hub as one that loses data, if fewer than {@code f} others are without theirs. */
  boolean mayBeHarmed(SimHub hub) {
    long others = harmed.stream().filter(other -> !other.equals(hub)).count();
    if (others < authority.crashes() && !destroyed.contains(hub)) {
      harm(hub);
      return true;
    }
    return false;
  }

  /** The same, whatever the budget. */
  void harm(SimHub hub) {
    harmed.add(hub);
    everHarmed.add(hub);
  }

  boolean wasEverHarmed(SimHub hub) {
    return everHarmed.contains(hub);
  }

  /** Gives the budget back for hubs that have recovered, so that others can take their turn. */
  void forgive(SimHub hub) {
    // A hub has its records back long before its shares.
    if (!attachments.isOn()) {
      harmed.remove(hub);
    }
  }

  boolean lossesAreWithinTheBudget() {
    return everHarmed.size() <= authority.crashes();
  }

  void destroy(SimHub hub) {
    destroyed.add(hub);
    hub.cutPower();
  }

  boolean isDestroyed(SimHub hub) {
    return destroyed.contains(hub) || switchedOff.contains(hub);
  }

  /** A retired hub is as good as destroyed, unless a branch of the roster calls it back. */
  void switchOff(SimHub hub) {
    switchedOff.add(hub);
    hub.cutPower();
  }

  void switchOn(SimHub hub) {
    switchedOff.remove(hub);
  }

  List<SimHub> switchedOff() {
    return hubs.stream().filter(switchedOff::contains).toList();
  }

  int gone() {
    return destroyed.size();
  }

  void log(@Nullable Machine machine, String text) {
    if (machine != null) {
      rarePaths.reach(NUMBERS.matcher(text).replaceAll("N"));
    }
    trace.accept(scheduler.millis() + " ms " + (machine == null ? "" : machine + ": ") + text);
  }

  private void link() {
    for (int i = 0; i < hubs.size(); i++) {
      for (int j = i + 1; j < hubs.size(); j++) {
        if (hubs.get(i).responsive() && hubs.get(j).responsive()) {
          hubs.get(i).links.linkWith(hubs.get(j));
        }
      }
    }
  }
}
