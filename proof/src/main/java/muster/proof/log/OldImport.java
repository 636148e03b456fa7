package muster.proof.log;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * An import in version 1 records: its rows, and what an undo of it wrote.
 *
 * @param name the hexadecimal digits in their request ids
 */
public record OldImport(long unit, String name) {
  private static final Pattern NAME = Pattern.compile("[0-9a-f]{16,256}");
  private static final Pattern REQUEST_ID = Pattern.compile("(?:import|restate1):(" + NAME + "):");

  public OldImport {
    MalformedException.require(
        NAME.matcher(name).matches(), "an old import's id has 16 or more hexadecimal digits");
  }

  /** The one that a unit's request id is part of, if the spelling of that id has a meaning. */
  public static @Nullable OldImport of(long unit, String requestId) {
    Matcher form = REQUEST_ID.matcher(requestId);
    return form.lookingAt() ? new OldImport(unit, form.group(1)) : null;
  }

  static OldImport read(Decoder in) {
    return new OldImport(in.i64(), in.text(FieldRecord.MAX_REQUEST_ID_BYTES));
  }

  void write(Encoder out) {
    out.i64(unit).text(name);
  }
}
