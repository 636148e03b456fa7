package muster.cli.admin;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import muster.api.Words;
import muster.cli.shell.CommandFailure;
import muster.client.read.HubClient;
import muster.client.read.HubStatus;
import muster.proof.log.Frontier;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;

/** Finds what a forced change is to expect: all that the hubs in one's reach hold between them. */
final class Survivors {
  private static final Duration PAUSE = Duration.ofMillis(250);
  private static final int MAX_PAUSES = 20;

  private Survivors() {}

  /** The hub's frontier, once it has held all that each of the others listed. */
  static Frontier frontierAt(HubClient hub, Roster roster) throws IOException {
    List<HubStatus.Peer> ahead = aheadOf(hub);
    for (int pauses = 0; !ahead.isEmpty() && pauses < MAX_PAUSES; pauses++) {
      LockSupport.parkNanos(PAUSE.toNanos());
      Set<String> before = ahead.stream().map(HubStatus.Peer::name).collect(Collectors.toSet());
      ahead = aheadOf(hub).stream().filter(peer -> before.contains(peer.name())).toList();
    }
    if (!ahead.isEmpty()) {
      throw CommandFailure.failed(
          "That hub lacks records that %s may hold, and a forced change would leave them out."
              .formatted(
                  ahead.stream().map(HubStatus.Peer::name).collect(Collectors.joining(", "))),
          "Let it catch up, name a hub that holds more, or give each survivor's proof with --seen"
              + " in place of --hub.");
    }
    HubStatus status = hub.status();
    Frontier frontier = hub.frontier();
    if (status.lost() || !status.damaged().isEmpty()) {
      requireEveryUnit(frontier, roster);
    }
    return frontier;
  }

  /** A hub that has lost the end of its roster may hold the logs of units that it cannot name. */
  private static void requireEveryUnit(Frontier frontier, Roster roster) {
    List<String> unlisted =
        roster.units().stream()
            .filter(unit -> frontier.entriesOf(unit.id()).isEmpty())
            .map(UnitInfo::name)
            .toList();
    if (!unlisted.isEmpty()) {
      throw CommandFailure.failed(
          "That hub is damaged, and its roster lacks %s. A forced change would leave out any records that it holds of theirs."
              .formatted(Words.some(unlisted)),
          "Nothing was signed. First submit there a change that you signed since they were enrolled.");
    }
  }

  private static List<HubStatus.Peer> aheadOf(HubClient hub) throws IOException {
    return hub.status().peers().stream()
        .filter(peer -> peer.inReach() && (peer.heardMillis() == null || peer.aheadRecords() > 0))
        .toList();
  }
}
