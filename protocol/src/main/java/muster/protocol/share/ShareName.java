package muster.protocol.share;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Comparator;
import java.util.HexFormat;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;

/**
 * Names one coding of a file. Each kind has its own, so that to name a hash in a record of one kind
 * opens no file of another.
 *
 * @param kind the first eight bytes of the kind's hash
 * @param epoch the one whose hubs fixed the shape of the coding
 */
public record ShareName(Hash hash, long kind, int epoch) implements Comparable<ShareName> {
  public static final ShareName LEAST = before(Hash.ZERO);

  private static final Comparator<ShareName> ORDER =
      Comparator.comparing(ShareName::hash)
          .thenComparing(ShareName::kind, Long::compareUnsigned)
          .thenComparingInt(ShareName::epoch);

  /** Sorts ahead of the names of that file. */
  public static ShareName before(Hash hash) {
    return new ShareName(hash, 0, 0);
  }

  public static long tagOf(String kind) {
    return Hash.of(kind.getBytes(UTF_8)).w0();
  }

  /** Parses what {@link #text} gives. */
  public static ShareName parse(String text) {
    return new ShareName(
        Hash.fromHex(text.substring(0, 64)),
        HexFormat.fromHexDigitsToLong(text, 65, 81),
        HexFormat.fromHexDigits(text, 82, 90));
  }

  public static ShareName read(Decoder in) {
    return new ShareName(Hash.read(in), in.i64(), in.count(Integer.MAX_VALUE));
  }

  public void write(Encoder out) {
    out.hash(hash).i64(kind).varint(epoch);
  }

  /** Texts sort as names do. */
  public String text() {
    return hash.hex()
        + "-"
        + HexFormat.of().toHexDigits(kind)
        + "-"
        + HexFormat.of().toHexDigits(epoch);
  }

  @Override
  public int compareTo(ShareName other) {
    return ORDER.compare(this, other);
  }
}
