package muster.protocol.replica;

import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;

/** Where a {@link Replica} has put some bytes. The numbers mean nothing to anyone else. */
public record Extent(long batch, int offset, int length) {
  public static Extent read(Decoder in) {
    return new Extent(in.varint(), in.count(Integer.MAX_VALUE), in.count(Integer.MAX_VALUE));
  }

  public void write(Encoder out) {
    out.varint(batch).varint(offset).varint(length);
  }
}
