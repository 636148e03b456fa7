package muster.api;

import java.util.List;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.protocol.invite.DeviceClaim;

/** The devices that hubs have let in with invitations, as a backup keeps them. */
public record DeviceClaims(List<DeviceClaim> all) {
  public static final String PATH = "/v1/invitations";
  private static final int VERSION = 1;

  public static DeviceClaims read(Decoder in) {
    in.version(VERSION, "a list of devices");
    return new DeviceClaims(in.list(Integer.MAX_VALUE, DeviceClaim::read));
  }

  public byte[] toBytes() {
    return new Encoder().u8(VERSION).list(all, DeviceClaim::write).toByteArray();
  }
}
