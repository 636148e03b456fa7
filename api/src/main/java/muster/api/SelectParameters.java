package muster.api;

import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import muster.proof.field.Circle;
import muster.proof.merge.Comparison;
import muster.proof.merge.Filter;
import muster.proof.merge.Grouping;
import muster.proof.merge.Query;
import org.jspecify.annotations.Nullable;

/** Spells a filter and a grouping as parameters, which are also the options of a command. */
public final class SelectParameters {
  /** The comparison that stands for {@link Filter#contested}. */
  public static final String CONTESTED = "@contested=true";

  private static final long LAST_DATED_MILLIS =
      Instant.parse("9999-12-31T00:00:00Z").toEpochMilli();

  private SelectParameters() {}

  /** As {@code muster query} takes them, each with a space before it. */
  public static String options(Query.Select query) {
    StringBuilder text = new StringBuilder();
    of(query.filter(), query.grouping())
        .forEach((name, values) ->
            values.forEach(
                value -> text.append(" --" + name + (name.equals("count") ? "" : " " + value))));
    return text.toString();
  }

  public static Map<String, List<String>> of(Filter filter, @Nullable Grouping grouping) {
    Map<String, List<String>> all = new LinkedHashMap<>();
    all.put(
        "where",
        Stream.concat(
                Stream.of(CONTESTED).filter(_ -> filter.contested()),
                filter.where().stream().map(SelectParameters::text))
            .toList());
    all.put("after", Stream.ofNullable(filter.afterMillis()).map(SelectParameters::time).toList());
    all.put(
        "before", Stream.ofNullable(filter.beforeMillis()).map(SelectParameters::time).toList());
    all.put("near", Stream.ofNullable(filter.near()).map(Circle::text).toList());
    if (grouping != null) {
      all.put("count", List.of("true"));
      all.put("sum", Stream.ofNullable(grouping.sum()).toList());
      all.put(
          "by",
          grouping.by().stream()
              .map(field ->
                  field.contains(",") || !field.equals(field.strip()) ? '"' + field + '"' : field)
              .reduce((some, next) -> some + "," + next)
              .stream()
              .toList());
    }
    return all;
  }

  /** Whether its value would otherwise be read as part of the operator. */
  public static boolean needsQuotes(Comparison one) {
    return one.expected().matches("\"*[=!<>~].*");
  }

  private static String text(Comparison one) {
    return (needsQuotes(one)
            ? new Comparison(one.field(), one.operator(), '"' + one.expected() + '"')
            : one)
        .text();
  }

  private static String time(long millis) {
    return millis >= 0 && millis < LAST_DATED_MILLIS
        ? Instant.ofEpochMilli(millis).toString()
        : String.format(Locale.ROOT, "%013d", millis);
  }
}
