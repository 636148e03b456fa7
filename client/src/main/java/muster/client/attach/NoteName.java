package muster.client.attach;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import muster.proof.crypto.Hash;
import muster.protocol.share.Attached;
import org.jspecify.annotations.Nullable;

/** What the file name of an attachment's note says, which outlasts any damage to its content. */
public record NoteName(Hash file, long unit, long position) {
  static final String ENDING = ".note";

  private static final Pattern FORM =
      Pattern.compile("([0-9a-f]{64})\\.([0-9a-f]{1,16})-(\\d{1,18})" + Pattern.quote(ENDING));

  static NoteName of(Attached attached) {
    return new NoteName(attached.file().hash(), attached.unit(), attached.position());
  }

  static @Nullable NoteName parse(String text) {
    Matcher parts = FORM.matcher(text);
    return parts.matches()
        ? new NoteName(
            Hash.fromHex(parts.group(1)),
            Long.parseUnsignedLong(parts.group(2), 16),
            Long.parseLong(parts.group(3)))
        : null;
  }

  /**
   * Whether it is of a unit's records {@code [from, to)}. One that it adopted counts as before all.
   */
  public boolean isOf(long own, long from, long to) {
    return unit == own ? position >= from && position < to : from == 0;
  }

  String text() {
    return file + "." + Long.toHexString(unit) + "-" + position + ENDING;
  }

  /** For an operator, if the note is damaged. */
  public String advice() {
    return "%s/%s is damaged. If `muster flush` does not mend it, delete it and attach its file again."
        .formatted(AttachmentFolder.NAME, text());
  }
}
