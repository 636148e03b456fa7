package muster.protocol.view;

import java.util.List;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.transport.circuit.CircuitClock;
import org.jspecify.annotations.Nullable;

/**
 * The part of an update that is for one receiver: what the sender had heard from it before signing.
 *
 * @param counter the receiver's inventory that is echoed, or 0
 * @param path from that inventory's hash to the echo root. It is empty if {@code direct} will do.
 * @param heldMillis the time from that inventory's arrival until this update left. It gives the
 *     receiver its round trip, and has no part in any proof.
 * @param writable whether the sender's disk takes writes
 */
public record Echo(
    long counter, List<Hash> path, long heldMillis, boolean writable, @Nullable Direct direct) {
  private static final int MAX_PATH = 64;

  /**
   * What the link's key vouches for, in place of a signature. It convinces the receiver alone, and
   * only if the update came straight from its signer.
   *
   * @param hashStart the first word of the echoed inventory's hash
   * @param reading the receiver's clock in the newest packet that had come from it
   * @param wantsPath whether echoes of this update need their path, to convince a challenger
   */
  public record Direct(long hashStart, CircuitClock.@Nullable Reading reading, boolean wantsPath) {
    void write(Encoder out) {
      out.i64(hashStart).optional(reading, Direct::writeReading);
      out.bool(wantsPath);
    }

    static Direct read(Decoder in) {
      return new Direct(in.i64(), in.optional(Direct::readReading), in.bool());
    }

    private static void writeReading(CircuitClock.Reading reading, Encoder out) {
      out.varint(Integer.toUnsignedLong(reading.circuitId())).varint(reading.millis());
    }

    private static CircuitClock.Reading readReading(Decoder in) {
      return new CircuitClock.Reading((int) in.varint(), in.varint());
    }
  }

  /** One that rests on the inventory's signature alone. */
  public Echo(long counter, List<Hash> path, long heldMillis, boolean writable) {
    this(counter, path, heldMillis, writable, null);
  }

  /** All that may be believed of it, if other hubs have passed it on. */
  public Echo signedPart() {
    return new Echo(counter, path, heldMillis, writable);
  }

  public boolean wantsPath() {
    return direct == null || direct.wantsPath();
  }

  public void write(Encoder out) {
    out.varint(counter).list(path, (hash, to) -> to.hash(hash)).varint(heldMillis).bool(writable);
    out.optional(direct, Direct::write);
  }

  public static Echo read(Decoder in) {
    return new Echo(
        in.varint(),
        in.list(MAX_PATH, Hash::read),
        in.varint(),
        in.bool(),
        in.optional(Direct::read));
  }
}
