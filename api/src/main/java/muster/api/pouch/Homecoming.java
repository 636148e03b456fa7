package muster.api.pouch;

import java.util.List;
import java.util.stream.Stream;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.log.Run;

/**
 * The receipts that a pouch has brought back to a unit, unchecked.
 *
 * @param rosters whole branches
 */
public record Homecoming(List<Run> rosters, List<ParcelReply> replies) {
  public static final int MAX_BYTES = 128 << 20;

  public static Homecoming read(Decoder in) {
    return new Homecoming(
        in.list(in.remaining(), Run::read), in.list(in.remaining(), ParcelReply::read));
  }

  public byte[] toBytes() {
    return new Encoder().list(rosters, Run::write).list(replies, ParcelReply::write).toByteArray();
  }

  public <T extends ParcelReply> Stream<T> all(Class<T> sort) {
    return replies.stream().filter(sort::isInstance).map(sort::cast);
  }
}
