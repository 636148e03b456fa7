package muster.cli.read;

import java.util.ArrayList;
import java.util.List;
import muster.api.print.QuestionText;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code query} that filter and count. */
final class FilterOptions {
  @Option(
      names = "--where",
      paramLabel = "FIELD=VALUE",
      description = "Only rows with such a field. Also !=, <, <=, > and >=. May be repeated.")
  private List<String> where = new ArrayList<>();

  @Option(
      names = "--after",
      paramLabel = "WHEN",
      description = "Only rows from this time on, or no older than this, such as 1h.")
  private @Nullable String after;

  @Option(
      names = "--before",
      paramLabel = "WHEN",
      description = "Only rows before this time, or older than this.")
  private @Nullable String before;

  @Option(
      names = "--near",
      paramLabel = "LAT,LON,KM",
      description = "Only rows within this distance of a place.")
  private @Nullable String near;

  @Option(names = "--count", description = "Count the rows, and list none.")
  private boolean count;

  @Option(
      names = "--sum",
      paramLabel = "FIELD",
      description = "Count the rows, and add up this field.")
  private @Nullable String sum;

  @Option(names = "--total", description = "Add up the keys' sums.")
  private boolean total;

  @Option(
      names = "--by",
      paramLabel = "FIELD,...",
      description = "Count or add up for each value of these fields.")
  private @Nullable String by;

  QuestionText text() {
    return new QuestionText(where, after, before, near, count, total, sum, by);
  }
}
