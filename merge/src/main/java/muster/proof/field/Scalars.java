package muster.proof.field;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What a field comes to in a sum, and as the name of a group. */
public final class Scalars {
  /** A number with more digits than this on either side of its point is in no sum or group. */
  public static final int MAX_DIGITS = 200;

  /** "1.420" may mean thousands, and is not among them. */
  private static final Pattern PLAIN_NUMBER =
      Pattern.compile("-?(?![1-9][0-9]{0,2}\\.[0-9]{3}$)(0|[1-9][0-9]{0,99})(\\.[0-9]{1,100})?");

  private Scalars() {}

  /** Whether it is text that is surely a number, as in an imported row. */
  public static boolean isWrittenNumber(JsonNode field) {
    return field.isTextual() && PLAIN_NUMBER.matcher(field.asText().strip()).matches();
  }

  /** Null unless it is a number, or a written one. */
  public static @Nullable BigDecimal amount(JsonNode field) {
    if (!field.isNumber()) {
      return isWrittenNumber(field) ? new BigDecimal(field.asText().strip()) : null;
    }
    BigDecimal number = field.decimalValue().stripTrailingZeros();
    return number.scale() <= MAX_DIGITS && number.precision() - number.scale() <= MAX_DIGITS
        ? number
        : null;
  }

  /**
   * The number 3 and the text "3" have one label. Null unless it is text, a number or a boolean.
   */
  public static @Nullable String label(JsonNode field) {
    if (field.isTextual() || field.isBoolean()) {
      // An escape can give half a surrogate pair, which an answer's bytes would show as '?'.
      return new String(field.asText().getBytes(UTF_8), UTF_8);
    }
    BigDecimal number = amount(field);
    return number == null ? null : number.toPlainString();
  }
}
