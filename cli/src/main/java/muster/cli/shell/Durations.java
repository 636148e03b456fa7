package muster.cli.shell;

import java.time.Duration;
import muster.api.DurationText;
import picocli.CommandLine.TypeConversionException;

/** Durations as users type them. Every option of type {@link Duration} is read this way. */
public final class Durations {
  private Durations() {}

  /** Reads {@code 250ms}, {@code 1.5s}, {@code 5m}, {@code 6h}, {@code 30d} or {@code 0}. */
  public static Duration parse(String text) {
    Duration duration = text.equals("0") ? Duration.ZERO : DurationText.parse(text);
    if (duration == null) {
      throw new TypeConversionException(
          "'" + text + "' is not a duration. Write it like 250ms, 30s, 5m, 6h or 30d.");
    }
    return duration;
  }
}
