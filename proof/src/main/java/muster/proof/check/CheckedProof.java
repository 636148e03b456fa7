package muster.proof.check;

import java.util.List;
import muster.proof.crypto.Hash;
import muster.proof.file.Confirmation;
import muster.proof.file.Label;
import muster.proof.log.Frontier;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;

/** What a proof of either kind has shown to a checker that knows its whole roster. */
public sealed interface CheckedProof permits Verdict.Valid, ShortVerdict.WithRoster {
  /** The hub that was asked. */
  HubInfo hub();

  /** The other hubs that signed the same answers; none if they are its word alone. */
  List<HubInfo> confirmedBy();

  Label label();

  /** The age that the asked hub attested; its word alone. */
  long ageMillis();

  /** The branch that governs the frontier. */
  Roster roster();

  Hash stateRoot();

  Currency currency();

  /**
   * The frontier's part that is of this log.
   *
   * @throws MalformedException if it is a short proof that does not show the log
   */
  Frontier logOf(long unit);

  /** Whether so few hubs have signed the answers that all of them may be liars. */
  default boolean lacksConfirmation() {
    return confirmedBy().size() < Confirmation.needed(roster(), hub());
  }
}
