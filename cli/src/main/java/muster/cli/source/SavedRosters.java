package muster.cli.source;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import muster.api.Finding;
import muster.api.Words;
import muster.client.read.HubClient;
import muster.client.read.HubStatus;
import muster.io.os.RunningClock;
import muster.proof.log.Frontier;
import muster.proof.log.UnitId;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;

/** Asks a hub for every change of the roster that any hubs have saved. */
public final class SavedRosters {
  private static final Duration POLL = Duration.ofMillis(250);

  /** A hub with a forked roster refuses a proof at once, before any peer could have answered. */
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  private SavedRosters() {}

  /**
   * The hub's branches, if they are shown to have all such changes. A complete proof shows that. A
   * thief with the authority's key can prevent one, so it also does if the hub holds the rosters
   * that {@code R} of the hubs of {@code trusted} have listed since this call began.
   */
  public static Finding<List<Roster>> at(HubClient hub, Roster trusted, Duration wait)
      throws IOException {
    long startNanos = RunningClock.PROCESS.nanos();
    while (true) {
      Frontier proved = Hubs.currentFrontier(hub);
      Duration waited = RunningClock.PROCESS.since(startNanos);
      HubStatus status = hub.status();
      List<Roster> held = hub.rosterBranches();
      int heard = countHeard(status, waited, trusted, held);
      int needed = trusted.quorum().witnesses();
      if (heard >= needed || (proved != null && haveRosterOf(proved, held))) {
        return new Finding.Found<>(held);
      }
      boolean mayYetHear = status.hubsInReach() >= needed && waited.compareTo(PATIENCE) < 0;
      if (waited.compareTo(wait) >= 0 && !mayYetHear) {
        return new Finding.Unknown<>(
            "%s is PROVISIONAL, and has the roster of only %s, where %d would show every saved change"
                .formatted(status.hub(), Words.count(heard, "hub"), needed));
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  private static int countHeard(
      HubStatus status, Duration within, Roster trusted, List<Roster> held) {
    List<String> heard = new ArrayList<>();
    if (!status.lost() && status.damaged().isEmpty()) {
      heard.add(status.hub());
    }
    for (HubStatus.Peer peer : status.peers()) {
      Long ageMillis = peer.rosterAgeMillis();
      if (ageMillis != null && ageMillis <= within.toMillis()) {
        heard.add(peer.name());
      }
    }
    // The status has the names of the hub's own roster.
    Roster naming = Objects.requireNonNullElse(Roster.choose(held), trusted);
    return (int)
        trusted.quorum().hubs().stream()
            .map(id -> naming.hubWithKey(trusted.hubs().get(id).key()))
            .filter(Objects::nonNull)
            .map(HubInfo::name)
            .distinct()
            .filter(heard::contains)
            .count();
  }

  /** The hub may have lost its disk since it made the proof. */
  private static boolean haveRosterOf(Frontier proved, List<Roster> held) {
    return proved.entriesOf(UnitId.ROSTER).stream()
        .allMatch(entry -> held.stream().anyMatch(branch -> branch.hasPrefix(entry)));
  }
}
