package muster.hub.index.format;

import muster.hub.index.kv.OrderedStore.Pair;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;

/**
 * Names a record that bears on another, or on a label. The links under one prefix of keys are in
 * order of segment and position.
 *
 * @param detail what more a reader needs of that record, which depends on the prefix
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record RecordLink(long unit, RecordAddress address, byte[] detail) {
  public Slot slot() {
    return new Slot(unit, address.position());
  }

  public Pair under(byte[] prefix) {
    return new Pair(IndexKeys.link(prefix, address.segment(), address.position()), encode());
  }

  byte[] encode() {
    Encoder out = new Encoder(24 + detail.length).i64(unit);
    return out.varint(address.segment()).varint(address.position()).raw(detail).toByteArray();
  }

  public static RecordLink decode(byte[] bytes) {
    Decoder in = new Decoder(bytes);
    return new RecordLink(
        in.i64(),
        new RecordAddress(in.count(Integer.MAX_VALUE), in.varint()),
        in.raw(in.remaining()));
  }
}
