package muster.protocol.wire;

import java.util.List;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;

/**
 * The part of a report that is for one receiver: which of its inventories is echoed.
 *
 * @param counter the receiver's inventory that is echoed, or 0
 * @param path from that inventory's hash to the echo root
 * @param heldMillis the time from that inventory's arrival until this report left. It gives the
 *     receiver its round trip, and has no part in any proof.
 * @param writable whether the sender's disk takes writes
 */
public record Echo(long counter, List<Hash> path, long heldMillis, boolean writable) {
  void write(Encoder out) {
    out.varint(counter).list(path, (hash, to) -> to.hash(hash)).varint(heldMillis).bool(writable);
  }

  static Echo read(Decoder in) {
    return new Echo(in.varint(), in.list(Wire.MAX_PATH, Hash::read), in.varint(), in.bool());
  }
}
