package muster.protocol.prove;

import muster.proof.file.Proof;
import muster.proof.roster.Roster;
import muster.protocol.Moment;
import muster.protocol.view.HubView;
import org.jspecify.annotations.Nullable;

/**
 * A proof, with what the hub knows of its currency.
 *
 * @param roster the roster at the proof's frontier
 * @param asOf the proof's frontier holds every record saved before this moment; null if claim 2 is
 *     not made, for the given reasons
 * @param version that of the holdings from which it was made
 */
public record Claim(
    Proof proof, Roster roster, @Nullable Moment asOf, Reasons reasons, long version) {
  /**
   * Whether a read from this proof is {@code complete} now. A checker holds it to the maximum age
   * of its own roster, whatever the newest says.
   *
   * @param view the newest view, since a lost mark or damage withdraws earlier claims
   */
  public boolean completeAt(Moment now, long maxAgeMillis, HubView view) {
    return asOf != null
        && now.millisSince(asOf) <= Math.min(maxAgeMillis, view.roster().maxAgeMillis())
        && now.millisSince(asOf) <= roster.maxAgeMillis()
        && Reasons.faultsOf(view).isEmpty();
  }
}
