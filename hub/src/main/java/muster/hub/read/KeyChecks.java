package muster.hub.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.api.print.ResultJson;
import muster.client.read.KeyDoubt;
import muster.hub.index.QueryIndex;
import muster.proof.log.Op;
import muster.proof.merge.Answer;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Place;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.proof.merge.Series;
import muster.proof.merge.Spelling;
import org.jspecify.annotations.Nullable;

/**
 * Asks, for each key of one page, the two queries that a decision on that key asks beside its
 * value: its doubts, and its overruled reports. It has no rule of its own for either.
 */
public final class KeyChecks {
  /**
   * What a decision on one key would meet.
   *
   * @param doubts a decision on the key is no go if there is any
   * @param pending whether the key would read otherwise if its pending records counted
   * @param denied each unit's last denied record, unless that has been settled
   */
  public record Finding(String key, List<KeyDoubt> doubts, boolean pending, List<JsonNode> denied) {
    private boolean isEmpty() {
      return doubts.isEmpty() && !pending && denied.isEmpty();
    }
  }

  /**
   * The findings on one page.
   *
   * @param results the keys of which there is anything to say
   * @param lookAlikes keys that look like the key or prefix that was asked, if nobody wrote that
   */
  public record Findings(List<Finding> results, List<String> lookAlikes) {}

  /** Of each key in a list. One is enough to mark it, and a read of the key alone names more. */
  private static final int LISTED_DOUBTS = 3;

  private final QueryIndex index;
  private final ReadPoint proof;
  private final Query asked;
  private final Keys keys;
  private final PageDoubts doubts;
  private final ResultJson json;
  private final boolean anyLimited;

  /** The query must be of keys, and the proof indexed. */
  KeyChecks(QueryIndex index, ReadPoint proof, Query asked) {
    this.index = index;
    this.proof = proof;
    this.asked = asked;
    this.keys = Objects.requireNonNull(asked.keys());
    this.doubts =
        new PageDoubts(index, proof, asked.version(), keys.exact() ? KeyDoubt.ROWS : LISTED_DOUBTS);
    this.json = new ResultJson(proof.roster(), false);
    this.anyLimited =
        proof.roster().units().stream().anyMatch(unit -> proof.roster().grants(unit.id()) != null);
  }

  /**
   * Checks the keys that the page lists or doubts, and the one that was asked.
   *
   * @param anyDenied whether to search for keys that would be on the page if denied records counted
   */
  Findings of(Answered page, boolean anyDenied) {
    Set<String> listed = new LinkedHashSet<>();
    Answer.decode(page.answer()).results().forEach(row -> listed.add(row.series().key()));
    page.doubts().stream()
        .filter(doubt -> doubt.cause() != KeyDoubt.Cause.MORE)
        .filter(doubt -> keys.contains(new Series(doubt.kind(), doubt.key(), Op.SET)))
        .forEach(doubt -> listed.add(doubt.key()));
    List<String> lookAlikes = List.of();
    if (!keys.text().isEmpty() && asked.page().after() == null) {
      if (ask(new Query.History(one(keys.text()), first(1))).results().isEmpty()) {
        listed.remove(keys.text());
        lookAlikes = lookAlikesOf(keys.text());
      } else {
        listed.add(keys.text());
      }
    }
    List<Finding> found = new ArrayList<>();
    listed.stream().map(this::check).filter(finding -> !finding.isEmpty()).forEach(found::add);
    if (anyDenied && !keys.exact()) {
      List<Finding> unlisted =
          withDenied(page)
              .filter(listed::add)
              .map(this::check)
              .filter(finding -> finding.pending || !finding.denied.isEmpty())
              .limit(KeyDoubt.ROWS + 1)
              .toList();
      unlisted.stream().limit(KeyDoubt.ROWS).forEach(found::add);
      if (unlisted.size() > KeyDoubt.ROWS) {
        Finding next = unlisted.getLast();
        found.add(new Finding(next.key, List.of(KeyDoubt.more(keys)), next.pending, next.denied));
      }
    }
    return new Findings(found, lookAlikes);
  }

  /** Those of the page, with all that its keys' findings add. */
  List<KeyDoubt> allDoubts(Answered page) {
    Stream<KeyDoubt> found =
        of(page, anyLimited).results.stream()
            .flatMap(finding ->
                Stream.concat(
                    finding.doubts.stream(),
                    Stream.of(KeyDoubt.deniedRecords(one(finding.key)))
                        .filter(_ -> finding.pending)));
    // Each of two look-alikes has the other as a doubt, and the page may name either.
    Function<KeyDoubt, String> gist = one -> one.cause() + " " + Spelling.stemOfKey(one.key());
    Set<String> named = page.doubts().stream().map(gist).collect(Collectors.toSet());
    return PageDoubts.listed(
        Stream.concat(
            page.doubts().stream(),
            PageDoubts.cutShort(found.filter(one -> !named.contains(gist.apply(one))), keys)));
  }

  private Finding check(String key) {
    List<KeyDoubt> own = doubts.onKey(one(key)).toList();
    if (!anyLimited) {
      return new Finding(key, own, false, List.of());
    }
    Query question = new Query.Overruled(one(key), first(KeyDoubt.ROWS));
    Answer overruled = ask(question);
    List<Report> denied = deniedIn(overruled).toList();
    List<Report> neverGranted =
        denied.isEmpty() ? denied : deniedIn(ask(new Query.WithPending(question))).toList();
    // The notice compares a key's first rows, which a long log fills before its pending entry.
    boolean pending =
        overruled.summary() != null
            || denied.stream().anyMatch(one -> one.op() == Op.LOG && !neverGranted.contains(one));
    List<Report> bearing = pending ? denied : neverGranted;
    return new Finding(key, own, pending, bearing.stream().map(this::sourceOf).toList());
  }

  /** Without its value, which may be long or protected. A history has that. */
  private JsonNode sourceOf(Report record) {
    return ((ObjectNode) json.of(record)).retain("op", "unit", "seq", "time", "record_id");
  }

  private List<String> lookAlikesOf(String key) {
    return doubts
        .onKey(one(key))
        .filter(doubt -> doubt.cause() == KeyDoubt.Cause.LOOK_ALIKE)
        .map(KeyDoubt::key)
        .distinct()
        .toList();
  }

  /** The keys with a denied record, from where the page starts to where it ends. */
  private Stream<String> withDenied(Answered page) {
    Series last = Place.seriesOf(page.next());
    Page rows = first(Page.MAX_LIMIT);
    Place after = asked.page().after();
    return Stream.iterate(
            ask(new Query.Overruled(keys, after == null ? rows : rows.startingAfter(after))),
            Objects::nonNull,
            before ->
                before.next() == null || isPast(Place.seriesOf(before.next()), last)
                    ? null
                    : ask(new Query.Overruled(keys, rows.startingAfter(before.next()))))
        .flatMap(KeyChecks::deniedIn)
        .map(Report::series)
        .filter(series -> !isPast(series, last))
        .map(Series::key);
  }

  private static boolean isPast(@Nullable Series series, @Nullable Series last) {
    return series != null && last != null && series.compareTo(last) > 0;
  }

  private static Stream<Report> deniedIn(Answer overruled) {
    return overruled.results().stream()
        .filter(Report.class::isInstance)
        .map(Report.class::cast)
        .filter(record -> !record.superseded());
  }

  private Keys one(String key) {
    return Keys.one(keys.kind(), key);
  }

  private Page first(int rows) {
    return Page.first(rows).abridging().in(asked.version());
  }

  private Answer ask(Query query) {
    return index.answer(query, proof.frontier(), proof.roster(), Duration.ZERO);
  }
}
