package muster.protocol.standing;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import muster.proof.claim.Standing;
import muster.proof.log.Entry;
import muster.proof.roster.Quorum;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import org.jspecify.annotations.Nullable;

/**
 * Visits every state of a small cluster, breadth first. Any hub may learn any version of the roster
 * at any time, sign a receipt, or settle by the product's own rule. No hub remembers an inventory,
 * as if it had just restarted. A liar signs whatever helps, and holds nothing.
 *
 * <p>In no state may R witnesses lack a saved record, unless its loss has been declared. Where
 * nothing more can happen, every hub of the last roster must count.
 */
final class HandOverModel {
  /** What else may happen. */
  enum Option {
    RETIRED_HUBS_STOP,
    AN_INVENTORY_IS_LATE,
    A_DISK_IS_LOST,
    ALL_DISKS_BUT_ONE_WERE_LOST,
    THE_UNIT_FORKS
  }

  /** The ways in which earlier releases differed. */
  enum Flaw {
    FOLLOWS_ONLY_THE_LAST_EPOCH,
    FALLS_BACK_TO_GENESIS,
    IGNORES_UNDONE_CHANGES,
    SKIPS_REVOKED_LOGS,
    COUNTS_FORKED_HUBS,
    EXCUSES_NO_LOSS
  }

  /** {@code violation} is null if there is none, and else ends the steps that lead to it. */
  record Outcome(int states, @Nullable String violation) {}

  /** {@code known} has a bit for each version, and {@code records} for each of the unit's. */
  private record Disk(int known, int settled, int settledAt, int records, boolean lost) {
    Disk holding(int more) {
      return new Disk(known, settled, settledAt, records | more, lost);
    }
  }

  /** A record's receipts: a bit for each machine, and the newest version that any names. */
  private record Tally(int signers, int version, boolean saved) {}

  /** {@code late} is an old inventory of {@code lateFrom}, which any hub may still be given. */
  private record State(
      List<Disk> disks,
      List<Tally> tallies,
      int off,
      int lateFrom,
      @Nullable Disk late,
      boolean wiped) {
    State with(int machine, Disk disk) {
      return new State(replaced(disks, machine, disk), tallies, off, lateFrom, late, wiped);
    }

    State with(int record, Tally tally) {
      return new State(disks, replaced(tallies, record, tally), off, lateFrom, late, wiped);
    }
  }

  private record Step(State from, String action, int machine, State to) {}

  /** What a disk says. {@code version} is -1 if the hub is in doubt of its roster. */
  private record View(int version, int settled, List<Standing> standings, int listed) {}

  private final RosterScript script;
  private final List<Roster> versions;
  private final Set<Option> options;
  private final Set<Flaw> flaws;
  private final int liars;
  private final int records;
  private final int[][] ids;
  private final List<List<Standing>> lies;
  private final Map<Disk, View> views = new HashMap<>();

  HandOverModel(RosterScript script, Set<Option> options, Set<Flaw> flaws) {
    this.script = script;
    this.versions = script.versions;
    this.options = options;
    this.flaws = flaws;
    this.liars = script.genesis.liars();
    this.records = options.contains(Option.THE_UNIT_FORKS) ? 2 : 1;
    this.lies = versions.stream().map(HandOverModel::lies).toList();
    this.ids =
        versions.stream()
            .map(roster -> machines().map(machine -> script.idOf(machine, roster)).toArray())
            .toArray(int[][]::new);
  }

  /** A liar says that it has settled, or that it has not. */
  private static List<Standing> lies(Roster roster) {
    return List.of(
        Standing.sound(roster), new Standing(roster.entry(), 0, false, List.of(), List.of()));
  }

  Outcome explore() {
    boolean lost = options.contains(Option.ALL_DISKS_BUT_ONE_WERE_LOST);
    State first =
        new State(
            machines().mapToObj(machine -> newDisk(machine, lost && machine > liars)).toList(),
            IntStream.range(0, records).mapToObj(_ -> new Tally(0, -1, false)).toList(),
            0,
            -1,
            null,
            false);
    Map<State, Step> reachedBy = new HashMap<>(Map.of(first, new Step(first, "", 0, first)));
    for (Deque<State> queue = new ArrayDeque<>(List.of(first)); !queue.isEmpty(); ) {
      State state = queue.remove();
      List<Step> steps = new ArrayList<>();
      steps(state, steps::add);
      steps.removeIf(step -> step.to().equals(state));
      String violation = lostRecord(state);
      if (violation == null && steps.isEmpty() && !allCount(state)) {
        violation = "stalled for good";
      }
      if (violation != null) {
        for (Step at = reachedBy.get(state);
            !at.action().isEmpty();
            at = reachedBy.get(at.from())) {
          violation = "h" + at.machine() + " " + at.action() + "; " + violation;
        }
        return new Outcome(reachedBy.size(), violation);
      }
      steps.stream()
          .filter(step -> reachedBy.putIfAbsent(step.to(), step) == null)
          .forEach(step -> queue.add(step.to()));
    }
    return new Outcome(reachedBy.size(), null);
  }

  private void steps(State state, Consumer<Step> out) {
    for (int machine : running(state)) {
      Disk disk = state.disks().get(machine);
      for (int version = 0; version < versions.size(); version++) {
        if (!has(disk.known(), version)) {
          int known = disk.known() | prefixes(version);
          Disk told =
              new Disk(known, disk.settled(), disk.settledAt(), disk.records(), disk.lost());
          out.accept(new Step(state, "learns v" + version, machine, state.with(machine, told)));
        }
      }
      View view = view(disk);
      if (view.version() >= 0 && ids[view.version()][machine] >= 0) {
        sign(state, machine, view, out);
        settle(state, machine, view, out);
        stopRetired(state, machine, view, out);
      }
      if (options.contains(Option.AN_INVENTORY_IS_LATE) && state.late() == null) {
        State late = new State(state.disks(), state.tallies(), state.off(), machine, disk, false);
        out.accept(new Step(state, "makes an inventory that is delayed", machine, late));
      }
      if (options.contains(Option.A_DISK_IS_LOST)
          && !state.wiped()
          && state.disks().stream().filter(Disk::lost).count() < script.genesis.crashes()) {
        out.accept(new Step(state, "loses its disk", machine, wiped(state, machine)));
      }
    }
  }

  private void sign(State state, int machine, View view, Consumer<Step> out) {
    Roster roster = versions.get(view.version());
    Quorum quorum = roster.quorum();
    if (unitIn(roster) == null
        || !view.standings()
            .getFirst()
            .countsFor(ids[view.version()][machine], roster, quorum.epoch())) {
      return;
    }
    for (int record = 0; record < records; record++) {
      Tally tally = state.tallies().get(record);
      int version = tally.version() < 0 ? view.version() : later(tally.version(), view.version());
      if (!tally.saved() && version >= 0) {
        int signers = tally.signers() | 1 << machine;
        boolean saved = Integer.bitCount(signers) + liars >= quorum.receipts();
        State next =
            state
                .with(machine, state.disks().get(machine).holding(1 << record))
                .with(record, new Tally(saved ? 0 : signers, version, saved));
        out.accept(new Step(state, (saved ? "saves r" : "signs for r") + record, machine, next));
      }
    }
  }

  /** The hub first fetches any of the records that running hubs have. */
  private void settle(State state, int machine, View view, Consumer<Step> out) {
    Disk disk = state.disks().get(machine);
    Roster roster = versions.get(view.version());
    if (!disk.lost() && view.settled() == roster.quorum().epoch()) {
      return;
    }
    int offered = 0;
    for (int peer : running(state)) {
      offered |= state.disks().get(peer).records();
    }
    for (int held = disk.records(); held <= offered; held++) {
      if ((held | disk.records()) == held && (held & offered) == held) {
        Heard heard = new Heard(state, disk.holding(held), view.version(), true);
        int epoch =
            disk.lost()
                ? recovered(roster, heard, ids[view.version()][machine])
                : advance(roster, heard, view.settled());
        if (epoch > (disk.lost() ? -1 : view.settled())) {
          Disk settled = new Disk(disk.known(), epoch, view.version(), held, false);
          out.accept(new Step(state, "settles in " + epoch, machine, state.with(machine, settled)));
        }
      }
    }
  }

  private int recovered(Roster roster, Heard heard, int hub) {
    Quorum quorum = roster.quorum();
    if (heard.covered(counting(roster), quorum.witnesses())) {
      return quorum.epoch();
    }
    boolean excused = new HandOverRule(roster, heard).excusesLoss(hub);
    return excused && !flaws.contains(Flaw.EXCUSES_NO_LOSS) ? 0 : -1;
  }

  private int advance(Roster roster, Heard heard, int settled) {
    int next = new HandOverRule(roster, heard).advance(settled);
    if (!flaws.contains(Flaw.FOLLOWS_ONLY_THE_LAST_EPOCH) || next == settled) {
      return next;
    }
    Quorum old = roster.quorum(settled);
    BiPredicate<Integer, Standing> left = HandOverRule.reached(roster, old, settled + 1);
    if (heard.covered(counting(roster), liars + 1)) {
      return roster.quorum().epoch();
    }
    return heard.signed(left, old.receipts()) && heard.covered(left, old.witnesses())
        ? settled + 1
        : settled;
  }

  /** The administrator stops retired hubs once {@code submit} says that the hand-over is done. */
  private void stopRetired(State state, int machine, View view, Consumer<Step> out) {
    Roster roster = versions.get(view.version());
    Quorum quorum = roster.quorum();
    Heard heard = new Heard(state, state.disks().get(machine), view.version(), false);
    if (options.contains(Option.RETIRED_HUBS_STOP)
        && heard.signed(counting(roster), Math.max(quorum.receipts(), quorum.witnesses()))) {
      State next = state;
      for (int retired : running(state)) {
        int id = ids[view.version()][retired];
        if (id >= 0 && !quorum.contains(id)) {
          List<Disk> disks = replaced(next.disks(), retired, newDisk(retired, false));
          int off = next.off() | 1 << retired;
          next = new State(disks, next.tallies(), off, next.lateFrom(), next.late(), next.wiped());
        }
      }
      out.accept(new Step(state, "says that retired hubs may stop", machine, next));
    }
  }

  /** Loss notices void what the lost disk signed, which the simulator checks. */
  private State wiped(State state, int machine) {
    List<Tally> tallies =
        state.tallies().stream()
            .map(old -> new Tally(old.signers() & ~(1 << machine), old.version(), old.saved()))
            .toList();
    List<Disk> disks = replaced(state.disks(), machine, newDisk(machine, true));
    return new State(disks, tallies, state.off(), -1, null, true);
  }

  private @Nullable String lostRecord(State state) {
    for (int machine : running(state)) {
      Disk disk = state.disks().get(machine);
      int version = view(disk).version();
      for (int record = 0; record < records && version >= 0; record++) {
        Roster roster = versions.get(version);
        int allBut = ~(1 << record);
        Heard heard = new Heard(state, new Disk(disk.known(), 0, 0, allBut, false), version, false);
        if (isOwed(roster, record, state.tallies().get(record))
            && heard.covered(counting(roster), roster.quorum().witnesses())) {
          return "h" + machine + " can be complete without r" + record;
        }
      }
    }
    return null;
  }

  /** Only a cut-off or a forced change that lies between the receipts and the read excuses it. */
  private boolean isOwed(Roster roster, int record, Tally tally) {
    if (!tally.saved()) {
      return false;
    }
    UnitInfo unit = unitIn(roster);
    Roster signedUnder = versions.get(tally.version());
    int shared = roster.epochAt(roster.sharedSize(signedUnder));
    return (unit == null || !unit.revoked() || script.record(record).equals(unit.cutOff()))
        && Math.max(roster.lastForcedEpoch(), signedUnder.lastForcedEpoch()) <= shared;
  }

  private boolean allCount(State state) {
    int last = versions.size() - 1;
    Roster roster = versions.get(last);
    return new Heard(state, state.disks().getLast(), last, false)
        .signed(counting(roster), roster.quorum().hubs().size());
  }

  private static BiPredicate<Integer, Standing> counting(Roster roster) {
    return (hub, standing) -> standing.countsFor(hub, roster, roster.quorum().epoch());
  }

  /** The inventories that a hub with this disk can get. Only a hand-over can use a late one. */
  private final class Heard implements HandOverRule.Inventories {
    private final State state;
    private final Disk own;
    private final int version;
    private final boolean handingOver;

    Heard(State state, Disk own, int version, boolean handingOver) {
      this.state = state;
      this.own = own;
      this.version = version;
      this.handingOver = handingOver;
    }

    @Override
    public boolean signed(BiPredicate<Integer, Standing> admitted, int needed) {
      return count(admitted, -1, -1) >= needed;
    }

    @Override
    public boolean covered(BiPredicate<Integer, Standing> admitted, int needed) {
      UnitInfo unit = unitIn(versions.get(version));
      Entry cutOff = unit == null ? null : unit.cutOff();
      boolean skips =
          handingOver
              && flaws.contains(Flaw.SKIPS_REVOKED_LOGS)
              && cutOff != null
              && !awaits(cutOff);
      return count(admitted, own.known(), skips ? -1 : own.records()) >= needed;
    }

    @Override
    public boolean awaits(Entry entry) {
      return entry.size() > 0 && !has(own.records(), (int) entry.root().w3());
    }

    private int count(BiPredicate<Integer, Standing> admitted, int known, int held) {
      int count =
          liars > 0 && lies.get(version).stream().anyMatch(lie -> admitted.test(0, lie)) ? 1 : 0;
      for (int machine : running(state)) {
        int id = ids[version][machine];
        boolean late = handingOver && machine == state.lateFrom();
        if (id >= 0
            && (serves(state.disks().get(machine), id, admitted, known, held)
                || (late
                    && serves(Objects.requireNonNull(state.late()), id, admitted, known, held)))) {
          count++;
        }
      }
      return count;
    }

    private boolean serves(
        Disk disk, int id, BiPredicate<Integer, Standing> admitted, int known, int held) {
      View view = view(disk);
      return (disk.known() & ~known) == 0
          && (view.listed() & ~held) == 0
          && view.standings().stream().anyMatch(standing -> admitted.test(id, standing));
    }
  }

  private View view(Disk disk) {
    return views.computeIfAbsent(disk, this::viewOf);
  }

  /** A restart may put a forked hub on any of its branches, so it has a standing for each. */
  private View viewOf(Disk disk) {
    List<Roster> known =
        IntStream.range(0, versions.size())
            .filter(v -> has(disk.known(), v))
            .mapToObj(versions::get)
            .toList();
    List<Roster> tips =
        known.stream()
            .filter(a -> known.stream().noneMatch(b -> !b.equals(a) && b.hasPrefix(a.entry())))
            .toList();
    Roster chosen = Roster.choose(tips);
    boolean sure =
        chosen != null
            && (flaws.contains(Flaw.IGNORES_UNDONE_CHANGES)
                || tips.stream().noneMatch(chosen::undoes));
    boolean speaks = sure || (chosen == null && flaws.contains(Flaw.COUNTS_FORKED_HUBS));
    List<Standing> standings = new ArrayList<>();
    for (Roster roster : chosen == null ? tips : List.of(chosen)) {
      int settled = speaks ? settled(disk, roster, tips) : Standing.NO_EPOCH;
      standings.add(new Standing(roster.entry(), settled, disk.lost(), List.of(), List.of()));
    }
    int listed = chosen != null && unitIn(chosen) == null ? 0 : disk.records();
    return new View(
        sure ? versions.indexOf(chosen) : -1,
        standings.getFirst().settledEpoch(),
        standings,
        listed);
  }

  private int settled(Disk disk, Roster roster, List<Roster> tips) {
    Entry at = versions.get(disk.settledAt()).entry();
    return flaws.contains(Flaw.FALLS_BACK_TO_GENESIS) && !roster.hasPrefix(at)
        ? 0
        : SelfRecord.NEW.settledIn(disk.settled(), at).settledEpochIn(roster, tips);
  }

  private Disk newDisk(int machine, boolean lost) {
    int enrolled =
        IntStream.range(0, versions.size()).filter(v -> ids[v][machine] >= 0).min().orElseThrow();
    return new Disk(prefixes(enrolled), 0, 0, 0, lost);
  }

  /** The later of two versions under which receipts add up, or -1 if they do not. */
  private int later(int a, int b) {
    int last = Math.max(a, b);
    return has(prefixes(last), Math.min(a, b))
            && versions.get(a).quorum().epoch() == versions.get(b).quorum().epoch()
        ? last
        : -1;
  }

  private int prefixes(int version) {
    int bits = 0;
    for (int earlier = 0; earlier <= version; earlier++) {
      bits |= versions.get(version).hasPrefix(versions.get(earlier).entry()) ? 1 << earlier : 0;
    }
    return bits;
  }

  private @Nullable UnitInfo unitIn(Roster roster) {
    return roster.units().isEmpty() ? null : roster.units().getFirst();
  }

  private IntStream machines() {
    return IntStream.range(0, script.machines.size());
  }

  /** The honest machines that have not been stopped. */
  private int[] running(State state) {
    return machines().filter(machine -> machine >= liars && !has(state.off(), machine)).toArray();
  }

  private static boolean has(int bits, int index) {
    return (bits >> index & 1) != 0;
  }

  private static <T> List<T> replaced(List<T> list, int index, T value) {
    List<T> copy = new ArrayList<>(list);
    copy.set(index, value);
    return copy;
  }
}
