package muster.protocol.wire;

import java.util.BitSet;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;

/**
 * The hubs whose receipts a bundle's origin does not wait for, and how long they may put it off.
 *
 * @param hubs a bit for each id, as {@link BitSet#toByteArray} gives them
 */
public record Leeway(Bytes hubs, int millis) {
  public static final int MAX_MILLIS = 250;
  public static final Leeway NONE = new Leeway(Bytes.EMPTY, 0);

  public static Leeway of(BitSet hubs, int millis) {
    return new Leeway(Bytes.of(hubs.toByteArray()), millis);
  }

  static Leeway read(Decoder in) {
    Leeway leeway = new Leeway(Bytes.read(in, Wire.MAX_HUBS / Byte.SIZE + 1), in.count(MAX_MILLIS));
    MalformedException.require(!leeway.equals(NONE), "an empty leeway is left out");
    return leeway;
  }

  void write(Encoder out) {
    hubs.write(out);
    out.varint(millis);
  }

  public int millisFor(int hub) {
    return BitSet.valueOf(hubs.toArray()).get(hub) ? millis : 0;
  }
}
