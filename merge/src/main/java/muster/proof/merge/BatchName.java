package muster.proof.merge;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import muster.proof.log.Op;
import org.jspecify.annotations.Nullable;

/**
 * The {@code add} records that Muster's own commands wrote for one purpose, as their request ids
 * show.
 *
 * @param name the id of the import or the correction; all takes of a unit are one batch, with none
 */
public record BatchName(Role role, String name) {
  /** How many digits of a name are the same for the same records at any unit. */
  public static final int CONTENT_DIGITS = 16;

  private static final Pattern FORM =
      Pattern.compile("(import|resolve):([0-9a-f]{16,}+):(undo:)?+[0-9]++");

  /** A unit's {@link OldTakes}. */
  public static final BatchName OLD_TAKES = new BatchName(Role.TAKE, "0.2");

  /** What wrote a batch. */
  public enum Role {
    IMPORT,
    UNDO,
    CORRECTION,
    TAKE
  }

  /** Null if the record is in none. */
  public static @Nullable BatchName of(Op op, String requestId) {
    if (op != Op.ADD || requestId.isEmpty()) {
      return null;
    }
    if (requestId.startsWith("take:")) {
      return new BatchName(Role.TAKE, "");
    }
    Matcher form = FORM.matcher(requestId);
    if (!form.matches()) {
      return null;
    }
    Role ofImport = form.group(3) == null ? Role.IMPORT : Role.UNDO;
    return new BatchName(
        form.group(1).equals("import") ? ofImport : Role.CORRECTION, form.group(2));
  }

  /** Whether it has a record for each row of a file. */
  public boolean hasRows() {
    return role == Role.IMPORT || role == Role.UNDO;
  }

  /** What follows the content in the name. Not for takes. */
  public String suffix() {
    return name.substring(CONTENT_DIGITS);
  }

  /** The part of the name that is the same for the same records at any unit. Not for takes. */
  public String content() {
    return name.substring(0, CONTENT_DIGITS);
  }
}
