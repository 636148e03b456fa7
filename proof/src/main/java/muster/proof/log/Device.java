package muster.proof.log;

import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * Makes a {@code set} record the report of one of its unit's phones, which the merge keeps apart.
 * The times are by that phone's clock, and are compared only with its own.
 *
 * @param number tells the unit's phones apart; its range bounds the candidates that a unit can have
 * @param clockMillis when the report was first made
 * @param editedMillis when it was changed, if this is an edit
 */
public record Device(int number, long clockMillis, @Nullable Long editedMillis) {
  public static final int MAX_NUMBER = 4096;

  public Device {
    MalformedException.require(
        number >= 1 && number <= MAX_NUMBER, "a device's number must be from 1 to 4,096");
  }

  static Device read(Decoder in) {
    return new Device(in.count(MAX_NUMBER), in.i64(), in.optional(Decoder::i64));
  }

  void write(Encoder out) {
    out.varint(number).i64(clockMillis).optional(editedMillis, (millis, to) -> to.i64(millis));
  }
}
