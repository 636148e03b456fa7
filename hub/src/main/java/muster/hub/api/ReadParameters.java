package muster.hub.api;

import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.api.print.QuestionText;
import muster.client.read.ApiException;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.proof.codec.MalformedException;
import muster.proof.log.Frontier;
import muster.proof.log.RecordId;
import muster.proof.merge.Filter;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.QueryVersion;
import org.jspecify.annotations.Nullable;

/** Reads a question and its options from a URL. */
final class ReadParameters {
  private static final String QUESTION =
      "kind key prefix history overruled doubts causes sheets counts candidate unit from last limit blobs"
          + " newest_until_ms any_change request_unit request_id contested abridged canonical_only cursor include_proof"
          + " pending named checks query_version where after before near count total sum by";
  private static final String CURRENCY = "max_age_ms fresh_ms covers nonce proof confirmable";

  private static final String REPLY = "format have";
  private static final String MAP = "lat lon";

  static final Set<String> QUERY = names(QUESTION, CURRENCY, REPLY, MAP);
  static final Set<String> QUERY_AT = names(QUESTION, REPLY, MAP);
  static final Set<String> PROVE = names(CURRENCY, REPLY);
  static final Set<String> ANSWERS = names("max_age_ms fresh_ms covers nonce proof wait_ms");
  static final Set<String> PROVE_AT = names(REPLY);

  private ReadParameters() {}

  static Question question(Request request) throws ApiException {
    Question.Subject subject = narrowed(subject(request), request);
    return new Question(
        request.flag("pending") ? new Question.WithPending(subject) : subject,
        limit(request),
        request.flag("blobs"),
        !request.flag("canonical_only"),
        request.text("cursor"),
        version(request),
        request.flag("checks"));
  }

  private static QueryVersion version(Request request) throws ApiException {
    Long asked = request.number("query_version", QueryVersion.LATEST.number());
    if (asked != null && asked <= QueryVersion.V1.number()) {
      throw outdated();
    }
    return asked == null ? QueryVersion.LATEST : QueryVersion.of(asked.intValue());
  }

  /** Refuses a query, as a hub once signed it, by rules that only audits still know. */
  static void requireAnswered(Query query) throws ApiException {
    if (!query.isAnswered()) {
      throw outdated();
    }
  }

  private static ApiException outdated() {
    return ApiException.badRequest(
        "Hubs no longer answer by query version 1, whose rules miss some doubts. Upgrade your"
            + " program and its checker, and leave out query_version or give 2 or more.");
  }

  /** 0 if the request leaves it to the hub. */
  static int limit(Request request) throws ApiException {
    Long limit = request.number("limit", Page.MAX_LIMIT);
    if (limit != null && limit == 0) {
      throw ApiException.badRequest("limit must be at least 1.");
    }
    return limit == null ? 0 : limit.intValue();
  }

  static ReadOptions options(Request request, @Nullable Frontier at) throws ApiException {
    Long maxAgeMillis = request.number("max_age_ms", Long.MAX_VALUE);
    Long freshMillis = request.number("fresh_ms", ReadOptions.MAX_FRESH.toMillis());
    return new ReadOptions(
        maxAgeMillis == null ? null : Duration.ofMillis(maxAgeMillis),
        freshMillis == null ? null : Duration.ofMillis(freshMillis),
        covers(request.text("covers")),
        request.hash("nonce"),
        at,
        request.hash("proof"),
        request.flag("include_proof"),
        request.flag("confirmable"));
  }

  static Filter filter(Request request) throws ApiException {
    try {
      return parts(request).filter(System.currentTimeMillis());
    } catch (MalformedException e) {
      throw ApiException.badRequest("Bad filter: " + e.getMessage() + ".");
    }
  }

  private static Question.Subject narrowed(Question.Subject subject, Request request)
      throws ApiException {
    try {
      return parts(request).narrow(subject, System.currentTimeMillis());
    } catch (MalformedException e) {
      throw ApiException.badRequest("Bad query: " + e.getMessage() + ".");
    }
  }

  private static QuestionText parts(Request request) throws ApiException {
    return new QuestionText(
        request.texts("where"),
        request.text("after"),
        request.text("before"),
        request.text("near"),
        request.flag("count"),
        request.flag("total"),
        request.text("sum"),
        request.text("by"));
  }

  private static Question.Subject subject(Request request) throws ApiException {
    String kind = request.text("kind");
    String key = request.text("key");
    String prefix = request.text("prefix");
    boolean history = request.flag("history");
    String unit = request.text("unit");
    Long from = request.number("from", Long.MAX_VALUE);
    Long last = request.number("last", Long.MAX_VALUE);
    boolean aboutKeys = kind != null || key != null || prefix != null || history;
    boolean aboutUnit = unit != null || from != null || last != null;
    boolean overruled = request.flag("overruled");
    String candidate = request.text("candidate");
    boolean doubts = request.flag("doubts");
    boolean counts = request.flag("counts");
    Long untilMillis = request.number("newest_until_ms", Long.MAX_VALUE);
    boolean anyChange = request.flag("any_change");
    if (anyChange && untilMillis == null) {
      throw ApiException.badRequest("any_change goes with newest_until_ms.");
    }
    String requestUnit = request.text("request_unit");
    String requestId = request.text("request_id");
    if ((requestUnit == null) != (requestId == null)) {
      throw ApiException.badRequest("request_unit and request_id go together.");
    }
    String named = request.text("named");
    long aspects =
        Stream.of(
                overruled,
                doubts,
                counts,
                candidate != null,
                untilMillis != null,
                named != null,
                requestId != null)
            .filter(asked -> asked)
            .count();
    if (request.flag("sheets")) {
      if (kind == null
          || (key != null && prefix != null)
          || history
          || aboutUnit
          || aspects > 0
          || request.flag("contested")) {
        throw ApiException.badRequest("sheets goes with kind, and perhaps key or prefix.");
      }
      return new Question.SheetsOf(
          kind, key != null ? key : Objects.requireNonNullElse(prefix, ""), key != null);
    }
    if (request.flag("contested")) {
      if (kind == null || key != null || history || aboutUnit || aspects > 0) {
        throw ApiException.badRequest("contested goes with kind, and perhaps prefix.");
      }
      return new Question.ContestedKeys(kind, Objects.requireNonNullElse(prefix, ""));
    }
    if (named != null) {
      if (kind == null || prefix != null || history || aboutUnit || aspects > 1) {
        throw ApiException.badRequest("named goes with kind, and perhaps key.");
      }
      return new Question.NamedOn(kind, key, named);
    }
    if (requestUnit != null && requestId != null) {
      if (kind == null || prefix != null || history || aboutUnit || aspects > 1) {
        throw ApiException.badRequest("request_id goes with kind, and perhaps key.");
      }
      return new Question.RequestedOn(kind, key, requestUnit, requestId);
    }
    if (aspects > 0) {
      if (kind == null || key == null || prefix != null || history || aboutUnit || aspects > 1) {
        throw ApiException.badRequest(
            "One of overruled, doubts, counts, candidate and newest_until_ms goes with kind and key alone.");
      }
      if (doubts) {
        return new Question.DoubtsOn(kind, key);
      }
      if (counts) {
        return new Question.CountsOn(kind, key);
      }
      if (untilMillis != null) {
        return new Question.NewestOn(kind, key, untilMillis, anyChange);
      }
      return candidate == null
          ? new Question.OverruledOn(kind, key)
          : new Question.OneCandidate(kind, key, recordId(candidate));
    }
    if (kind != null && !aboutUnit && (key == null || prefix == null)) {
      String text = key != null ? key : Objects.requireNonNullElse(prefix, "");
      return new Question.Keyed(kind, text, key != null, history);
    }
    if (unit != null && !aboutKeys && (from == null || last == null)) {
      return last != null
          ? new Question.UnitTail(unit, last)
          : new Question.UnitFrom(unit, Objects.requireNonNullElse(from, 0L));
    }
    throw ApiException.badRequest(
        "Give either kind, perhaps with history and one of key and prefix; or unit, perhaps with"
            + " one of from and last.");
  }

  private static RecordId recordId(String text) throws ApiException {
    try {
      return RecordId.parse(text);
    } catch (MalformedException e) {
      throw ApiException.badRequest("Bad candidate: " + e.getMessage() + ".");
    }
  }

  private static ReadOptions.@Nullable Covers covers(@Nullable String text) throws ApiException {
    if (text == null) {
      return null;
    }
    int colon = text.lastIndexOf(':');
    if (colon < 1) {
      throw ApiException.badRequest("covers must be UNIT:SIZE, such as u7:120.");
    }
    return new ReadOptions.Covers(
        text.substring(0, colon),
        Request.number("The size in covers", text.substring(colon + 1), Long.MAX_VALUE));
  }

  private static Set<String> names(String... groups) {
    return Arrays.stream(String.join(" ", groups).split(" ", -1))
        .collect(Collectors.toUnmodifiableSet());
  }
}
