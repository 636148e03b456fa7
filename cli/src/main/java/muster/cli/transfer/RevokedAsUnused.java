package muster.cli.transfer;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import muster.api.Finding;
import muster.api.Words;
import muster.cli.shell.CommandFailure;
import muster.cli.source.Hubs;
import muster.client.read.HubClient;
import muster.client.read.Names;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;

/**
 * The units that a change revokes because their invitations were unused when it was signed. A
 * device may have come while the change travelled, and its saved records would stop counting.
 */
public record RevokedAsUnused(Roster change, Set<Long> units) {
  /** Among the records from that position on. A second revocation is the authority's answer. */
  public static RevokedAsUnused in(Roster change, long from) {
    Set<Long> withdrawn = new HashSet<>();
    Set<Long> units = new HashSet<>();
    for (FieldRecord record : change.records().subList((int) from, (int) change.size())) {
      RosterChange next = RosterChange.from(record);
      if (next instanceof RosterChange.Invite invite && invite.withdraws()) {
        withdrawn.addAll(invite.units());
      } else if (next instanceof RosterChange.Revoke(Entry cutOff)) {
        units.remove(cutOff.unit());
        if (withdrawn.remove(cutOff.unit()) && cutOff.size() == 0) {
          units.add(cutOff.unit());
        }
      } else {
        withdrawn.clear();
      }
    }
    // A device whose name was invited again carries its records over.
    change.units().forEach(later -> change.predecessors(later.id()).forEach(units::remove));
    return new RevokedAsUnused(change, units);
  }

  /** The logs of those units that have records, in words. Only a complete proof shows none. */
  public Finding<List<String>> recordsAt(HubClient hub) throws IOException {
    if (units.isEmpty()) {
      return new Finding.Absent<>();
    }
    Frontier proved = Hubs.currentFrontier(hub);
    Names names = new Names(change);
    List<String> used =
        (proved == null ? hub.frontier() : proved)
            .entries().stream()
                .filter(log -> log.size() > 0 && units.contains(log.unit()))
                .map(log ->
                    "%s has %s"
                        .formatted(names.unit(log.unit()), Words.count(log.size(), "record")))
                .toList();
    if (!used.isEmpty()) {
      return new Finding.Found<>(used);
    }
    return proved == null
        ? new Finding.Unknown<>("the hub is PROVISIONAL")
        : new Finding.Absent<>();
  }

  public static CommandFailure devicesCame(List<String> used, String outcome) {
    return CommandFailure.failed(
        "The roster revokes invitations as unused, but devices have come since: %s. %s"
            .formatted(String.join(", ", used), outcome),
        "For each, sign `muster roster revoke AUTHDIR NAME --keep N --hub HUB -o CHANGE`, where N is the number of its records that are to count, and submit that."
            + " Then invite its name again, and `muster carry` the rest.");
  }
}
