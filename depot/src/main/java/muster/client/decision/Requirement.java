package muster.client.decision;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BigIntegerNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import muster.api.ApiJson;
import muster.api.DurationText;
import muster.proof.field.ValueFields;
import muster.proof.merge.Answer;
import muster.proof.merge.Candidate;
import muster.proof.merge.Comparison;
import muster.proof.merge.Content;
import muster.proof.merge.Match;
import muster.proof.merge.Result;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import org.jspecify.annotations.Nullable;

/**
 * A condition on one key, such as {@code road:R12:state=open} or {@code supply:d3/water:>=100}.
 * Whatever is absent or cannot be compared does not meet it. A contested key meets it if every
 * candidate does.
 *
 * @param comparison its field is empty for the whole value, and {@code @age} with a duration for
 *     the age of the newest report
 */
public record Requirement(Item item, Comparison comparison) {
  private static final String AGE = "@age";
  private static final String SETTLE = "; settle it with `muster resolve`";
  private static final String PLAIN_KIND = "[^:]+";
  private static final Pattern FORM =
      formWith(
          Item.QUOTED_KIND + "|" + PLAIN_KIND,
          Comparison.QUOTED_FIELD + "|" + Comparison.PLAIN_FIELD);
  private static final Pattern UNQUOTED_FORM = formWith(PLAIN_KIND, Comparison.PLAIN_FIELD);

  /** Throws {@link IllegalArgumentException} with advice. */
  public static Requirement parse(String text) {
    return parse(text, true);
  }

  /** From its parts. Throws {@link IllegalArgumentException} if its text would read as another. */
  public static Requirement of(Item item, String field, String operator, String expected) {
    var meant =
        new Requirement(item, new Comparison(field, Comparison.Operator.parse(operator), expected));
    if (!parse(meant.text()).equals(meant)) {
      throw new IllegalArgumentException(
          "'%s' cannot be required, since it would read as another key, field or value"
              .formatted(meant.text()));
    }
    return meant;
  }

  /** See {@link Item#parse(String, boolean)}. */
  static Requirement parse(String text, boolean quoting) {
    Matcher form = (quoting ? FORM : UNQUOTED_FORM).matcher(text);
    if (!form.matches()) {
      throw new IllegalArgumentException(
          "'" + text + "' is not KIND:KEY:FIELD=VALUE, such as road:R12:state=open");
    }
    Comparison comparison = Comparison.written(form.group(2), form.group(3), form.group(4));
    var parsed = new Requirement(Item.parse(form.group(1), quoting), comparison);
    if (comparison.operator().isOrdering()
        && comparison.expectedNumber(1) == null
        && parsed.maxAge() == null) {
      throw new IllegalArgumentException(
          "'%s' needs a number after %s. A limit on a report's age is written like @age<=6h"
              .formatted(text, form.group(3)));
    }
    return parsed;
  }

  private static Pattern formWith(String kind, String field) {
    return Pattern.compile("((?>" + kind + "):.+?):(" + field + ")(!=|>=|<=|=|>|<)([^=<>].*)");
  }

  public String text() {
    return item.text() + ":" + comparison.text();
  }

  /** Whether a text parses as this one. */
  boolean isWritten(String text) {
    return FORM.matcher(text).matches() && parse(text).equals(this);
  }

  /** The row, with the protected reports that this needs in the clear if they open. */
  Result opened(Result row, OpenedReports opened) {
    return row instanceof Result.Latest set && needsOpening(set)
        ? new Result.Latest(
            set.series(), opened.open(set.series(), set.candidates()), set.omitted())
        : row;
  }

  /**
   * Why a row speaks against this; null if it does not, or cannot be judged: a log, or a hidden
   * report.
   */
  @Nullable String refutation(Result row, Occasion occasion) {
    if (row instanceof Result.Log) {
      return null;
    }
    Result readable = row;
    if (row instanceof Result.Latest set && !limitsAge() && !set.abridged()) {
      List<Candidate> clear =
          set.candidates().stream().filter(one -> !hidesField(one.content())).toList();
      if (clear.isEmpty()) {
        return null;
      }
      readable = new Result.Latest(set.series(), clear);
    }
    return objection(new Answer(List.of(readable), null), occasion);
  }

  /** Whether a report in the row hides what this asks. */
  boolean cannotRead(Result row) {
    return !limitsAge() && row instanceof Result.Latest set && needsOpening(set);
  }

  /** Why the key's answer does not meet this, once the protected reports that it needs are open. */
  @Nullable String objection(Answer answer, Occasion occasion, OpenedReports opened) {
    List<Result> rows = new ArrayList<>();
    for (Result row : answer.results()) {
      if (row instanceof Result.Latest set && needsOpening(set)) {
        List<Candidate> reports = opened.open(set.series(), set.candidates());
        // The reports that an abridged row leaves out may differ from two that agree.
        String obstacle =
            set.abridged() && set.contested()
                ? "it is contested" + SETTLE
                : limitsAge() ? null : opened.obstacle(set.series(), reports);
        if (obstacle != null) {
          return obstacle;
        }
        rows.add(new Result.Latest(set.series(), reports, set.omitted()));
      } else {
        rows.add(row);
      }
    }
    return objection(new Answer(rows, answer.next()), occasion);
  }

  private boolean needsOpening(Result.Latest set) {
    return set.candidates().stream()
        .map(Candidate::content)
        .anyMatch(content ->
            limitsAge() ? content.protection() != null && set.contested() : hidesField(content));
  }

  /** An object in the clear may be only part of a field. */
  private boolean hidesField(Content content) {
    return content.protection() != null
        && !ValueFields.find(ApiJson.valueOf(content.valueText()), comparison.field())
            .isValueNode();
  }

  /** Why the key's answer does not meet this at that time; null if it does. */
  @Nullable String objection(Answer answer, Occasion occasion) {
    if (answer.results().isEmpty()) {
      return "nobody has reported it";
    }
    for (Result result : answer.results()) {
      String objection =
          result instanceof Result.Latest latest && latest.contested()
              ? objectionToRivals(latest, occasion)
              : objectionToOne(result, occasion);
      if (objection != null) {
        return objection;
      }
    }
    return answer.next() == null ? null : "its answer is too long to judge";
  }

  /** Candidates that say the same are one value, which is as young as the newest of them. */
  private @Nullable String objectionToRivals(Result.Latest contested, Occasion occasion) {
    if (occasion.isBeforeFourthVersion() || contested.abridged()) {
      return "it is contested" + SETTLE;
    }
    return contested.candidates().stream()
        .collect(Collectors.groupingBy(Candidate::content, LinkedHashMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(alike -> objectionToOne(new Result.Latest(contested.series(), alike), occasion))
        .filter(Objects::nonNull)
        .findFirst()
        .map(why -> "it is contested, and by one report " + why + SETTLE)
        .orElse(null);
  }

  private @Nullable String objectionToOne(Result value, Occasion occasion) {
    if (value instanceof Result.Log) {
      return "it is a log, which has no single value";
    }
    Duration maxAge = maxAge();
    return maxAge == null
        ? objectionTo(valuesOf(value), occasion)
        : ReportAge.objection(value, maxAge, occasion.timeMillis());
  }

  private @Nullable String objectionTo(List<JsonNode> values, Occasion occasion) {
    for (JsonNode value : values) {
      JsonNode found = fieldOf(value, occasion);
      if (comparison.matcher(occasion.version()).match(found) != Match.YES) {
        return "it " + describe(found);
      }
    }
    return null;
  }

  private JsonNode fieldOf(JsonNode value, Occasion occasion) {
    String field = comparison.field();
    if (field.isEmpty()) {
      return value;
    }
    return occasion.isBeforeFourthVersion() ? value.path(field) : ValueFields.find(value, field);
  }

  /** That of its kind, unless the grounds show that it asks only what is in the clear. */
  RosterChange.@Nullable ProtectKind protection(
      Roster roster, @Nullable Grounds grounds, Decision made) {
    RosterChange.ProtectKind rule = roster.protection(item.keys().kind());
    return rule != null && wouldGiveAway(rule, grounds, made) ? rule : null;
  }

  /**
   * The report that refutes an override may be hidden, though the values in its grounds are not.
   */
  boolean wouldGiveAway(RosterChange.ProtectKind rule, @Nullable Grounds grounds, Decision made) {
    if (limitsAge()) {
      return false;
    }
    return asksWhatIsHidden(grounds == null ? List.of() : grounds.values(item).results(), rule)
        || (!made.refuted().isEmpty() && asksWhatIsHidden(List.of(), rule))
        || (grounds != null
            && grounds.hasPending(item)
            && asksWhatIsHidden(grounds.withPending().values(item).results(), rule));
  }

  private boolean asksWhatIsHidden(List<Result> values, RosterChange.ProtectKind rule) {
    return values.isEmpty()
        ? !rule.clear().contains(comparison.field())
        : values.stream()
            .anyMatch(row ->
                row instanceof Result.Log
                    || (row instanceof Result.Latest set && needsOpening(set)));
  }

  boolean limitsAge() {
    return maxAge() != null;
  }

  /** Null unless this is a limit on age. */
  private @Nullable Duration maxAge() {
    return comparison.field().equals(AGE) && comparison.operator().text().startsWith("<")
        ? DurationText.parse(comparison.expected())
        : null;
  }

  private static List<JsonNode> valuesOf(Result result) {
    if (result instanceof Result.Latest latest) {
      return latest.candidates().stream()
          .map(candidate -> ApiJson.valueOf(candidate.content().valueText()))
          .toList();
    }
    return result instanceof Result.Sum sum ? List.of(new BigIntegerNode(sum.total())) : List.of();
  }

  private String describe(JsonNode found) {
    if (found.isMissingNode()) {
      return "has no " + comparison.field();
    }
    String text = found.toString();
    return "says " + (text.codePointCount(0, text.length()) > 200 ? "something else" : text);
  }
}
