package muster.api.mirror;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.file.ProofFile;
import muster.proof.file.ShortReads;
import muster.proof.log.FieldRecord;
import muster.proof.merge.Answer;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Place;
import muster.proof.merge.Query;
import muster.proof.merge.QueryVersion;
import muster.proof.merge.Result;
import muster.proof.merge.Series;

/**
 * The kinds and prefixes that a mirror keeps, and the one rule that turns them into questions.
 *
 * @param areas in order, and none within another
 */
public record MirrorScope(List<Keys> areas) {
  public static final int MAX_BYTES = 16 << 20;

  private static final int MAX_AREAS = 256;

  /** They must fit one message to the hubs that sign. */
  private static final int MAX_QUERY_BYTES = 2 << 20;

  private static final Page FIRST_PAGE = Page.first(Page.MAX_LIMIT).abridging();
  private static final Pattern AREA = Pattern.compile("(?s)(?:\"([^\"]+)\"|([^:]+))(?::(.*))?");

  /** The answers come to more than a mirror holds. */
  public static final class TooLargeException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    TooLargeException() {
      super("A mirror holds at most 16 MiB of answers, on about 40,000 keys. Narrow its scope.");
    }
  }

  public MirrorScope {
    List<Keys> all = areas.stream().distinct().toList();
    MalformedException.require(
        !all.isEmpty() && all.size() <= MAX_AREAS,
        "a mirror keeps 1 to " + MAX_AREAS + " kinds or prefixes");
    areas =
        all.stream()
            .filter(one -> all.stream().filter(other -> includes(other, one)).count() == 1)
            .sorted(Comparator.comparing(Keys::kind).thenComparing(Keys::text))
            .toList();
  }

  /** Each is {@code KIND} or {@code KIND:PREFIX}. A kind that has a colon goes in quotes. */
  public static MirrorScope parse(List<String> texts) {
    return new MirrorScope(texts.stream().map(MirrorScope::area).toList());
  }

  private static Keys area(String text) {
    Matcher parts = AREA.matcher(text);
    MalformedException.require(
        parts.matches(), "'" + text + "' is not KIND or KIND:PREFIX, such as supply:depot-a/");
    return Keys.prefix(
        Objects.requireNonNullElse(parts.group(1), parts.group(2)),
        Objects.requireNonNullElse(parts.group(3), ""));
  }

  static MirrorScope read(Decoder in) {
    return new MirrorScope(
        in.list(
            MAX_AREAS,
            _ ->
                Keys.prefix(
                    in.text(FieldRecord.MAX_KIND_BYTES), in.text(FieldRecord.MAX_KEY_BYTES))));
  }

  void write(Encoder out) {
    out.list(areas, (area, _) -> out.text(area.kind()).text(area.text()));
  }

  /** As {@link #parse} takes them. */
  public List<String> texts() {
    return areas.stream()
        .map(area ->
            (area.kind().contains(":") ? '"' + area.kind() + '"' : area.kind())
                + (area.text().isEmpty() ? "" : ":" + area.text()))
        .toList();
  }

  public boolean contains(Series series) {
    return areas.stream().anyMatch(area -> area.contains(series));
  }

  /** Whether it has every one of these keys. */
  public boolean covers(Keys keys) {
    return areas.stream().anyMatch(area -> includes(area, keys));
  }

  /** The areas that have any of these keys. */
  public List<Keys> meeting(Keys keys) {
    return areas.stream().filter(area -> includes(area, keys) || includes(keys, area)).toList();
  }

  /**
   * All its questions, with their answers from one frontier. Each key is asked for by itself too,
   * since only that finds look-alikes, and can be shown to an outsider without the rest.
   *
   * @throws TooLargeException if they would not fit a mirror
   */
  public ShortReads answeredBy(QueryVersion version, UnaryOperator<Bytes> source) {
    List<Bytes> queries = new ArrayList<>();
    List<Bytes> answers = new ArrayList<>();
    long[] bytes = {0, 0};
    UnaryOperator<Bytes> noting =
        query -> {
          queries.add(query);
          answers.add(source.apply(query));
          bytes[0] += query.length();
          bytes[1] += answers.getLast().length();
          if (bytes[0] > MAX_QUERY_BYTES
              || bytes[1] > MAX_BYTES
              || queries.size() > ProofFile.MAX_READS) {
            throw new TooLargeException();
          }
          return answers.getLast();
        };
    for (Keys area : areas) {
      rowsOn(area, version, noting).values().stream()
          .map(row -> row.series().key())
          .distinct()
          .forEach(key -> rowsOn(Keys.one(area.kind(), key), version, noting));
    }
    return ShortReads.of(queries, answers);
  }

  /** The rows of all pages of some keys' values, and of their doubts. */
  public record Rows(List<Result> values, List<Result> doubts) {}

  /** Asks the questions on one area, or on one key that is found in an area. */
  public static Rows rowsOn(Keys keys, QueryVersion version, UnaryOperator<Bytes> source) {
    Page first = FIRST_PAGE.in(version);
    List<Answer> values = pagesOf(new Query.Values(keys, first), source);
    boolean doubted = values.stream().anyMatch(page -> page.summary() != null);
    return new Rows(
        rowsIn(values),
        rowsIn(doubted ? pagesOf(new Query.Doubts(keys, first), source) : List.of()));
  }

  private static List<Answer> pagesOf(Query first, UnaryOperator<Bytes> source) {
    List<Answer> pages = new ArrayList<>();
    for (Page page = first.page(); ; ) {
      pages.add(Answer.decode(source.apply(Bytes.of(first.with(page).encode())).toArray()));
      Place next = pages.getLast().next();
      if (next == null) {
        return pages;
      }
      page = page.startingAfter(next);
    }
  }

  private static List<Result> rowsIn(List<Answer> pages) {
    return pages.stream().flatMap(page -> page.results().stream()).toList();
  }

  private static boolean includes(Keys outer, Keys inner) {
    return !outer.exact()
        && outer.kind().equals(inner.kind())
        && inner.text().startsWith(outer.text());
  }
}
