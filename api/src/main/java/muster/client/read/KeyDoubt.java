package muster.client.read;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import muster.io.json.CanonicalJson;
import muster.proof.log.Op;
import muster.proof.merge.Answer;
import muster.proof.merge.BatchName;
import muster.proof.merge.Content;
import muster.proof.merge.Keys;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.merge.Series;
import muster.proof.merge.Spelling;

/**
 * A reason not to rely on a key's value, until someone settles it with {@code muster resolve}.
 *
 * @param key the key of the records in doubt, which is not the one that was read if it looks alike
 * @param text a sentence for people, with users' text in it
 */
public record KeyDoubt(String kind, String key, Cause cause, String text) {
  /** The rows of a {@link Query.Doubts} that a reader is told of. */
  public static final int ROWS = 100;

  private static final int SHOWN_CHARS = 60;

  /** What is wrong. */
  public enum Cause {
    @JsonProperty("look_alike")
    LOOK_ALIKE,
    @JsonProperty("reused_id")
    REUSED_ID,
    @JsonProperty("hidden_report")
    HIDDEN_REPORT,
    @JsonProperty("corrected_twice")
    CORRECTED_TWICE,
    @JsonProperty("overdrawn")
    OVERDRAWN,
    @JsonProperty("imported_twice")
    IMPORTED_TWICE,
    @JsonProperty("lacked_cut_off")
    LACKED_CUT_OFF,
    /** There are more than the list has. Its key is the key or prefix that was read. */
    @JsonProperty("more")
    MORE,
    /** One that a later release's hub knows. */
    @JsonEnumDefaultValue
    @JsonProperty("other")
    OTHER
  }

  public static KeyDoubt more(Keys keys) {
    return new KeyDoubt(
        keys.kind(),
        keys.text(),
        Cause.MORE,
        keys.exact()
            ? keys.text() + " may have more doubts than are named here."
            : "There may be more doubts than are named here. Read a key by itself to see its own.");
  }

  public static KeyDoubt lackedCutOff(Series series, String unit) {
    return new KeyDoubt(
        series.kind(),
        series.key(),
        Cause.LACKED_CUT_OFF,
        "%s rests on %s, which is revoked at a record that this hub lacks, so a thief may have written it. If that lasts, the authority must revoke it again."
            .formatted(series.key(), unit));
  }

  /** What the answer to a {@link Query.Doubts} on these keys says. */
  public static List<KeyDoubt> in(Answer answer, Keys keys, Names names) {
    return answer.results().stream()
        .filter(KeyDoubt::isOpen)
        .map(row -> keys.contains(row.series()) ? own(row, names) : lookAlike(row, keys))
        .distinct()
        .toList();
  }

  /** As {@link #in}, for a first page. It ends by saying so if there is another. */
  public static List<KeyDoubt> firstIn(Answer answer, Keys keys, Names names) {
    List<KeyDoubt> doubts = new ArrayList<>(in(answer, keys, names));
    if (answer.next() != null) {
      doubts.add(more(keys));
    }
    return doubts;
  }

  /** The keys on one page of values that look like an earlier one there. */
  public static List<KeyDoubt> among(Answer values) {
    Map<String, Series> firstByFold = new HashMap<>();
    List<KeyDoubt> doubts = new ArrayList<>();
    for (Result row : values.results()) {
      Series series = row.series();
      Series first =
          isOpen(row) ? firstByFold.putIfAbsent(Spelling.fold(series.key()), series) : null;
      if (first != null && !first.key().equals(series.key())) {
        doubts.add(lookAlike(row, Keys.one(first.kind(), first.key())));
      }
    }
    return doubts;
  }

  /**
   * A look-alike is settled once its records are superseded, or add up to nothing. Outside a log, a
   * superseded record is listed only if that is itself in doubt.
   */
  public static boolean isOpen(Result row) {
    return switch (row) {
      case Result.Sum sum -> sum.total().signum() != 0;
      case Report report -> !report.superseded() || report.series().op() != Op.LOG;
      case Result.Log log -> log.reports().stream().anyMatch(KeyDoubt::isOpen);
      case Result.Latest _, Result.Doubt _ -> true;
    };
  }

  private static KeyDoubt lookAlike(Result row, Keys keys) {
    Series other = row.series();
    String says =
        switch (row) {
          case Result.Sum sum -> "adds up to " + sum.total();
          case Result.Latest latest -> "says " + shown(latest.winner().content());
          default -> other.op() == Op.ADD ? "has a sum that is in doubt" : "has a log";
        };
    return new KeyDoubt(
        other.kind(),
        other.key(),
        Cause.LOOK_ALIKE,
        "Another key, %s, looks like %s and %s."
            .formatted(
                spelt(other.kind() + ":" + other.key()),
                spelt(keys.kind() + ":" + keys.text()),
                says));
  }

  private static KeyDoubt own(Result row, Names names) {
    if (row instanceof Report report) {
      return on(report, names);
    }
    Series series = row.series();
    return new KeyDoubt(
        series.kind(),
        series.key(),
        Cause.OVERDRAWN,
        series.key() + " is below zero: more has been taken than was there.");
  }

  private static Cause causeOf(Report report) {
    if (report.status() == Report.Status.REPEAT) {
      return Cause.REUSED_ID;
    }
    if (report.superseded()) {
      return Cause.LACKED_CUT_OFF;
    }
    BatchName batch = BatchName.of(report.series().op(), report.requestId());
    if (batch == null || batch.role() == BatchName.Role.TAKE) {
      return report.series().op() == Op.ADD ? Cause.REUSED_ID : Cause.HIDDEN_REPORT;
    }
    return batch.role() == BatchName.Role.IMPORT ? Cause.IMPORTED_TWICE : Cause.CORRECTED_TWICE;
  }

  private static KeyDoubt on(Report report, Names names) {
    Series series = report.series();
    String who = names.unit(report.id().unit());
    String what = "%s #%d, %s,".formatted(who, report.id().position(), shown(report.content()));
    Cause cause = causeOf(report);
    String why =
        switch (cause) {
          case LACKED_CUT_OFF ->
              "is superseded only by a unit that is revoked at a record that the hubs lack, so a thief may have done that";
          case REUSED_ID -> reuseOf(report);
          case HIDDEN_REPORT ->
              "is dated %s, and is hidden by a report with an earlier time, or only repeats one that was superseded"
                  .formatted(Instant.ofEpochMilli(report.timeMillis()));
          case CORRECTED_TWICE ->
              "may count twice, because the sum has also been corrected by someone who had not seen it, or what it made up for no longer counts as it did, or a record that is dated before it has come since";
          default ->
              "may count twice, because another unit has added the same rows, or a version of them";
        };
    return new KeyDoubt(
        series.kind(), series.key(), cause, "%s: %s %s.".formatted(series.key(), what, why));
  }

  private static String reuseOf(Report report) {
    if (report.status() == Report.Status.COUNTED) {
      return "may count twice, because its ref has taken from this sum more than once";
    }
    return (report.superseded()
            ? "was withdrawn, but another record counts under its id "
            : "does not count, because a different record has its id ")
        + CanonicalJson.string(report.requestId());
  }

  /** In quotes and with escapes, since a difference may not show in print. */
  public static String spelt(String name) {
    return CanonicalJson.string(name)
        .chars()
        .mapToObj(c -> isPlain(c) ? Character.toString(c) : "\\u%04x".formatted(c))
        .collect(Collectors.joining());
  }

  private static boolean isPlain(int c) {
    return c < 0x7f || Character.isLetterOrDigit(c);
  }

  private static String shown(Content content) {
    String text = content.valueText();
    return text.codePointCount(0, text.length()) <= SHOWN_CHARS
        ? text
        : text.substring(0, text.offsetByCodePoints(0, SHOWN_CHARS)) + "...";
  }
}
