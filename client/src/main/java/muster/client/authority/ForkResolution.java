package muster.client.authority;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Gatherers;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.UnitId;
import muster.proof.roster.ForkedGrants;
import muster.proof.roster.Grants;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Quorum;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.RosterChange.ChangeHubs;
import muster.proof.roster.RosterChange.EnrolUnits;
import muster.proof.roster.RosterChange.NewHub;
import muster.proof.roster.UnitInfo;
import muster.proof.roster.WriteGrant;
import org.jspecify.annotations.Nullable;

/** What it takes to keep one branch of a forked roster, and to lose as little as can be. */
public final class ForkResolution {
  private final Roster kept;
  private final List<Roster> tips;
  private final List<RosterChange> carried = new ArrayList<>();
  private final Function<UnitInfo, List<Entry>> logEnds;
  private Roster carrying;

  /** For units that have written nothing under a grant that it ends. */
  public ForkResolution(Roster kept, List<Roster> tips) {
    this(kept, tips, _ -> List.of());
  }

  /** {@code tips} are the ends of all the branches, and {@code logEnds} those of a unit's log. */
  public ForkResolution(Roster kept, List<Roster> tips, Function<UnitInfo, List<Entry>> logEnds) {
    this.logEnds = logEnds;
    this.kept = kept;
    this.tips = tips;
    this.carrying = kept;
    // Hubs may have stored records of a level that only another branch has turned on.
    for (ReleaseLevel level : ReleaseLevel.highestOf(tips).stepsFrom(kept.release())) {
      carry(new RosterChange.SetRelease(level));
    }
    for (Roster tip : tips) {
      // Even a thief's have been carried out, and hubs take no record whose key went with no order.
      tip.orders().forEach(order -> carry(carrying.erasures().beyond(order)));
    }
    for (Roster tip : trusted()) {
      carry(tip.revokedTokens().beyond(carrying.revokedTokens()));
      // A revocation frees a name for the next enrolment, and an enrolment may bring one more.
      carryCutOffs(tip);
      if (!wasResolvedBefore(tip)) {
        carryEnrolments(tip);
      }
      if (!wasAbandoned(tip, tips)) {
        carryGrants(tip);
      }
    }
    if (trusted().stream()
        .anyMatch(one -> trusted().stream().anyMatch(other -> bothRevokedAll(one, other)))) {
      // Nothing says which came last, and so whose new tokens the other was meant to revoke.
      carry(
          new RosterChange.RevokeTokens(List.of(), carrying.revokedTokens().generationAfterAll()));
    }
  }

  /**
   * The other branches' level, orders, grants and revocations, and enrolments that give each unit
   * the same id.
   */
  public List<RosterChange> carried() {
    return List.copyOf(carried);
  }

  /** The tips but for those that a recovery has set aside, which may be a thief's. */
  public List<Roster> trusted() {
    return tips.stream().filter(tip -> !kept.keyChain().recoversFrom(tip.keyChain())).toList();
  }

  /** The kept branch with those changes. */
  public Roster carrying() {
    return carrying;
  }

  /**
   * Whether saved records may be lost all the same, so that a change of hubs must be forced. One
   * that the kept branch forced earlier will not do, since it expects none of those records.
   */
  public boolean losesRecords() {
    return tips.stream()
            .filter(tip -> !kept.hasPrefix(tip.entry()) && !kept.abandons(tip.entry()))
            .anyMatch(carrying::lacksMembersOf)
        || tips.stream().anyMatch(carrying::undoes);
  }

  /**
   * Enrols the hubs that only another branch has, for the forced change to retire. As retired hubs
   * they are told of it, and their records are fetched. Null if none would keep its id.
   */
  public @Nullable ChangeHubs recall() {
    List<HubInfo> known = kept.hubs();
    Quorum quorum = kept.quorum();
    return trusted().stream()
        .map(Roster::hubs)
        .filter(hubs -> hubs.size() > known.size())
        .filter(hubs -> known.stream().allMatch(hub -> hub.key().equals(hubs.get(hub.id()).key())))
        .map(hubs -> hubs.stream().skip(known.size()).map(ForkResolution::recalled).toList())
        .map(added -> new ChangeHubs(added, List.of(), quorum.crashes(), quorum.liars(), true))
        .filter(change -> carrying.objection(change) == null)
        .findFirst()
        .orElse(null);
  }

  /** The record that ends the fork. It comes last, so no hub acts on it without the others. */
  public RosterChange.ResolveFork choice() {
    return abandoning(kept, tips);
  }

  private static RosterChange.ResolveFork abandoning(Roster kept, List<Roster> tips) {

    List<Entry> abandoned = new ArrayList<>();
    for (Roster tip : tips) {
      // A hub may hold any earlier end of an abandoned branch, and each must be named.
      for (long size = kept.sharedSize(tip) + 1; size <= tip.size(); size++) {
        abandoned.add(tip.at(size).entry());
      }
    }
    return new RosterChange.ResolveFork(abandoned);
  }

  /**
   * The units that may now do less than some branch let them, so that saved records may be denied.
   */
  public List<String> narrowed() {
    List<Roster> open = trusted().stream().filter(tip -> !wasAbandoned(tip, tips)).toList();
    return carrying.units().stream()
        .filter(unit ->
            open.stream()
                .anyMatch(tip ->
                    tip.unit(unit.id()) != null
                        && !grantsOf(unit, carrying).includes(grantsOf(unit, tip))))
        .map(UnitInfo::name)
        .toList();
  }

  private static Grants grantsOf(UnitInfo unit, Roster branch) {
    return Objects.requireNonNullElse(branch.grants(unit.id()), Grants.UNLIMITED);
  }

  /** The {@link #choice} over those tips, in as many records as its length needs. */
  public static List<RosterChange> choiceInParts(Roster kept, List<Roster> tips) {
    return abandoning(kept, tips).abandoned().stream()
        .filter(end -> !kept.abandons(end))
        .gather(Gatherers.windowFixed(Roster.MAX_BRANCHES))
        .<RosterChange>map(RosterChange.ResolveFork::new)
        .toList();
  }

  private boolean bothRevokedAll(Roster one, Roster other) {
    long least = Math.min(one.revokedTokens().generation(), other.revokedTokens().generation());
    return least > 0
        && !wasAbandoned(one, tips)
        && !wasAbandoned(other, tips)
        && least > one.at(one.sharedSize(other)).revokedTokens().generation();
  }

  /** By an earlier choice. A branch that is only outranked has yet to be carried. */
  private static boolean wasAbandoned(Roster tip, List<Roster> by) {
    return by.stream().anyMatch(other -> other.abandons(tip.entry()) && other.setsAside(tip));
  }

  /** Its name may belong to a hub that it replaced. */
  private static NewHub recalled(HubInfo hub) {
    String name = hub.name() + "-undone-" + hub.id();
    return new NewHub(name, hub.region(), hub.key(), hub.host(), hub.port());
  }

  private void carry(RosterChange change) {
    if (carrying.objection(change) == null) {
      carried.add(change);
      carrying = carrying.apply(change.toRecord(0));
    }
  }

  /** Whether an earlier choice has carried each of its units, or dropped it by force. */
  private boolean wasResolvedBefore(Roster tip) {
    return wasAbandoned(tip, tips.stream().filter(other -> !other.undoes(tip)).toList());
  }

  private void carryEnrolments(Roster tip) {
    for (FieldRecord record : tip.records().subList((int) kept.sharedSize(tip), (int) tip.size())) {
      RosterChange change = RosterChange.from(record);
      if (change instanceof RosterChange.Invite) {
        carry(change);
      } else if (change instanceof EnrolUnits units && keepsIds(units, tip)) {
        carry(units);
        carryCutOffs(tip);
      }
    }
  }

  private boolean keepsIds(EnrolUnits enrolment, Roster tip) {
    List<RosterChange.NewUnit> units = enrolment.units();
    return !units.isEmpty()
        && tip.unit(UnitId.of(carrying.units().size() + 1, units.getFirst().key())) != null;
  }

  private void carryGrants(Roster tip) {
    Roster fork = kept.at(kept.sharedSize(tip));
    Function<UnitInfo, ForkedGrants> ours = grantsSince(fork, carrying);
    Function<UnitInfo, ForkedGrants> theirs = grantsSince(fork, tip);
    Map<Grants, List<Long>> changed = new LinkedHashMap<>();
    Map<WriteGrant, List<Long>> once = new LinkedHashMap<>();
    for (UnitInfo unit : carrying.units()) {
      Grants both = ours.apply(unit).merged(theirs.apply(unit), () -> logEnds.apply(unit));
      WriteGrant pending = tip.pendingGrant(unit.id());
      WriteGrant known = carrying.pendingGrant(unit.id());
      boolean forgets =
          pending != null
              && !unit.revoked()
              && (known == null || !known.includes(pending))
              && !both.present().includes(pending)
              && both.ended().stream().noneMatch(ended -> ended.grant().includes(pending));
      if (forgets) {
        once.computeIfAbsent(pending, _ -> new ArrayList<>()).add(unit.id());
      }
      if (forgets || !both.equals(grantsOf(unit, carrying))) {
        changed.computeIfAbsent(both, _ -> new ArrayList<>()).add(unit.id());
      }
    }
    // A go must heed what a unit wrote under any grant that it has had, on either branch.
    once.forEach((grant, units) -> carry(new RosterChange.SetGrants(units, Grants.only(grant))));
    changed.forEach((grants, units) -> carry(new RosterChange.SetGrants(units, grants)));
  }

  private static Function<UnitInfo, ForkedGrants> grantsSince(Roster fork, Roster tip) {
    List<Roster> steps = new ArrayList<>(List.of(fork));
    tip.records().stream()
        .skip(fork.size())
        .forEach(change -> steps.add(steps.getLast().apply(change)));
    return unit -> new ForkedGrants(steps.stream().map(step -> grantsOf(unit, step)).toList());
  }

  /** Only a branch's last word on each unit counts, since it corrects those before. */
  private void carryCutOffs(Roster tip) {
    Roster fork = kept.at(kept.sharedSize(tip));
    boolean abandonedBefore = wasAbandoned(tip, tips);
    for (UnitInfo unit : tip.units()) {
      Entry theirs = unit.cutOff();
      UnitInfo ours = carrying.unit(unit.id());
      if (theirs == null || ours == null) {
        continue;
      }
      Entry own = ours.cutOff();
      // If both stand by a cut-off, the lower keeps a thief out and counts nothing twice.
      if (own == null
          || (!abandonedBefore
              && standsBy(tip, unit, fork)
              && (!standsBy(carrying, ours, fork) || theirs.size() < own.size())
              && !theirs.equals(own))) {
        carry(new RosterChange.Revoke(theirs));
      }
    }
  }

  /**
   * Whether the branch has set that cut-off since the fork, or has a successor that rests on it.
   */
  private boolean standsBy(Roster branch, UnitInfo unit, Roster fork) {
    UnitInfo before = fork.unit(unit.id());
    return before == null
        || !Objects.equals(before.cutOff(), unit.cutOff())
        || branch.units().stream()
            .anyMatch(later ->
                branch.predecessors(later.id()).contains(unit.id())
                    && carrying.unit(later.id()) != null);
  }
}
