package muster.api.print;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import muster.api.DurationText;
import muster.api.SelectParameters;
import muster.api.Times;
import muster.client.read.Question;
import muster.proof.codec.MalformedException;
import muster.proof.field.Circle;
import muster.proof.field.ValueFields;
import muster.proof.merge.Comparison;
import muster.proof.merge.Filter;
import muster.proof.merge.Grouping;
import org.jspecify.annotations.Nullable;

/** The parts of a question that filter and count, as a command and a URL both spell them. */
public record QuestionText(
    List<String> where,
    @Nullable String after,
    @Nullable String before,
    @Nullable String near,
    boolean count,
    boolean total,
    @Nullable String sum,
    @Nullable String by) {
  private static final String AGE = "@age";

  /** It takes any run of signs, so that one which is no operator can be named. */
  private static final Pattern COMPARISON =
      Pattern.compile("(?s)(" + Comparison.QUOTED_FIELD + "|[^=!<>]*?)([~^*]?[=!<>][=!<>~]*+)(.*)");

  private static final Pattern LISTED_FIELD = Pattern.compile("(?:\"([^\"]*)\"|([^,]*)),");

  /** Of a question that counts nothing. */
  public QuestionText(
      List<String> where, @Nullable String after, @Nullable String before, @Nullable String near) {
    this(where, after, before, near, false, false, null, null);
  }

  /**
   * Narrows a subject, or leaves it as it is if no part is given.
   *
   * @param nowMillis the time from which ages go back
   * @throws MalformedException naming what is wrong
   */
  public Question.Subject narrow(Question.Subject subject, long nowMillis) {
    if (isEmpty()) {
      return subject;
    }
    if (subject instanceof Question.ContestedKeys keys) {
      return new Question.Selected(
          keys.whole().keyed(), filter(nowMillis).onlyContested(), grouping());
    }
    if (!(subject instanceof Question.Keyed keyed)) {
      throw new MalformedException(
          "filters and counts go with a kind, and perhaps with a key, a prefix or history");
    }
    return new Question.Selected(keyed, filter(nowMillis), grouping());
  }

  public boolean isEmpty() {
    return equals(new QuestionText(List.of(), null, null, null));
  }

  /** It throws as {@link #narrow} does. */
  public Filter filter(long nowMillis) {
    List<Long> starts = new ArrayList<>();
    List<Long> ends = new ArrayList<>();
    Stream.ofNullable(after).forEach(text -> starts.add(millis(text, nowMillis)));
    Stream.ofNullable(before).forEach(text -> ends.add(millis(text, nowMillis)));
    List<Comparison> comparisons = new ArrayList<>();
    for (String text :
        where.stream().filter(one -> !one.equals(SelectParameters.CONTESTED)).toList()) {
      Comparison one = comparison(text);
      if (!one.field().equals(AGE)) {
        comparisons.add(one);
        continue;
      }
      Duration age = DurationText.parse(one.expected());
      if (age == null || !one.operator().isOrdering()) {
        throw new MalformedException("'" + text + "' is no limit on age, such as @age<=6h");
      }
      long then = nowMillis - age.toMillis();
      switch (one.operator()) {
        case AT_MOST -> starts.add(then);
        case LESS -> starts.add(then + 1);
        case AT_LEAST -> ends.add(then + 1);
        default -> ends.add(then);
      }
    }
    Long start = starts.stream().max(Long::compare).orElse(null);
    Long end = ends.stream().min(Long::compare).orElse(null);
    if (start != null && end != null && start >= end) {
      throw new MalformedException(
          "no time is after %s and before %s"
              .formatted(Instant.ofEpochMilli(start), Instant.ofEpochMilli(end)));
    }
    return new Filter(
        comparisons,
        start,
        end,
        near == null ? null : Circle.parse(near),
        where.contains(SelectParameters.CONTESTED));
  }

  /** Null if the rows are to be listed. */
  public @Nullable Grouping grouping() {
    MalformedException.require(!total || sum == null, "give one of total and sum");
    if (!count && !total && sum == null && by == null) {
      return null;
    }
    List<String> fields =
        LISTED_FIELD
            .matcher(by == null ? "" : by + ",")
            .results()
            .map(one -> one.group(1) != null ? one.group(1) : one.group(2).strip())
            .toList();
    return new Grouping(fields, total ? ValueFields.WHOLE : sum);
  }

  private static Comparison comparison(String text) {
    Matcher form = COMPARISON.matcher(text);
    MalformedException.require(
        form.matches(), "'" + text + "' has none of =, !=, <, <=, > and >=, as in state=closed");
    String field = form.group(1).isEmpty() ? ValueFields.WHOLE : form.group(1);
    Comparison unquoted =
        Comparison.written(field, form.group(2), form.group(3).replaceFirst("^\"(.*)\"$", "$1"));
    return SelectParameters.needsQuotes(unquoted)
        ? unquoted
        : Comparison.written(field, form.group(2), form.group(3));
  }

  /** A dashboard gives its range in milliseconds since 1970. */
  private static long millis(String text, long nowMillis) {
    Duration age = DurationText.parse(text);
    if (age != null) {
      return nowMillis - age.toMillis();
    }
    try {
      return text.matches("-?[0-9]{12,18}") ? Long.parseLong(text) : Times.ISO_UTC.millis(text);
    } catch (MalformedException e) {
      throw new MalformedException(e.getMessage() + ", or an age like 90m");
    }
  }
}
