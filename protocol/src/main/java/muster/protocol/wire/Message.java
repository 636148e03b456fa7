package muster.protocol.wire;

import muster.proof.claim.Standing;
import muster.proof.codec.Encoder;
import muster.transport.circuit.TrafficClass;

/** Anything that crosses a link. {@link Wire} encodes it. */
public sealed interface Message
    permits PeerMessage,
        UnitMessage,
        HubMessage,
        SampleMessage,
        ConfirmMessage,
        AttachmentMessage,
        GrantMessage,
        OwnLogMessage,
        InvitationMessage,
        ServiceMessage,
        Message.Ping,
        Message.StandingBody {
  /** Writes the fields, without the tag that names the type. */
  void write(Encoder out);

  /** How a hub sends it to another, given its size. Answers to pulls go as the pull asks. */
  default TrafficClass trafficClass(int bytes) {
    return TrafficClass.CONTROL;
  }

  /** Whether this may be large. */
  default boolean carriesRecords() {
    return false;
  }

  /** Says nothing and gets no answer. It keeps a TLS connection alive. */
  record Ping() implements Message {
    @Override
    public void write(Encoder out) {}
  }

  /** A standing, sent once on a connection before the first statement that names its hash. */
  record StandingBody(Standing standing) implements Message {
    @Override
    public void write(Encoder out) {
      standing.write(out);
    }
  }
}
