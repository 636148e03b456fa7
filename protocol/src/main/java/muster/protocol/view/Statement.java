package muster.protocol.view;

import muster.proof.claim.Inventory;
import muster.proof.claim.Standing;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;

/** An inventory with the standing whose hash it signs. */
public record Statement(Inventory inventory, Standing standing) {
  public void write(Encoder out) {
    inventory.write(out);
    standing.write(out);
  }

  public static Statement read(Decoder in) {
    return new Statement(Inventory.read(in), Standing.read(in));
  }

  /** Whether a hub of this roster signed both. */
  public boolean verifies(Roster roster) {
    HubInfo hub = roster.hub(inventory.hub());
    return hub != null
        && inventory.standing().equals(standing.hash())
        && inventory.verifies(roster.cluster(), hub.key());
  }
}
