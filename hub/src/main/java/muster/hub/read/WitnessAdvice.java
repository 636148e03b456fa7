package muster.hub.read;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import muster.api.Words;
import muster.client.read.Names;
import muster.proof.claim.Standing;
import muster.proof.roster.Roster;
import muster.protocol.prove.Reasons;
import muster.protocol.view.HubView;
import muster.protocol.view.ReceivedInventory;
import muster.protocol.view.SyncStatus;

/** Says why each hub that a proof lacks as a witness is none, and what would make it one. */
final class WitnessAdvice {
  private enum Cause {
    UNREACHED("not heard from %s. Restore the links to them, or ask another hub."),
    LOST(
        "lost, and waiting to recover: %s. Wait. If too few hubs are sound for that, force a change"
            + " of hubs."),
    OTHER_ROSTER(
        "on another roster, or in doubt of it: %s. Wait. If it lasts, ask there for the reason."),
    HANDING_OVER(
        "yet to take over after the change of hubs: %s. Wait, and keep the retired hubs running. If"
            + " those are gone, sign `muster roster set AUTHDIR --force --hub HUB`."),
    LATE("linked, but with no inventory that is recent enough: %s. Wait, or ask another hub.");

    final String text;

    Cause(String text) {
      this.text = text;
    }
  }

  private WitnessAdvice() {}

  static List<String> on(Reasons reasons, HubView view, Names names) {
    List<Integer> serving = view.roster().quorum().hubs();
    if (!serving.contains(view.hub())) {
      String others = Words.some(serving.stream().map(names::hub).toList());
      return List.of("This hub is no longer in service. Ask one that is: " + others + ".");
    }
    Map<Cause, List<String>> hubs = new EnumMap<>(Cause.class);
    if (causeIn(view.standing(), view.roster()) == Cause.HANDING_OVER) {
      hubs.put(Cause.HANDING_OVER, new ArrayList<>(List.of(names.hub(view.hub()))));
    }
    for (int hub : reasons.unheardHubs()) {
      hubs.computeIfAbsent(causeAt(hub, view), _ -> new ArrayList<>()).add(names.hub(hub));
    }
    String needed = Words.count(reasons.hubsNeeded(), "more hub") + " needed; ";
    List<String> lines = new ArrayList<>();
    hubs.forEach((cause, named) ->
        lines.add((lines.isEmpty() ? needed : "Also ") + cause.text.formatted(Words.some(named))));
    return lines;
  }

  private static Cause causeAt(int hub, HubView view) {
    if (view.sync().peers().stream()
        .noneMatch(peer -> peer.hub() == hub && peer.reach() != SyncStatus.Reach.NONE)) {
      return Cause.UNREACHED;
    }
    ReceivedInventory newest = view.witnesses().get(hub).newest();
    return newest == null ? Cause.LATE : causeIn(newest.standing(), view.roster());
  }

  private static Cause causeIn(Standing standing, Roster roster) {
    int epoch = roster.quorum().epoch();
    if (standing.lost()) {
      return Cause.LOST;
    }
    if (standing.settledEpoch() == Standing.NO_EPOCH
        || !roster.hasPrefix(standing.roster())
        || roster.epochAt(standing.roster().size()) < epoch) {
      return Cause.OTHER_ROSTER;
    }
    return standing.settledEpoch() < epoch ? Cause.HANDING_OVER : Cause.LATE;
  }
}
