package muster.proof.roster;

import java.util.List;
import muster.proof.crypto.VerifyingKey;
import muster.proof.roster.RosterChange.ChangeHubs;
import muster.proof.roster.RosterChange.EnrolUnits;
import muster.proof.roster.RosterChange.NewHub;
import muster.proof.roster.RosterChange.NewUnit;
import org.jspecify.annotations.Nullable;

/** Why the authority's tools refuse a change. They are stricter than the rules that fold one. */
final class Objections {
  private Objections() {}

  static @Nullable String to(RosterChange change, Membership members) {
    List<VerifyingKey> keys =
        switch (change) {
          case EnrolUnits c -> c.units().stream().map(NewUnit::key).toList();
          case RosterChange.ProtectKind c -> c.readers().stream().map(KindReader::key).toList();
          case ChangeHubs c -> c.add().stream().map(NewHub::key).toList();
          default -> List.of();
        };
    for (VerifyingKey key : keys) {
      if (!key.isValid()) {
        return key + " is not a canonical Ed25519 key of prime order";
      }
    }
    try {
      Membership next = new Membership(members);
      String invalid = next.tryApply(change.toRecord(0));
      return invalid != null
          ? invalid
          : Roster.objectionToSize(next.quorums.getLast().hubs().size(), next.units.size());
    } catch (IllegalArgumentException unencodable) {
      return unencodable.getMessage();
    }
  }
}
