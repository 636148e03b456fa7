package muster.proof.merge;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import muster.proof.log.Op;
import org.jspecify.annotations.Nullable;

/**
 * Request ids that are made from what is written, such as the rows of a file, and so come out the
 * same at any unit. If two units add to one key under such an id, the sum is probably doubled.
 */
public final class SharedIds {
  /** How many hexadecimal digits of a batch's name say what its records are. */
  public static final int CONTENT_DIGITS = 16;

  private static final Pattern FORM =
      Pattern.compile("(?:import|resolve):([0-9a-f]{" + CONTENT_DIGITS + "})[0-9a-f]*+:[0-9]++");

  private SharedIds() {}

  /** What an {@code add} record's batch is known by at every unit, or null if it is in none. */
  public static @Nullable String contentOf(Op op, String requestId) {
    if (op != Op.ADD || requestId.isEmpty()) {
      return null;
    }
    Matcher form = FORM.matcher(requestId);
    return form.matches() ? form.group(1) : null;
  }
}
