package muster.cli.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import muster.cli.CommandFailure;
import muster.client.read.HubClient;
import muster.client.read.HubStatus;
import muster.io.transfer.SignedRoster;
import muster.proof.roster.Quorum;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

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
    requireHandOver(client, held, roster, wait);
  }

  /** Refuses an unforced change of hubs unless enough present hubs come into reach in time. */
  private static void requireHandOver(
      HubClient client, List<Roster> held, Roster change, Duration wait) throws IOException {
    Quorum old = handingOver(held, change);
    if (old == null) {
      return;
    }
    long startNanos = System.nanoTime();
    for (HubStatus status = client.status(); !canHandOver(status, old); status = client.status()) {
      if (System.nanoTime() - startNanos >= wait.toNanos()) {
        throw CommandFailure.failed(
            shortfall(status, old)
                + " It would stop both saving and proving, so it was not submitted.",
            "Bring hubs back, make room on full ones, or submit at a hub that reaches more. If they"
                + " are gone for good, add `muster roster set AUTHDIR --force --hub HUB -o CHANGE`,"
                + " and submit that.");
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  /** What {@link #require} would say of the hand-over now. */
  static Optional<String> objection(HubClient client, Roster change) throws IOException {
    Quorum old = handingOver(client.roster().stream().map(SignedRoster::roster).toList(), change);
    if (old == null) {
      return Optional.empty();
    }
    HubStatus status = client.status();
    return canHandOver(status, old)
        ? Optional.empty()
        : Optional.of(
            shortfall(status, old)
                + " Until more are, neither it nor a later change can be submitted, unless you force one.");
  }

  /** Null if the change needs no hand-over. */
  private static @Nullable Quorum handingOver(List<Roster> held, Roster change) {
    int epoch =
        held.stream()
            .mapToInt(branch -> change.epochAt(change.sharedSize(branch)))
            .max()
            .orElseThrow();
    return change.quorum().epoch() <= epoch || change.lastForcedEpoch() > epoch
        ? null
        : change.quorum(epoch);
  }

  private static String shortfall(HubStatus status, Quorum old) {
    return ("This change of hubs needs a hand-over by %d present hubs whose disks take writes, and"
            + " by %d such that are not lost. Only %d and %d are in reach.")
        .formatted(old.receipts(), old.witnesses(), status.hubsWritable(), status.hubsSound());
  }

  /** A hub hands nothing over until it has stored the change. */
  private static boolean canHandOver(HubStatus status, Quorum old) {
    return status.hubsWritable() >= old.receipts() && status.hubsSound() >= old.witnesses();
  }
}
