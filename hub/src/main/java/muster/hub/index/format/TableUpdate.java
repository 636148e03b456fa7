package muster.hub.index.format;

import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * A posting or a flag that the index has gained, on its way to a {@code KindTable}.
 *
 * @param series empty for a flag on a record whose series is not known
 * @param group null for a flag
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record TableUpdate(byte[] series, Slot slot, @Nullable Group group) {
  public void write(Encoder out) {
    out.bytes(series).i64(slot.unit()).varint(slot.position()).optional(group, Group::write);
  }

  public static TableUpdate read(Decoder in) {
    return new TableUpdate(
        in.bytes(in.remaining()), new Slot(in.i64(), in.varint()), in.optional(Group::read));
  }
}
