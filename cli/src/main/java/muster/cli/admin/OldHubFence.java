package muster.cli.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import muster.api.Words;
import muster.cli.CommandFailure;
import muster.cli.Output;
import muster.cli.read.Hubs;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import org.jspecify.annotations.Nullable;

/**
 * A hub of 0.3 passes over grants and their like, so none is signed while one could still call an
 * answer complete. It cannot once enough hubs to save a record hold the level on 0.4, and {@code
 * max_age} has passed. See journal/rolling-upgrade.md.
 */
final class OldHubFence {
  private static final long LONGEST_WAIT_MILLIS = 10 * 60 * 1000;

  /** For an old hub whose clock runs slow, the wait is longer by one part in so many. */
  private static final int DRIFT = 10;

  private OldHubFence() {}

  /** The longest {@code max_age} under which any of these rosters has such a change, or 0. */
  static long reliedOnMillis(List<Roster> rosters) {
    return rosters.stream()
        .filter(roster -> !roster.at(1).allows(ReleaseLevel.V0_4))
        .mapToLong(OldHubFence::reliedOnMillis)
        .max()
        .orElse(0);
  }

  private static long reliedOnMillis(Roster roster) {
    long longest = 0;
    for (int position = 1; position < roster.size(); position++) {
      RosterChange change = RosterChange.from(roster.records().get(position));
      if (longest == 0 && change.needsFence()) {
        longest = roster.at(position).maxAgeMillis();
      } else if (longest > 0 && change instanceof RosterChange.SetMaxAge(long millis)) {
        longest = Math.max(longest, millis);
      }
    }
    return longest;
  }

  /**
   * Returns once {@code next} may be signed. What the signed rosters rely on has been waited for.
   */
  static void await(Roster next, List<Roster> signed, @Nullable Path hub, Output output)
      throws IOException {
    long millis = reliedOnMillis(List.of(next));
    if (millis <= reliedOnMillis(signed)) {
      return;
    }
    if (hub == null) {
      throw CommandFailure.badInput(
          "This cluster began before 0.4, and a hub of 0.3 would ignore grants, protected kinds and orders to erase. Nothing was signed.",
          "Give --hub HUB this once, to check that no such hub can still prove.");
    }
    List<String> fencing = Hubs.use(hub, client -> SubmissionCheck.requireLevelSaved(client, next));
    List<String> others = new ArrayList<>(SubmissionCheck.names(next, next.quorum().hubs()));
    others.removeAll(fencing);
    if (others.isEmpty()) {
      return;
    }
    String why =
        "Not seen to work on release 0.4: %s. On 0.3, a hub could prove for %s more."
            .formatted(Words.some(others), Words.duration(millis));
    if (millis > LONGEST_WAIT_MILLIS) {
      throw CommandFailure.failed(
          why + " Nothing was signed.",
          "Upgrade, start or retire those hubs, or have a --max-age of 10m at most.");
    }
    output.progress(why + " Waiting that long.");
    try {
      Thread.sleep(millis + millis / DRIFT);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw CommandFailure.failed("The wait was interrupted.", "Nothing was signed.");
    }
  }
}
