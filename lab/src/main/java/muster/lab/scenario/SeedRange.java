package muster.lab.scenario;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import muster.cli.shell.CommandFailure;

/** Seeds from the first to the last, as a flag gives them. */
public record SeedRange(long first, long last) {
  private static final Pattern RANGE = Pattern.compile("([0-9]{1,15})(?:\\.\\.([0-9]{1,15}))?");

  /** Reads {@code 7} or {@code 1..500}. */
  public static SeedRange parse(String text) {
    Matcher range = RANGE.matcher(text);
    long first = range.matches() ? Long.parseLong(range.group(1)) : 1;
    long last =
        !range.matches() ? 0 : range.group(2) == null ? first : Long.parseLong(range.group(2));
    if (last < first) {
      throw CommandFailure.badInput(text + " is no range of seeds.", "Write it like 1..500.");
    }
    return new SeedRange(first, last);
  }

  public LongStream stream() {
    return LongStream.rangeClosed(first, last);
  }

  public long count() {
    return last - first + 1;
  }
}
