package muster.hub.transfer;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import muster.api.Words;
import muster.client.read.HubStatus;
import muster.client.read.Names;
import muster.proof.log.FieldRecord;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Quorum;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import org.jspecify.annotations.Nullable;

/**
 * Whether a signed change would stop saving or proving, if one hub published it now.
 *
 * @param held the branches of the roster that the hub has
 */
public record ChangeCheck(HubStatus status, List<Roster> held, Roster change) {
  private static final String HAND_OVER_ADVICE =
      "Bring hubs back, make room on full ones, or use a hub that reaches more. If they are gone for"
          + " good, sign the change with --force. If it is signed already, add `muster roster set"
          + " AUTHDIR --force --hub HUB -o CHANGE`, and submit that.";

  /** Why too few hubs are in reach for a change, and what to do about it. */
  public record Lack(String text, String advice) {}

  /** What no number of hubs in reach makes up for. */
  public enum Flaw {
    NONE,
    FORKS,
    IS_ABANDONED,
    UNDOES_UNFORCED,
    LEAVES_ONLY_LOST_HUBS
  }

  /** For a caller that cannot ask the operator, or wait for the evidence that some changes need. */
  boolean passes() {
    return flaw() == Flaw.NONE
        && lack().isEmpty()
        && !changesKeys()
        && change.records().stream()
            .skip(present().size())
            .noneMatch(ChangeCheck::withdrawsInvitations);
  }

  private static boolean withdrawsInvitations(FieldRecord record) {
    return RosterChange.from(record) instanceof RosterChange.Invite invite && invite.withdraws();
  }

  /** Whether it brings new keys of the authority, which set aside every branch that lacks them. */
  public boolean changesKeys() {
    return held.stream().noneMatch(one -> one.keyChain().startsWith(change.keyChain()));
  }

  public Flaw flaw() {
    List<Roster> tips = Roster.tips(change, held);
    Roster chosen = Roster.choose(tips);
    if (chosen == null) {
      return Flaw.FORKS;
    }
    if (!chosen.hasPrefix(change.entry())) {
      return Flaw.IS_ABANDONED;
    }
    if (recovers()) {
      // A thief could sign just one more change each time, so nothing holds a recovery up.
      return Flaw.NONE;
    }
    if (!undone().isEmpty()) {
      return Flaw.FORKS;
    }
    if (tips.stream().anyMatch(chosen::undoes)) {
      return Flaw.UNDOES_UNFORCED;
    }
    List<Integer> left = change.quorum().hubs();
    return change.lastForcedEpoch() > sharedEpoch()
            && presentQuorum().hubs().containsAll(left)
            && status.lostHubs().containsAll(namesAt(left))
        ? Flaw.LEAVES_ONLY_LOST_HUBS
        : Flaw.NONE;
  }

  /** The hub's branches that the change sets aside by its keys alone, without naming them. */
  public List<Roster> undone() {
    return held.stream()
        .filter(one -> change.setsAside(one) && !one.isAbandonedByAny(held))
        .filter(one -> !change.hasPrefix(one.entry()) && !change.abandons(one.entry()))
        .toList();
  }

  private boolean recovers() {
    return held.stream().map(Roster::keyChain).allMatch(change.keyChain()::recoversFrom);
  }

  public Optional<Lack> lack() {
    if (recovers() || change.lastForcedEpoch() > sharedEpoch()) {
      return Optional.empty();
    }
    Optional<String> handOver = shortfall();
    if (handOver.isPresent()) {
      return handOver.map(text -> new Lack(text, HAND_OVER_ADVICE));
    }
    Optional<Lack> ofRelease = raisesRelease() ? tooFewUpgraded() : Optional.empty();
    return ofRelease.isPresent() ? ofRelease : tooFewLeft();
  }

  /** The hubs after a change must be able to save and to prove. New ones can be started later. */
  private Optional<Lack> tooFewLeft() {
    Quorum after = change.quorum();
    if (presentQuorum().equals(after) && publicIn(change).containsAll(publicIn(present()))) {
      return Optional.empty();
    }
    List<String> missing = staying();
    missing.removeAll(raisesRelease() ? upgradedHubs(change.release()) : workingHubs());
    int left = after.hubs().size() - missing.size();
    int needed = Math.max(after.receipts(), after.witnesses());
    // Hubs dial only public ones, and a retired hub relays nothing.
    boolean isLinked =
        !missing.containsAll(namesAt(publicIn(change).stream().map(Dialled::hub).toList()));
    if (left >= needed && (isLinked || needed == 1)) {
      return Optional.empty();
    }
    return Optional.of(
        new Lack(
            left >= needed
                ? "After this change no public hub would be at work, so no hub could reach another."
                : "After this change, saving needs %s and proving needs %d. Only %d would be at work."
                    .formatted(Words.count(after.receipts(), "hub"), after.witnesses(), left),
            "Bring back or replace %s first, or leave more hubs or a smaller fault budget. If the change is signed already and they are gone for good, retire them with --force."
                .formatted(Words.some(missing))));
  }

  /**
   * The present hubs that would take writes once they have the change. With no public hub in reach,
   * this one can see none of the others. If the change brings one, those behind NAT can dial it.
   */
  private List<String> workingHubs() {
    List<String> working = new ArrayList<>(status.writableHubs());
    List<Dialled> before = publicIn(present());
    List<String> open = namesAt(before.stream().map(Dialled::hub).toList());
    boolean reachesOne =
        open.contains(status.hub()) || status.peers().stream().anyMatch(HubStatus.Peer::inReach);
    if (!reachesOne && !before.containsAll(publicIn(change))) {
      namesAt(presentQuorum().hubs()).stream()
          .filter(name -> !open.contains(name) && !name.equals(status.hub()))
          .forEach(working::add);
    }
    return working;
  }

  private record Dialled(int hub, String address) {}

  private static List<Dialled> publicIn(Roster roster) {
    return roster.quorum().hubs().stream()
        .map(roster.hubs()::get)
        .filter(HubInfo::isPublic)
        .map(hub -> new Dialled(hub.id(), hub.address()))
        .toList();
  }

  /** As much of the change as the hub has already. */
  private Roster present() {
    return change.at(held.stream().mapToLong(change::sharedSize).max().orElseThrow());
  }

  private List<String> staying() {
    Quorum before = presentQuorum();
    return new ArrayList<>(
        namesAt(change.quorum().hubs().stream().filter(before::contains).toList()));
  }

  private Optional<Lack> tooFewUpgraded() {
    Quorum quorum = presentQuorum();
    int needed = Math.max(quorum.receipts(), quorum.witnesses());
    int upgraded = upgradedHubs(change.release()).size();
    return upgraded >= needed
        ? Optional.empty()
        : Optional.of(
            new Lack(
                "Turning on release %s needs %s at work on it. Only %d are in reach."
                    .formatted(change.release().text(), Words.count(needed, "hub"), upgraded),
                "Upgrade or start the other hubs first. `muster status HUB` shows what each runs."));
  }

  private boolean raisesRelease() {
    return !ReleaseLevel.highestOf(held).includes(change.release());
  }

  public Quorum presentQuorum() {
    return change.quorum(sharedEpoch());
  }

  /** Those that save and prove now, and would go on at that level. */
  private List<String> upgradedHubs(ReleaseLevel level) {
    List<String> hubs = new ArrayList<>();
    if (!status.uncounted() && worksAt(status.version(), level)) {
      hubs.add(status.hub());
    }
    status.peers().stream()
        .filter(peer -> !peer.uncounted() && worksAt(peer.version(), level))
        .forEach(peer -> hubs.add(peer.name()));
    hubs.retainAll(status.writableHubs());
    return hubs;
  }

  private static boolean worksAt(@Nullable String version, ReleaseLevel level) {
    ReleaseLevel newest = version == null ? null : ReleaseLevel.ofVersion(version);
    return newest != null && newest.includes(level);
  }

  /** The last epoch of the change that the hub has already. */
  private int sharedEpoch() {
    return present().quorum().epoch();
  }

  /**
   * Each epoch from the present one on must hand over to the next. A hub hands nothing over until
   * it has stored the change. A new hub can be started later, unless the same file retires it.
   */
  private Optional<String> shortfall() {
    int present = sharedEpoch();
    if (present == change.quorum().epoch()) {
      return Optional.empty();
    }
    for (int epoch = present; epoch < change.quorum().epoch(); epoch++) {
      Quorum old = change.quorum(epoch);
      Map<Boolean, List<Integer>> serving =
          old.hubs().stream().collect(Collectors.partitioningBy(change.quorum(present)::contains));
      List<String> working = new ArrayList<>(namesAt(serving.getOrDefault(true, List.of())));
      working.retainAll(workingHubs());
      long coming =
          serving.getOrDefault(false, List.of()).stream().filter(change.quorum()::contains).count();
      long writable = coming + working.size();
      working.removeAll(status.lostHubs());
      long sound = coming + working.size();
      if (writable < old.receipts() || sound < old.witnesses()) {
        return Optional.of(
            ("%s needs a hand-over by %d hubs whose disks take writes, and by %d such that are not"
                    + " lost. Only %d and %d are in reach.")
                .formatted(
                    epoch == present
                        ? "This change of hubs"
                        : "Of these changes of hubs, a later one",
                    old.receipts(),
                    old.witnesses(),
                    writable,
                    sound));
      }
    }
    return Optional.empty();
  }

  /** A hub's status has the names that it knows, which the change may replace. */
  private List<String> namesAt(List<Integer> hubs) {
    Roster chosen = Roster.choose(held);
    Roster known = chosen != null && change.hasPrefix(chosen.entry()) ? chosen : change;
    return hubs.stream().map(new Names(known)::hub).toList();
  }

  /** Names the hubs that a new level would shut out. */
  public List<String> leftOut() {
    if (!raisesRelease()) {
      return List.of();
    }
    List<String> others = new ArrayList<>(namesAt(presentQuorum().hubs()));
    others.removeAll(upgradedHubs(change.release()));
    return others.isEmpty()
        ? List.of()
        : List.of(
            "Not seen to work on release %s: %s. A hub counts as down until it does."
                .formatted(change.release().text(), Words.some(others)));
  }
}
