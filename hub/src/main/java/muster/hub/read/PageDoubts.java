package muster.hub.read;

import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import muster.client.read.KeyDoubt;
import muster.client.read.Names;
import muster.hub.index.QueryIndex;
import muster.proof.log.Frontier;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Answer;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Place;
import muster.proof.merge.Query;
import muster.proof.merge.QueryVersion;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.merge.Series;
import muster.proof.roster.Roster;

/**
 * The doubts that go with a page, at a proof that is indexed. A list that is cut short ends by
 * saying so.
 */
final class PageDoubts {
  private static final int FOLLOWED_ROWS = 256;

  private final Page firstRows;

  private final QueryIndex index;
  private final Frontier frontier;
  private final Roster roster;
  private final Names names;

  PageDoubts(QueryIndex index, ReadPoint proof, QueryVersion version) {
    this(index, proof, version, KeyDoubt.ROWS);
  }

  PageDoubts(QueryIndex index, ReadPoint proof, QueryVersion version, int rows) {
    this.firstRows = Page.first(rows).abridging().in(version);
    this.index = index;
    this.frontier = proof.frontier();
    this.roster = proof.roster();
    this.names = new Names(roster);
  }

  /** One key has all its doubts on its first page. Otherwise a page has those of its own keys. */
  List<KeyDoubt> ofValues(Query.Values query, Answer values) {
    Keys keys = query.keys();
    Place after = query.page().after();
    Stream<KeyDoubt> indexed;
    if (values.summary() == null) {
      indexed = Stream.empty();
    } else if (keys.exact()) {
      indexed = after == null ? onKey(keys) : Stream.empty();
    } else {
      Query.Doubts doubts = new Query.Doubts(keys, firstRows);
      Answer found =
          index.doubtsBetween(
              doubts, Place.seriesOf(after), Place.seriesOf(values.next()), frontier, roster);
      indexed = KeyDoubt.firstIn(found, keys, names).stream();
    }
    Stream<KeyDoubt> onPage =
        Stream.concat(KeyDoubt.among(values).stream(), unmatchedIds(seriesIn(values)));
    return listed(Stream.concat(indexed, cutShort(onPage, keys)));
  }

  /** Those of the keys that the answer names, as a read of each by itself has them. */
  List<KeyDoubt> ofSelected(Query.Select query, Answer rows) {
    Keys keys = query.keys();
    return listed(
        cutShort(
            Stream.concat(
                Objects.requireNonNull(rows.summary()).doubted().stream()
                    .flatMap(key -> onKey(Keys.one(keys.kind(), key))),
                unmatchedIds(seriesIn(rows))),
            keys));
  }

  /** Those of a followed key, or of the first keys of a followed prefix. */
  List<KeyDoubt> ofFollowed(Keys keys) {
    Page first = Page.first(keys.exact() ? 1 : FOLLOWED_ROWS).abridging().in(firstRows.version());
    Query.Values values = new Query.Values(keys, first);
    return ofValues(values, ask(values));
  }

  /**
   * A follower queries a key after a {@code set}, but adds up amounts and drops repeats itself.
   *
   * @param joined the followed sums that these records bear on by a truck's ref
   */
  List<KeyDoubt> ofChanges(List<Report> reports, List<Series> joined) {
    Set<KeyDoubt> named = new LinkedHashSet<>();
    Set<KeyDoubt> more = new LinkedHashSet<>();
    List<Keys> keys =
        Stream.concat(
                reports.stream()
                    .filter(
                        one -> one.status() == Report.Status.REPEAT || one.series().op() == Op.ADD)
                    .map(Report::series),
                joined.stream())
            .map(series -> Keys.one(series.kind(), series.key()))
            .distinct()
            .toList();
    for (Keys key : keys) {
      KeyDoubt onKind = KeyDoubt.more(Keys.all(key.kind()));
      if (!more.contains(onKind)) {
        for (KeyDoubt doubt : onKey(key).toList()) {
          if (named.size() < KeyDoubt.ROWS) {
            named.add(doubt);
          } else {
            more.add(onKind);
          }
        }
      }
    }
    return listed(Stream.concat(named.stream(), more.stream()));
  }

  Stream<KeyDoubt> onKey(Keys key) {
    List<Series> all =
        Stream.of(Op.SET, Op.ADD, Op.LOG)
            .map(op -> new Series(key.kind(), key.text(), op))
            .toList();
    return Stream.concat(unmatchedIds(all), signedOnKey(key));
  }

  /** Before version 4 the merge has no such doubt, so it is this hub's word alone. */
  private Stream<KeyDoubt> unmatchedIds(List<Series> among) {
    if (firstRows.version().isAtLeast(QueryVersion.V4)) {
      return Stream.empty();
    }
    Map<Series, List<RecordId>> missed = index.missedCopies(among, KeyDoubt.ROWS, frontier, roster);
    return among.stream()
        .flatMap(series ->
            missed.getOrDefault(series, List.of()).stream()
                .map(copy -> KeyDoubt.unmatchedId(series, copy)));
  }

  private static List<Series> seriesIn(Answer answer) {
    return answer.results().stream().map(Result::series).distinct().toList();
  }

  /**
   * Look-alike keys that sort first could fill the list, so the key's own rows are asked for too.
   */
  private Stream<KeyDoubt> signedOnKey(Keys key) {
    Answer first = ask(new Query.Doubts(key, firstRows));
    Stream<KeyDoubt> doubts = KeyDoubt.firstIn(first, key, names).stream();
    if (first.next() == null) {
      return doubts;
    }
    Place beforeOwn = new Place(new Series(key.kind(), key.text(), Op.SET), null);
    Answer own = ask(new Query.Doubts(key, firstRows.startingAfter(beforeOwn)));
    return Stream.concat(KeyDoubt.in(own, key, names).stream(), doubts).distinct();
  }

  /**
   * The first doubt that is left out gives way to a word of more, on the keys that it stands for.
   */
  static Stream<KeyDoubt> cutShort(Stream<KeyDoubt> doubts, Keys rest) {
    List<KeyDoubt> first = doubts.limit(KeyDoubt.ROWS + 1).toList();
    return Stream.concat(
        first.stream().limit(KeyDoubt.ROWS),
        first.stream().skip(KeyDoubt.ROWS).map(_ -> KeyDoubt.more(rest)));
  }

  static List<KeyDoubt> listed(Stream<KeyDoubt> doubts) {
    return doubts
        .distinct()
        .sorted(Comparator.comparing(doubt -> doubt.cause() == KeyDoubt.Cause.MORE))
        .toList();
  }

  private Answer ask(Query query) {
    return index.answer(query, frontier, roster, Duration.ZERO);
  }
}
