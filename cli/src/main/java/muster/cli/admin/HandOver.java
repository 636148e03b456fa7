package muster.cli.admin;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import muster.cli.CommandFailure;
import muster.client.read.HubClient;
import muster.client.read.HubStatus;
import muster.proof.roster.Quorum;
import muster.proof.roster.Roster;

/** Saving and proving both pause for a hand-over, so one that cannot end must not begin. */
final class HandOver {
  private static final Duration POLL = Duration.ofMillis(100);

  private HandOver() {}

  /**
   * Refuses an unforced change of hubs unless enough present hubs come into reach within {@code
   * wait}. {@code held} is the branches of the roster that the hub has.
   */
  static void requirePossible(HubClient client, List<Roster> held, Roster change, Duration wait)
      throws IOException {
    int epoch =
        held.stream()
            .mapToInt(branch -> change.epochAt(change.sharedSize(branch)))
            .max()
            .orElseThrow();
    if (change.quorum().epoch() <= epoch || change.lastForcedEpoch() > epoch) {
      return;
    }
    Quorum old = change.quorum(epoch);
    long startNanos = System.nanoTime();
    for (HubStatus status = client.status();
        status.hubsInReach() < old.receipts() || status.hubsSound() < old.witnesses();
        status = client.status()) {
      if (System.nanoTime() - startNanos >= wait.toNanos()) {
        throw CommandFailure.failed(
            "This change of hubs needs a hand-over by %d of the present hubs, and only %d are in reach%s. It would stop both saving and proving, so it was not submitted."
                .formatted(
                    status.hubsSound() < old.witnesses() ? old.witnesses() : old.receipts(),
                    status.hubsSound(),
                    status.hubsSound() < status.hubsInReach() ? " and not lost" : ""),
            "Bring hubs back, or submit at a hub that reaches more. If they are gone for good, add"
                + " `muster roster set AUTHDIR --force --hub HUB -o CHANGE`, and submit that.");
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }
}
