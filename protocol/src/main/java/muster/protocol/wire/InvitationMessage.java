package muster.protocol.wire;

import java.util.List;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Signature;
import muster.protocol.invite.DeviceClaim;
import muster.protocol.invite.InvitationUses.Use;
import muster.protocol.wire.HubMessage.Refused;
import muster.transport.circuit.TrafficClass;

/** Which device holds an invitation. Neither node's state machine has a part in these. */
public sealed interface InvitationMessage extends Message {
  Refused USED =
      new Refused(
          Refused.Cause.NOT_ENROLLED,
          "another device has used this invitation. This one keeps its records: `muster export` them for the operator to ingest, and join a new folder with a new invitation");
  Refused EXPIRED =
      new Refused(
          Refused.Cause.NOT_ENROLLED,
          "this invitation has expired. The device keeps its records: `muster export` them for the operator to ingest, which also lets it in");
  Refused REVOKED =
      new Refused(
          Refused.Cause.REVOKED,
          "this invitation has been revoked. The device keeps its records: have its name invited again, and `muster carry` them there");

  /**
   * The first message of an invited unit on each link.
   *
   * @param proof the device's signature over its {@link DeviceClaim#greeting} to this hub
   */
  record Present(DeviceClaim claim, Signature proof) implements InvitationMessage {
    @Override
    public void write(Encoder out) {
      claim.write(out);
      proof.write(out);
    }
  }

  /** Asks a neighbour for the uses that a hub with these {@link InvitationUses#sums} may lack. */
  record AskUses(List<Long> sums) implements InvitationMessage {
    @Override
    public void write(Encoder out) {
      sums.forEach(out::i64);
    }
  }

  /** The answer, or news that nobody asked for. */
  record TellUses(List<Use> uses) implements InvitationMessage {
    public static final int MAX_USES = 1_024;

    @Override
    public void write(Encoder out) {
      out.list(uses, Use::write);
    }

    @Override
    public TrafficClass trafficClass(int bytes) {
      return uses.size() == 1 ? TrafficClass.CONTROL : TrafficClass.REPAIR;
    }

    static TellUses read(Decoder in) {
      return new TellUses(in.list(MAX_USES, Use::read));
    }
  }
}
