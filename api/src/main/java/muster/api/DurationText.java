package muster.api;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Durations as users type them. */
public final class DurationText {
  private static final Pattern FORM =
      Pattern.compile("(\\d{1,5}(?:\\.\\d{1,3})?|\\d{6,9}(?=ms))(ms|s|m|h|d)");
  private static final Map<String, Long> UNIT_MILLIS =
      Map.of("ms", 1L, "s", 1_000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);

  private DurationText() {}

  /**
   * Reads {@code 250ms}, {@code 1.5s}, {@code 5m}, {@code 6h} or {@code 30d}; null for other text.
   */
  public static @Nullable Duration parse(String text) {
    Matcher form = FORM.matcher(text);
    if (!form.matches()) {
      return null;
    }
    long unitMillis = Objects.requireNonNull(UNIT_MILLIS.get(form.group(2)));
    return Duration.ofMillis(
        new BigDecimal(form.group(1)).multiply(BigDecimal.valueOf(unitMillis)).longValue());
  }
}
