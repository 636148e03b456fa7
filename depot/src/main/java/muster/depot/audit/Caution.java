package muster.depot.audit;

import java.util.List;
import java.util.stream.Stream;
import muster.client.decision.FileDecisions;
import muster.client.decision.Ruling;
import muster.proof.merge.Report;
import muster.proof.roster.Roster;

/** What an auditor should know of a decision that is valid. */
public enum Caution {
  CANCELLED("it has been cancelled or withdrawn"),
  EXCLUDED("it lies past the cut-off of its revoked unit"),
  DENIED("it is outside its unit's grant"),
  REVOKED_KEY("it was signed by a key that is now revoked, and carried to this unit"),
  OLD_ROSTER("its proof lacks a change of hubs that the authority dated before it"),
  ONE_HUB("it went on one hub's word");

  private final String why;

  Caution(String why) {
    this.why = why;
  }

  public String why() {
    return why;
  }

  static List<Caution> on(FileDecisions.Holds valid, Roster present) {
    return Stream.of(values()).filter(one -> one.appliesTo(valid, present)).toList();
  }

  private boolean appliesTo(FileDecisions.Holds valid, Roster present) {
    Ruling ruling = valid.checked().ruling();
    return switch (this) {
      case CANCELLED -> valid.record().superseded();
      case EXCLUDED -> valid.record().status() == Report.Status.EXCLUDED;
      case DENIED -> valid.record().isDenied();
      case REVOKED_KEY -> valid.checked().signer().id() != valid.record().id().unit();
      case OLD_ROSTER -> ruling.missedAChangeOfHubs(present);
      case ONE_HUB -> ruling.decision().oneHub();
    };
  }
}
