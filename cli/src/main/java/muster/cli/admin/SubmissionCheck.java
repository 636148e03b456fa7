package muster.cli.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import muster.api.Words;
import muster.cli.CommandFailure;
import muster.client.read.HubClient;
import muster.client.read.HubStatus;
import muster.io.transfer.SignedRoster;
import muster.proof.roster.Quorum;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import org.jspecify.annotations.Nullable;

/** A change that would stop all saving never leaves this machine. */
final class SubmissionCheck {
  private static final Duration POLL = Duration.ofMillis(100);

  /** A hub that has just started needs a moment to find the others. */
  private static final Duration SIGNING_PATIENCE = Duration.ofSeconds(5);

  private static final String HAND_OVER_ADVICE =
      "Bring hubs back, make room on full ones, or use a hub that reaches more. If they are gone for"
          + " good, sign the change with --force. If it is signed already, add `muster roster set"
          + " AUTHDIR --force --hub HUB -o CHANGE`, and submit that.";

  /** Why too few hubs are in reach for a change, and what to do about it. */
  private record Lack(String text, String advice) {}

  private SubmissionCheck() {}

  /** {@code held} is the branches of the roster that the hub has. */
  static void require(HubClient client, List<Roster> held, Path file, Roster roster, Duration wait)
      throws IOException {
    List<Roster> tips = Sources.tips(roster, held);
    Roster chosen = Roster.choose(tips);
    if (chosen == null) {
      throw RosterText.forked(tips);
    }
    if (!chosen.hasPrefix(roster.entry())) {
      throw CommandFailure.failed(
          "The authority has abandoned the branch of the roster that " + file + " is on.",
          "Sign the change again, from a folder that `muster roster update` has caught up.");
    }
    if (tips.stream().anyMatch(chosen::undoes)) {
      throw CommandFailure.failed(
          file + " abandons a change of hubs or an enrolment, and does not declare the loss.",
          "Follow it with `muster roster set AUTHDIR --force --hub HUB -o CHANGE`, and submit that.");
    }
    requireEnoughHubs(client, held, roster, wait, "submitted");
    int epoch = sharedEpoch(held, roster);
    if (roster.lastForcedEpoch() > epoch
        && roster.quorum(epoch).hubs().containsAll(roster.quorum().hubs())) {
      requireOneNotLost(
          client.status(), namesAt(held, roster, roster.quorum().hubs()), "It was not submitted.");
    }
  }

  /** How many records of that roster the hub has already, or could take with no harm just now. */
  static long safeSize(HubClient client, List<Roster> held, Roster roster) throws IOException {
    long shared = held.stream().mapToLong(roster::sharedSize).max().orElseThrow();
    long size = roster.size();
    while (size > shared && lack(client, held, roster.at(size)).isPresent()) {
      size--;
    }
    return size;
  }

  /** Lost hubs cannot tell a new forced change from an old one, unless another hub waits for it. */
  static void requireOneNotLost(HubStatus status, List<String> left, String outcome) {
    if (status.lostHubs().containsAll(left)) {
      throw CommandFailure.failed(
          "Every hub that would be left has lost its disk, so the change could never take effect.",
          outcome + " Give one of them a new key, with `muster roster replace-hub --force`.");
    }
  }

  /**
   * The roster is a log, so a signed change that has to wait holds up every later one, such as a
   * revocation.
   */
  static void requireBeforeSigning(HubClient client, Roster change) throws IOException {
    requireEnoughHubs(client, heldAt(client), change, SIGNING_PATIENCE, "signed");
  }

  /** The hubs that run 0.4 and hold its level, which must be enough to save a record. */
  static List<String> requireLevelSaved(HubClient client, Roster change) throws IOException {
    int size = 1;
    while (!(RosterChange.from(change.records().get(size - 1))
        instanceof RosterChange.SetRelease)) {
      size++;
    }
    int needed = presentQuorum(heldAt(client), change).receipts();
    long startNanos = System.nanoTime();
    while (true) {
      // In this order, since a hub can go back to 0.3 until it holds the level.
      List<String> lacking = client.rosterCopies(change.at(size).entry()).waitingFor();
      List<String> hubs = upgradedHubs(client.status(), ReleaseLevel.V0_4);
      hubs.removeAll(lacking);
      if (hubs.size() >= needed) {
        return hubs;
      }
      if (System.nanoTime() - startNanos >= SIGNING_PATIENCE.toNanos()) {
        throw CommandFailure.failed(
            "A hub of 0.3 would ignore this change, and can prove until %d hubs run 0.4 and have it turned on. Only %d are in reach, so it was not signed."
                .formatted(needed, hubs.size()),
            "Submit `muster roster set --release 0.4` first, and upgrade or start more hubs.");
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  /** What the operator should know before the change is submitted at that hub. */
  static List<String> notes(HubClient client, Roster change) throws IOException {
    List<Roster> held = heldAt(client);
    Optional<Lack> lack = lack(client, held, change);
    if (lack.isPresent()) {
      return List.of(
          lack.get().text()
              + " Until more are, neither it nor a later change can be submitted, unless you force one.");
    }
    return leftOut(client, held, change);
  }

  /** Names the hubs that a new level would shut out. */
  static List<String> leftOut(HubClient client, List<Roster> held, Roster change)
      throws IOException {
    if (!raisesRelease(held, change)) {
      return List.of();
    }
    List<String> others =
        new ArrayList<>(namesAt(held, change, presentQuorum(held, change).hubs()));
    others.removeAll(upgradedHubs(client.status(), change.release()));
    return others.isEmpty()
        ? List.of()
        : List.of(
            "Not seen to work on release %s: %s. A hub counts as down until it does."
                .formatted(change.release().text(), Words.some(others)));
  }

  private static List<Roster> heldAt(HubClient client) throws IOException {
    return client.roster().stream().map(SignedRoster::roster).toList();
  }

  /** Refuses an unforced change unless the hubs that it needs come into reach in time. */
  private static void requireEnoughHubs(
      HubClient client, List<Roster> held, Roster change, Duration wait, String step)
      throws IOException {
    long startNanos = System.nanoTime();
    for (var lack = lack(client, held, change);
        lack.isPresent();
        lack = lack(client, held, change)) {
      if (System.nanoTime() - startNanos >= wait.toNanos()) {
        throw CommandFailure.failed(
            lack.get().text() + " It would stop saving or proving, so it was not " + step + ".",
            lack.get().advice());
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  private static Optional<Lack> lack(HubClient client, List<Roster> held, Roster change)
      throws IOException {
    if (change.lastForcedEpoch() > sharedEpoch(held, change)) {
      return Optional.empty();
    }
    Optional<String> handOver = shortfall(client, held, change);
    if (handOver.isPresent()) {
      return handOver.map(text -> new Lack(text, HAND_OVER_ADVICE));
    }
    Optional<Lack> ofRelease =
        raisesRelease(held, change)
            ? tooFewUpgraded(client, held, change)
            : reopenedFence(client, held, change);
    return ofRelease.isPresent() ? ofRelease : tooFewLeft(client, held, change);
  }

  /** The hubs after a change must be able to save and to prove. New ones can be started later. */
  private static Optional<Lack> tooFewLeft(HubClient client, List<Roster> held, Roster change)
      throws IOException {
    Quorum before = presentQuorum(held, change);
    Quorum after = change.quorum();
    if (before.equals(after)) {
      return Optional.empty();
    }
    HubStatus status = client.status();
    List<String> missing = staying(held, change);
    missing.removeAll(
        raisesRelease(held, change)
            ? upgradedHubs(status, change.release())
            : status.writableHubs());
    int left = after.hubs().size() - missing.size();
    return left >= Math.max(after.receipts(), after.witnesses())
        ? Optional.empty()
        : Optional.of(
            new Lack(
                "After this change, saving needs %s and proving needs %d. Only %d would be at work."
                    .formatted(Words.count(after.receipts(), "hub"), after.witnesses(), left),
                "Bring back or replace %s first, or leave more hubs or a smaller fault budget. If the change is signed already and they are gone for good, retire them with --force."
                    .formatted(Words.some(missing))));
  }

  private static List<String> staying(List<Roster> held, Roster change) {
    Quorum before = presentQuorum(held, change);
    return new ArrayList<>(
        namesAt(held, change, change.quorum().hubs().stream().filter(before::contains).toList()));
  }

  private static Optional<Lack> tooFewUpgraded(HubClient client, List<Roster> held, Roster change)
      throws IOException {
    Quorum quorum = presentQuorum(held, change);
    int needed = Math.max(quorum.receipts(), quorum.witnesses());
    int upgraded = upgradedHubs(client.status(), change.release()).size();
    return upgraded >= needed
        ? Optional.empty()
        : Optional.of(
            new Lack(
                "Turning on release %s needs %s at work on it. Only %d are in reach."
                    .formatted(change.release().text(), Words.count(needed, "hub"), upgraded),
                "Upgrade or start the other hubs first. `muster status HUB` shows what each runs."));
  }

  /** With too few upgraded hubs left to save, old ones and liars could prove among themselves. */
  private static Optional<Lack> reopenedFence(HubClient client, List<Roster> held, Roster change)
      throws IOException {
    Quorum before = presentQuorum(held, change);
    Quorum after = change.quorum();
    if (before.equals(after) || OldHubFence.reliedOnMillis(List.of(change)) == 0) {
      return Optional.empty();
    }
    List<String> others = staying(held, change);
    others.removeAll(upgradedHubs(client.status(), ReleaseLevel.V0_4));
    return after.hubs().size() - others.size() >= after.receipts()
        ? Optional.empty()
        : Optional.of(
            new Lack(
                "This change leaves too few hubs that are seen to work on release 0.4.",
                "Upgrade, start or retire " + Words.some(others) + " first."));
  }

  private static boolean raisesRelease(List<Roster> held, Roster change) {
    return !ReleaseLevel.highestOf(held).includes(change.release());
  }

  private static Quorum presentQuorum(List<Roster> held, Roster change) {
    return change.quorum(sharedEpoch(held, change));
  }

  /** Those that save and prove now, and would go on at that level. */
  private static List<String> upgradedHubs(HubStatus status, ReleaseLevel level) {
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
  private static int sharedEpoch(List<Roster> held, Roster change) {
    return held.stream()
        .mapToInt(branch -> change.epochAt(change.sharedSize(branch)))
        .max()
        .orElseThrow();
  }

  /**
   * Each epoch from the present one on must hand over to the next. A hub hands nothing over until
   * it has stored the change. A new hub can be started later, unless the same file retires it.
   */
  private static Optional<String> shortfall(HubClient client, List<Roster> held, Roster change)
      throws IOException {
    int present = sharedEpoch(held, change);
    if (present == change.quorum().epoch()) {
      return Optional.empty();
    }
    HubStatus status = client.status();
    for (int epoch = present; epoch < change.quorum().epoch(); epoch++) {
      Quorum old = change.quorum(epoch);
      Map<Boolean, List<Integer>> serving =
          old.hubs().stream().collect(Collectors.partitioningBy(change.quorum(present)::contains));
      List<String> working =
          new ArrayList<>(namesAt(held, change, serving.getOrDefault(true, List.of())));
      working.retainAll(status.writableHubs());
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
  private static List<String> namesAt(List<Roster> held, Roster change, List<Integer> hubs) {
    Roster chosen = Roster.choose(held);
    return names(chosen != null && change.hasPrefix(chosen.entry()) ? chosen : change, hubs);
  }

  static List<String> names(Roster roster, List<Integer> hubs) {
    return hubs.stream().map(id -> Objects.requireNonNull(roster.hub(id)).name()).toList();
  }
}
