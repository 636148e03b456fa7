package muster.hub.index;

import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.merge.Subtraction;

/** A {@link Subtraction} as the index keeps it. */
record NotedSubtraction(Spot spot, Subtraction taken) {
  byte[] encode() {
    return new Encoder(96)
        .varint(spot.strand())
        .varint(spot.position())
        .i64(taken.unit())
        .text(taken.decisionId())
        .bool(taken.old())
        .toByteArray();
  }

  static NotedSubtraction decode(byte[] bytes) {
    Decoder in = new Decoder(bytes);
    return new NotedSubtraction(
        new Spot(in.count(Integer.MAX_VALUE), in.varint()),
        new Subtraction(in.i64(), in.text(bytes.length), in.bool()));
  }
}
