package muster.client.read;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import muster.io.json.CanonicalJson;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Answer;
import muster.proof.merge.Keys;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.merge.Series;
import muster.proof.merge.Spelling;

/**
 * A reason not to rely on a key's value, until someone settles it.
 *
 * @param key the key of the records in doubt, which is not the one that was read if it looks alike
 * @param text what is wrong and what settles it, with users' text in it
 */
public record KeyDoubt(String kind, String key, Cause cause, String text) {
  /** The rows of a {@link Query.Doubts} that a reader is told of. */
  public static final int ROWS = 100;

  /** What is wrong. It has the name of each {@link muster.proof.merge.Cause}. */
  public enum Cause {
    LOOK_ALIKE,
    REUSED_ID,
    HIDDEN_REPORT,
    NAME_CONFLICT,
    ENTERED_TWICE,
    RIVAL_VERSIONS,
    OLD_CORRECTION,
    RIVAL_COUNTS,
    CROSSED_COUNT,
    LACKED_RECORDS,
    TWO_OPS,
    /** Only in what release 0.3 or earlier answered. */
    CORRECTED_TWICE,
    OVERDRAWN,
    IMPORTED_TWICE,
    LACKED_CUT_OFF,
    STILL_COUNTED,
    EXCLUDED_ROW,
    DENIED_TAKE,
    PRESUMED_COUNTED,
    REVIVED,
    PARTLY_DENIED,
    UNSURE_NAME,
    DISPUTED_MOVE,
    /** Before version 4, only in a hub's list. */
    UNMATCHED_ID,
    DISPUTED_CANCEL,
    DROPPED_ROW,
    /** Not of the merge: an answer to {@link Query.Overruled} shows it. */
    DENIED_RECORDS,
    /** Only in a mirror, whose earlier edition had records that the newest lacks. */
    UNSAVED_RECORDS,
    /** There are more than the list has. Its key is the key or prefix that was read. */
    MORE,
    /** One that a later release's hub knows. */
    @JsonEnumDefaultValue
    OTHER;

    @JsonValue
    String word() {
      return name().toLowerCase(Locale.ROOT);
    }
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

  /** The key would read otherwise if its pending records counted. */
  public static KeyDoubt deniedRecords(Keys key) {
    return new KeyDoubt(
        key.kind(),
        key.text(),
        Cause.DENIED_RECORDS,
        key.text()
            + " would read otherwise but for records that a grant denies. Settle it, or have the"
            + " authority admit them or revoke their unit.");
  }

  /** A record lists an unknown id at the place where this copy's original was queued. */
  public static KeyDoubt unmatchedId(Series series, RecordId copy) {
    return new KeyDoubt(
        series.kind(),
        series.key(),
        Cause.UNMATCHED_ID,
        ("%s: a correction may have missed a record, by listing the id that it had before its unit"
                + " encrypted it. Supersede it by its present id, %s.")
            .formatted(series.key(), copy.text()));
  }

  /** What the answer to a {@link Query.Doubts} on these keys says. */
  public static List<KeyDoubt> in(Answer answer, Keys keys, Names names) {
    return answer.results().stream()
        .filter(KeyDoubt::isOpen)
        .map(row ->
            row instanceof Result.Doubt signed
                ? of(signed, keys, names)
                : UnsignedCauses.infer(row, keys, names))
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
          isOpen(row) ? firstByFold.putIfAbsent(Spelling.stemOfKey(series.key()), series) : null;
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

  static KeyDoubt lookAlike(Result row, Keys keys) {
    Series other = row.series();
    return new KeyDoubt(
        other.kind(), other.key(), Cause.LOOK_ALIKE, DoubtText.lookAlike(row, keys));
  }

  private static KeyDoubt of(Result.Doubt signed, Keys keys, Names names) {
    Series series = signed.series();
    return new KeyDoubt(
        series.kind(),
        series.key(),
        Cause.valueOf(signed.cause().name()),
        DoubtText.of(signed, keys, names));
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
}
