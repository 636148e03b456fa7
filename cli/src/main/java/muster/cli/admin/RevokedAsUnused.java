package muster.cli.admin;

import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import muster.api.Words;
import muster.cli.shell.CommandFailure;
import muster.client.read.Evidence;
import muster.client.read.HubClient;
import muster.client.read.Names;
import muster.client.read.ReadOptions;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;

/**
 * The units that a change revokes because their invitations were unused when it was signed. A
 * device may have come while the change travelled, and its saved records would stop counting.
 */
record RevokedAsUnused(Roster change, Set<Long> units) {
  /** Among the records from that position on. A second revocation is the authority's answer. */
  static RevokedAsUnused in(Roster change, long from) {
    Set<Long> withdrawn = new HashSet<>();
    Set<Long> units = new HashSet<>();
    for (FieldRecord record : change.records().subList((int) from, (int) change.size())) {
      RosterChange next = RosterChange.from(record);
      if (next instanceof RosterChange.Invite invite && invite.withdraws()) {
        withdrawn.addAll(invite.units());
      } else if (next instanceof RosterChange.Revoke(Entry cutOff)) {
        units.remove(cutOff.unit());
        if (withdrawn.remove(cutOff.unit())) {
          units.add(cutOff.unit());
        }
      }
    }
    return new RevokedAsUnused(change, units);
  }

  /** A hub whose copy is provisional must still take changes, so it is asked only what it holds. */
  void requireNoRecordsAt(HubClient hub, String outcome) throws IOException {
    Evidence evidence =
        units.isEmpty()
            ? null
            : hub.prove(ReadOptions.RECENT.withFresh(Duration.ofSeconds(5))).evidence();
    if (evidence == null) {
      return;
    }
    Names names = new Names(change);
    List<String> used =
        Evidence.toFile(List.of(evidence)).proof().frontier().entries().stream()
            .filter(log -> log.size() > 0 && units.contains(log.unit()))
            .map(log ->
                "%s has %s".formatted(names.unit(log.unit()), Words.count(log.size(), "record")))
            .toList();
    if (!used.isEmpty()) {
      throw CommandFailure.failed(
          "The change revokes invitations as unused, but devices have come since: %s. %s"
              .formatted(String.join(", ", used), outcome),
          "For each, sign `muster roster revoke AUTHDIR NAME --keep N --hub HUB -o CHANGE`, where N is the number of its records that are to count, and submit that."
              + " Then invite its name again, and `muster carry` the rest.");
    }
  }
}
