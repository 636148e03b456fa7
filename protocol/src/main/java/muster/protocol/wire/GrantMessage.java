package muster.protocol.wire;

import muster.proof.codec.Encoder;
import muster.proof.log.Entry;
import muster.protocol.grant.Denials;

/** Between a limited unit and its hub. Neither node's state machine has a part in these. */
public sealed interface GrantMessage extends Message {
  /**
   * Asks which of the unit's records are denied. The hub answers once it holds that log and so much
   * of the roster, which may be never. One about more takes this one's place.
   */
  record AskDenials(long rosterSize, Entry log) implements GrantMessage {
    @Override
    public void write(Encoder out) {
      log.write(out.varint(rosterSize));
    }
  }

  /** The answer, by a roster of that size. It is this hub's word, and is not signed. */
  record TellDenials(long rosterSize, Denials denials) implements GrantMessage {
    @Override
    public void write(Encoder out) {
      denials.write(out.varint(rosterSize));
    }
  }
}
