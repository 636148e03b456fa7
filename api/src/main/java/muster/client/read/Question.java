package muster.client.read;

import java.util.List;
import java.util.Map;
import muster.api.SelectParameters;
import muster.proof.log.RecordId;
import muster.proof.merge.Filter;
import muster.proof.merge.Grouping;
import muster.proof.merge.Keys;
import muster.proof.merge.NewestReport;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.QueryVersion;
import org.jspecify.annotations.Nullable;

/**
 * What a query asks for, with units by name. The hub turns it into a canonical query.
 *
 * @param limit the most rows on a page; 0 leaves it to the hub
 * @param blobs whether results carry each blob, and not only its hash
 * @param rendered whether to fill in {@link Reading#results()} beside the canonical answer
 * @param cursor the {@link Reading#cursor()} of the page before
 * @param version the newest rules by which to answer. A hub goes by those that all hubs know.
 * @param checked whether the doubts are all that a decision on any key of the page would meet
 */
public record Question(
    Subject subject,
    int limit,
    boolean blobs,
    boolean rendered,
    @Nullable String cursor,
    QueryVersion version,
    boolean checked) {

  /** The kind in which decisions are recorded. */
  public static final String DECISION_KIND = NewestReport.DECISION_KIND;

  /** Which records a question is about. */
  public sealed interface Subject {}

  /** The key {@code text} of a kind, or every key that starts with it if not {@code exact}. */
  public record Keyed(String kind, String text, boolean exact, boolean history)
      implements Subject {}

  /** The rows of those keys that meet a filter, listed or, with a grouping, counted. */
  public record Selected(Keyed keyed, Filter filter, @Nullable Grouping grouping)
      implements Subject {
    /** What a hub signs for it. */
    public Query.Select query(Page page) {
      Keys keys = new Keys(keyed.kind, keyed.text, keyed.exact);
      return new Query.Select(keys, keyed.history, filter, grouping, page);
    }
  }

  /** The latest reports on one key that another unit has superseded. */
  public record OverruledOn(String kind, String key) implements Subject {}

  /** The records and look-alike keys that put one key's value in doubt. */
  public record DoubtsOn(String kind, String key) implements Subject {}

  /** The standing versions of the sheet {@code text}, or of all that start with it if not exact. */
  public record SheetsOf(String kind, String text, boolean exact) implements Subject {}

  /** The counts of one key's sum that may take in a record which has yet to come. */
  public record CountsOn(String kind, String key) implements Subject {}

  /** The newest report on one key's sum that is dated no later than this, or any such change. */
  public record NewestOn(String kind, String key, long untilMillis, boolean anyChange)
      implements Subject {}

  /**
   * The record on one key, or with none on any of its kind, that counts under a unit's request id.
   */
  public record RequestedOn(String kind, @Nullable String key, String unit, String requestId)
      implements Subject {}

  /** The adds on one key, or with none on any of its kind, whose name or id looks like a text. */
  public record NamedOn(String kind, @Nullable String key, String name) implements Subject {
    /** What a hub signs for it. */
    public Query.Named query(Page page) {
      return new Query.Named(key == null ? Keys.all(kind) : Keys.one(kind, key), name, page);
    }
  }

  /** One candidate of a {@code set} value, such as one that a very large row has omitted. */
  public record OneCandidate(String kind, String key, RecordId id) implements Subject {}

  /**
   * The contested keys of a kind that start with the prefix. A page may be empty, and not the last.
   */
  public record ContestedKeys(String kind, String prefix) implements Subject {
    /** The same keys with all their candidates and doubts. */
    public Selected whole() {
      return new Selected(new Keyed(kind, prefix, false, false), Filter.NONE.onlyContested(), null);
    }
  }

  /** The same as if pending records counted. See {@link Query.WithPending}. */
  public record WithPending(Subject asked) implements Subject {}

  /** A unit's records from a position on. */
  public record UnitFrom(String unit, long from) implements Subject {}

  /** A unit's last records. */
  public record UnitTail(String unit, long last) implements Subject {}

  public Question(
      Subject subject, int limit, boolean blobs, boolean rendered, @Nullable String cursor) {
    this(subject, limit, blobs, rendered, cursor, QueryVersion.LATEST, false);
  }

  public static Question of(Subject subject) {
    return new Question(subject, 0, false, true, null);
  }

  /** The merged value of one key. */
  public static Question ofKey(String kind, String key) {
    return of(new Keyed(kind, key, true, false));
  }

  /** The merged value of every key that starts with the prefix. */
  public static Question ofPrefix(String kind, String prefix) {
    return of(new Keyed(kind, prefix, false, false));
  }

  /** The records behind one key's value. */
  public static Question historyOf(String kind, String key) {
    return of(new Keyed(kind, key, true, true));
  }

  /** The sheet records that say which rows of one sheet count. */
  public static Question ofSheets(String kind, String name) {
    return of(new SheetsOf(kind, name, true));
  }

  public static Question ofUnit(String unit, long from) {
    return of(new UnitFrom(unit, from));
  }

  public static Question lastOfUnit(String unit, long records) {
    return of(new UnitTail(unit, records));
  }

  /** Only the rows that meet a filter. It must be a question on keys. */
  public Question where(Filter filter) {
    return about(new Selected(selected().keyed, filter, selected().grouping));
  }

  /** The number or sum of its rows, in place of the rows. It must be a question on keys. */
  public Question counted(Grouping grouping) {
    return about(new Selected(selected().keyed, selected().filter, grouping));
  }

  private Selected selected() {
    return switch (subject) {
      case Selected some -> some;
      case Keyed all -> new Selected(all, Filter.NONE, null);
      default -> throw new IllegalStateException("only a question on keys can filter or count");
    };
  }

  /** It must be a question on one key. */
  public Question withPending() {
    return about(new WithPending(subject));
  }

  public Question about(Subject other) {
    return new Question(other, limit, blobs, rendered, cursor, version, checked);
  }

  public Question withLimit(int rows) {
    return new Question(subject, rows, blobs, rendered, cursor, version, checked);
  }

  public Question withBlobs() {
    return new Question(subject, limit, true, rendered, cursor, version, checked);
  }

  /** For a reader that decodes the signed answer itself, and would ignore its JSON. */
  public Question canonicalOnly() {
    return new Question(subject, limit, blobs, false, cursor, version, checked);
  }

  public Question withCursor(String next) {
    return new Question(subject, limit, blobs, rendered, next, version, checked);
  }

  /** It costs the hub a query for each key. */
  public Question withChecks() {
    return new Question(subject, limit, blobs, rendered, cursor, version, true);
  }

  /** The questions whose signed answers show an outsider these doubts of its answer. */
  public List<Question> behind(@Nullable List<KeyDoubt> doubts) {
    Subject whole = subject instanceof Selected some ? some.keyed() : subject;
    if (doubts == null || !(whole instanceof Keyed(String kind, String text, boolean exact, _))) {
      return List.of();
    }
    return doubts.stream()
        .filter(doubt -> doubt.cause() != KeyDoubt.Cause.MORE)
        .<Subject>map(doubt -> {
          String key = exact ? text : doubt.key();
          return doubt.cause() == KeyDoubt.Cause.DENIED_RECORDS
              ? new OverruledOn(kind, key)
              : new DoubtsOn(kind, key);
        })
        .distinct()
        .limit(KeyDoubt.ROWS)
        .map(one -> new Question(one, KeyDoubt.ROWS, false, false, null, version, false))
        .toList();
  }

  /** For a checker, or for hubs, that know no later version. */
  public Question in(QueryVersion other) {
    return new Question(subject, limit, blobs, rendered, cursor, other, checked);
  }

  void addTo(Map<String, @Nullable Object> parameters) {
    switch (subject) {
      case Keyed(String kind, String text, boolean exact, boolean history) -> {
        parameters.put("kind", kind);
        parameters.put(exact ? "key" : "prefix", text);
        parameters.put("history", history ? "true" : null);
      }
      case Selected(Keyed keyed, Filter filter, Grouping grouping) -> {
        about(keyed).addTo(parameters);
        parameters.putAll(SelectParameters.of(filter, grouping));
      }
      case WithPending(Subject asked) -> {
        about(asked).addTo(parameters);
        parameters.put("pending", "true");
      }
      case OverruledOn(String kind, String key) ->
          onKey(parameters, kind, key).put("overruled", "true");
      case DoubtsOn(String kind, String key) -> onKey(parameters, kind, key).put("doubts", "true");
      case SheetsOf(String kind, String text, boolean exact) -> {
        parameters.put("kind", kind);
        parameters.put(exact ? "key" : "prefix", text);
        parameters.put("sheets", "true");
      }
      case CountsOn(String kind, String key) -> onKey(parameters, kind, key).put("counts", "true");
      case NewestOn(String kind, String key, long untilMillis, boolean anyChange) -> {
        onKey(parameters, kind, key).put("newest_until_ms", untilMillis);
        parameters.put("any_change", anyChange ? "true" : null);
      }
      case RequestedOn(String kind, String key, String unit, String requestId) -> {
        onKey(parameters, kind, key).put("request_unit", unit);
        parameters.put("request_id", requestId);
      }
      case NamedOn(String kind, String key, String name) ->
          onKey(parameters, kind, key).put("named", name);
      case OneCandidate(String kind, String key, RecordId id) ->
          onKey(parameters, kind, key).put("candidate", id.text());
      case ContestedKeys(String kind, String prefix) -> {
        parameters.put("kind", kind);
        parameters.put("prefix", prefix);
        parameters.put("contested", "true");
      }
      case UnitFrom(String unit, long from) -> {
        parameters.put("unit", unit);
        parameters.put("from", from);
      }
      case UnitTail(String unit, long last) -> {
        parameters.put("unit", unit);
        parameters.put("last", last);
      }
    }
    parameters.put("limit", limit == 0 ? null : limit);
    parameters.put("blobs", blobs ? "true" : null);
    parameters.put("canonical_only", rendered ? null : "true");
    parameters.put("cursor", cursor);
  }

  private static Map<String, @Nullable Object> onKey(
      Map<String, @Nullable Object> parameters, String kind, @Nullable String key) {
    parameters.put("kind", kind);
    parameters.put("key", key);
    return parameters;
  }
}
