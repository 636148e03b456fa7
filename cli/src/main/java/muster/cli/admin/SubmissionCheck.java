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
import muster.cli.CommandFailure;
import muster.client.read.HubClient;
import muster.client.read.HubStatus;
import muster.io.transfer.SignedRoster;
import muster.proof.roster.Quorum;
import muster.proof.roster.Roster;

/** A change that would stop all saving never leaves this machine. */
final class SubmissionCheck {
  private static final Duration POLL = Duration.ofMillis(100);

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
    int epoch = sharedEpoch(held, roster);
    if (roster.lastForcedEpoch() <= epoch) {
      requireHandOvers(client, held, roster, wait);
    } else if (roster.quorum(epoch).hubs().containsAll(roster.quorum().hubs())) {
      requireOneNotLost(
          client.status(), namesAt(held, roster, roster.quorum().hubs()), "It was not submitted.");
    }
  }

  /** Lost hubs cannot tell a new forced change from an old one, unless another hub waits for it. */
  static void requireOneNotLost(HubStatus status, List<String> left, String outcome) {
    if (status.lostHubs().containsAll(left)) {
      throw CommandFailure.failed(
          "Every hub that would be left has lost its disk, so the change could never take effect.",
          outcome + " Give one of them a new key, with `muster roster replace-hub --force`.");
    }
  }

  /** Refuses unforced changes of hubs unless enough hubs come into reach in time. */
  private static void requireHandOvers(
      HubClient client, List<Roster> held, Roster change, Duration wait) throws IOException {
    long startNanos = System.nanoTime();
    for (var lack = shortfall(client, held, change);
        lack.isPresent();
        lack = shortfall(client, held, change)) {
      if (System.nanoTime() - startNanos >= wait.toNanos()) {
        throw CommandFailure.failed(
            lack.get() + " It would stop both saving and proving, so it was not submitted.",
            "Bring hubs back, make room on full ones, or submit at a hub that reaches more. If they"
                + " are gone for good, add `muster roster set AUTHDIR --force --hub HUB -o CHANGE`,"
                + " and submit that.");
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  /** What {@link #require} would say of the hand-over now. */
  static Optional<String> objection(HubClient client, Roster change) throws IOException {
    List<Roster> held = client.roster().stream().map(SignedRoster::roster).toList();
    return change.lastForcedEpoch() > sharedEpoch(held, change)
        ? Optional.empty()
        : shortfall(client, held, change)
            .map(lack ->
                lack
                    + " Until more are, neither it nor a later change can be submitted, unless you force one.");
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
