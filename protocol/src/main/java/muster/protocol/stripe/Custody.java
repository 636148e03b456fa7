package muster.protocol.stripe;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.log.Seal;

/**
 * What one hub keeps of a stripe, apart from its replica.
 *
 * @param seal ties the stripe's end to a head, so that it can be checked when no full copy is left
 */
public record Custody(Certificate certificate, Seal seal, Column column) {
  /** So many first bytes are enough for {@link #stripeOf}. */
  public static final int STRIPE_NAME_BYTES = 128;

  private static final int VERSION = 1;

  /**
   * The stripe that the first bytes of {@link #toBytes} name, unchecked.
   *
   * @throws MalformedException if they name none
   */
  public static Stripe stripeOf(byte[] start) {
    Decoder in = new Decoder(start);
    in.version(VERSION, "a column");
    return Stripe.read(in);
  }

  /**
   * Parses what {@link #toBytes} gives.
   *
   * @throws MalformedException if it is damaged, or of another version
   */
  public static Custody fromBytes(byte[] bytes) {
    int length = bytes.length - Integer.BYTES;
    MalformedException.require(
        length > 0 && ByteBuffer.wrap(bytes).getInt(length) == checksum(bytes, length),
        "a column's checksum is wrong");
    Decoder in = new Decoder(bytes, 0, length);
    in.version(VERSION, "a column");
    Certificate certificate = Certificate.read(in);
    Custody custody =
        new Custody(certificate, Seal.read(in), Column.read(in, certificate.stripe()));
    in.end();
    return custody;
  }

  /** A version, the three parts, and a CRC-32C of all that. */
  public byte[] toBytes() {
    Encoder out = new Encoder(column.byteSize() + 4_096).u8(VERSION);
    certificate.write(out);
    seal.write(out);
    column.write(out);
    int length = out.size();
    byte[] bytes = out.raw(new byte[Integer.BYTES]).toByteArray();
    return ByteBuffer.wrap(bytes).putInt(length, checksum(bytes, length)).array();
  }

  public Stripe stripe() {
    return certificate.stripe();
  }

  private static int checksum(byte[] bytes, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, length);
    return (int) crc.getValue();
  }
}
