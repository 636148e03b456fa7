package muster.proof.log;

import java.util.Locale;
import java.util.regex.Pattern;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import org.jspecify.annotations.Nullable;

/**
 * A file that a record names, and whose bytes travel apart from it.
 *
 * @param hash the SHA-256 of the file
 * @param type a media type in small letters and with no parameters, on its writer's word alone
 */
public record Attachment(Hash hash, long size, String type) {
  public static final int MAX_BYTES = 100 << 20;
  public static final int MAX_IN_A_RECORD = 64;
  public static final String UNKNOWN_TYPE = "application/octet-stream";

  private static final int MAX_TYPE_BYTES = 255;
  private static final Pattern TYPE =
      Pattern.compile("[a-z0-9][a-z0-9.+_-]{0,126}/[a-z0-9][a-z0-9.+_-]{0,126}");

  public Attachment {
    MalformedException.require(
        size >= 0 && size <= MAX_BYTES, "an attachment may be at most 100 MiB");
    MalformedException.require(
        TYPE.matcher(type).matches(), "an attachment's type must be like image/jpeg");
  }

  /** The type that a Content-Type header gives, or the unknown one. */
  public static String typeOf(@Nullable String header) {
    String bare =
        header == null ? "" : header.replaceFirst(";.*", "").strip().toLowerCase(Locale.ROOT);
    return TYPE.matcher(bare).matches() ? bare : UNKNOWN_TYPE;
  }

  public static Attachment read(Decoder in) {
    return new Attachment(Hash.read(in), in.varint(), in.text(MAX_TYPE_BYTES));
  }

  public void write(Encoder out) {
    out.hash(hash).varint(size).text(type);
  }
}
