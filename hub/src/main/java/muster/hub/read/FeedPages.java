package muster.hub.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.POJONode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import muster.api.print.ResultJson;
import muster.client.read.ApiException;
import muster.client.read.ChangeFilter;
import muster.client.read.FeedCursor;
import muster.client.read.KeyDoubt;
import muster.client.read.Names;
import muster.hub.index.FeedQuestions;
import muster.hub.index.QueryIndex;
import muster.hub.index.feed.ChangeScan;
import muster.hub.index.feed.FilteredChanges;
import muster.hub.index.feed.Interest;
import muster.hub.index.feed.Outlines;
import muster.proof.cache.BoundedCache;
import muster.proof.crypto.Hash;
import muster.proof.log.Frontier;
import muster.proof.log.UnitId;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.QueryVersion;
import muster.proof.merge.Report;
import muster.proof.roster.Roster;
import muster.protocol.Moment;
import muster.protocol.view.Holdings;
import org.jspecify.annotations.Nullable;

/**
 * Makes pages of changes, without their labels. Followers with one token get one salt, so those who
 * reach a frontier together have the same cursor, and from then on share each page. Thread-safe.
 */
final class FeedPages {
  /** A record that one hub has listed is as a rule at the others well within this. */
  private static final Duration TIME_TO_SAVE = Duration.ofSeconds(3);

  /**
   * One page.
   *
   * @param heldBack as in {@link ChangeScan.Found}
   * @param slow whether it took long to make
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Made(
      List<JsonNode> results,
      List<KeyDoubt> doubts,
      long[] authors,
      String cursor,
      boolean more,
      boolean readAgain,
      int lacking,
      Map<Long, Long> heldBack,
      boolean slow,
      long heldBytes) {
    Made withDoubts(List<KeyDoubt> all) {
      return new Made(
          results, all, authors, cursor, more, readAgain, lacking, heldBack, slow, heldBytes);
    }

    Made withCursor(String other) {
      return new Made(
          results, doubts, authors, other, more, readAgain, lacking, heldBack, slow, heldBytes);
    }

    /** Whether it goes all the way to its frontier. */
    boolean isWhole() {
      return !more && heldBack.isEmpty();
    }
  }

  /** {@code from} is a cursor, or else the root of the frontier that a stream has reached. */
  private record Asked(Subscription subscription, String from, Hash frontier) {}

  private record Salted(String token, Hash frontier) {}

  private record Followed(Keys keys, Hash frontier) {}

  private static final Made NOTHING =
      new Made(List.of(), List.of(), new long[0], "", false, false, 0, Map.of(), false, 0);

  private final BoundedCache<Asked, Made> made = new BoundedCache<>(12 << 20, Made::heldBytes);
  private final BoundedCache<Salted, String> cursors = new BoundedCache<>(2 << 20, String::length);
  private final BoundedCache<Followed, List<KeyDoubt>> followedDoubts =
      new BoundedCache<>(2 << 20, doubts -> 1024L * (1 + doubts.size()));
  private final long ownSalt = FeedCursor.newSalt();
  private final BoundedCache<String, Long> salts = new BoundedCache<>(1 << 14);

  /** By the unit and size of a log that was held back. */
  private final BoundedCache<Map.Entry<Long, Long>, Moment> firstMissed =
      new BoundedCache<>(1 << 14);

  private final QueryIndex index;
  private final Outlines outlines;
  private final FeedTurns turns;
  private final Supplier<Moment> clock;

  FeedPages(QueryIndex index, Outlines outlines, FeedTurns turns, Supplier<Moment> clock) {
    this.index = index;
    this.outlines = outlines;
    this.turns = turns;
    this.clock = clock;
  }

  /** The page beyond a cursor, up to a proof that is indexed and held. */
  Made after(String cursor, Subscription subscription, SharedProof proof, Holdings held)
      throws ApiException {
    Asked asked = new Asked(subscription, cursor, proof.frontier().root());
    Made page = made.get(asked);
    if (page == null) {
      page = make(asked, FeedCursor.parse(cursor), proof.frontier(), proof, held);
    }
    return page.isWhole() ? page.withCursor(cursorAt(proof, subscription)) : page;
  }

  /**
   * The same beyond a frontier, from which only these logs have news for the follower. It costs
   * next to nothing for each other log, and all tokens share it. Null if it is not whole.
   */
  @Nullable Made after(
      Frontier reached,
      Set<Long> units,
      Subscription subscription,
      SharedProof proof,
      Holdings held)
      throws ApiException {
    Asked asked =
        new Asked(subscription.ofAnyToken(), reached.root().hex(), proof.frontier().root());
    Made page = units.isEmpty() ? NOTHING : made.get(asked);
    if (page == null) {
      Roster roster = proof.claim().roster();
      Set<Long> logs = new TreeSet<>(units);
      logs.add(UnitId.ROSTER);
      if (subscription.filter().unit() != null) {
        logs.add(new Names(roster).idOf(subscription.filter().unit()));
      }
      FeedCursor cursor = FeedCursor.at(roster.cluster(), partOf(reached, logs), ownSalt);
      page = make(asked, cursor, partOf(proof.frontier(), logs), proof, held);
    }
    return page.isWhole() ? page.withCursor(cursorAt(proof, subscription)) : null;
  }

  /** A record of another key can put a followed one in doubt, and is on no page. */
  Made withFollowedDoubts(Made page, Subscription subscription, SharedProof proof) {
    ChangeFilter filter = subscription.filter();
    String kind = filter.kind();
    if (kind == null || !filter.narrowsKeys() || !subscription.hasKind(kind)) {
      return page;
    }
    Keys keys =
        filter.key() != null
            ? Keys.one(kind, filter.key())
            : Keys.prefix(kind, Objects.requireNonNull(filter.prefix()));
    List<KeyDoubt> standing =
        followedDoubts.get(
            new Followed(keys, proof.frontier().root()),
            () ->
                new PageDoubts(index, proof, QueryVersion.latestAt(proof.roster()))
                    .ofFollowed(keys));
    return page.withDoubts(
        PageDoubts.listed(Stream.concat(page.doubts.stream(), standing.stream())));
  }

  static Frontier partOf(Frontier whole, Set<Long> units) {
    return Frontier.of(units.stream().flatMap(unit -> whole.entriesOf(unit).stream()).toList());
  }

  private String cursorAt(SharedProof proof, Subscription subscription) {
    return cursors.get(
        new Salted(subscription.token(), proof.frontier().root()),
        () ->
            FeedCursor.at(
                    proof.claim().roster().cluster(),
                    proof.frontier(),
                    salts.get(subscription.token(), FeedCursor::newSalt))
                .text());
  }

  private Made make(Asked asked, FeedCursor from, Frontier upTo, SharedProof proof, Holdings held)
      throws ApiException {
    try (FeedTurns.Work work = turns.begin()) {
      ChangeFilter filter = asked.subscription.filter();
      Roster roster = proof.claim().roster();
      Interest interest = interestOf(asked.subscription, roster);
      ChangeScan.Found found =
          new ChangeScan(
                  held,
                  outlines,
                  from,
                  interest,
                  filter.limit() == 0 ? Page.FIRST.limit() : filter.limit())
              .upTo(upTo, roster, lookbackAt(proof, interest));
      Made page = render(found, asked, proof, work);
      if (page.heldBack().isEmpty()) {
        made.put(asked, page);
      }
      return page;
    }
  }

  private Made render(ChangeScan.Found found, Asked asked, SharedProof proof, FeedTurns.Work work) {
    Frontier frontier = proof.frontier();
    Roster roster = proof.claim().roster();
    ChangeFilter filter = asked.subscription.filter();
    String cursor = found.more() || !found.heldBack().isEmpty() ? found.next().text() : "";
    // A look-alike kind's records are not listed, since the token may not allow them.
    var own =
        found.records().stream()
            .filter(one -> asked.subscription.hasKind(one.record().kind()))
            .toList();
    FeedQuestions questions = new FeedQuestions(index, frontier, roster);
    FilteredChanges changes = questions.reports(own, filter.rows(), filter.blobs());
    List<Report> reports = changes.listed();
    ResultJson json = new ResultJson(roster, true);
    List<byte[]> rows =
        reports.stream()
            .map(one ->
                changes.unmatched().contains(one.id()) ? json.unmatched(one) : json.utf8(one))
            .toList();
    List<KeyDoubt> doubts =
        reports.isEmpty()
            ? List.of()
            : new PageDoubts(index, proof, QueryVersion.latestAt(proof.roster()))
                .ofChanges(
                    reports,
                    questions.sumsJoinedTo(own).stream()
                        .filter(sum -> filter.hasKey(sum.key()))
                        .toList());
    return new Made(
        rows.stream().<JsonNode>map(row -> new POJONode(new WrittenJson(row))).toList(),
        doubts,
        reports.stream().mapToLong(report -> report.id().unit()).toArray(),
        cursor,
        found.more(),
        found.readAgain() || own.size() < found.records().size(),
        changes.lacking(),
        found.heldBack(),
        work.isSlow(),
        1024L * (1 + doubts.size())
            + asked.from.length()
            + cursor.length()
            + rows.stream().mapToLong(row -> 64 + row.length).sum());
  }

  private static Interest interestOf(Subscription subscription, Roster roster) throws ApiException {
    ChangeFilter filter = subscription.filter();
    Long onlyUnit = filter.unit() == null ? null : new Names(roster).idOf(filter.unit());
    return new Interest(
        subscription::watchesKind,
        filter.narrowsKeys() ? filter::hasKey : null,
        unit -> onlyUnit == null || unit == onlyUnit);
  }

  private ChangeScan.Lookback lookbackAt(SharedProof proof, Interest interest) {
    FeedQuestions at = new FeedQuestions(index, proof.frontier(), proof.claim().roster());
    return new ChangeScan.Lookback(
        at::anyHasRivals,
        at::changesEarlier,
        at::anyIsMarkedByOthers,
        growths ->
            at.anyCoverEndsIn(
                growths, interest.kinds(), (_, sum) -> interest.matches(sum.kind(), sum.key())),
        (unit, size) -> wasNeverSaved(unit, size, proof.claim().asOf()));
  }

  /** Whether this hub has all that was saved well after it first missed that much of the log. */
  private boolean wasNeverSaved(long unit, long size, @Nullable Moment asOf) {
    Moment missed = firstMissed.get(Map.entry(unit, size), clock);
    return asOf != null && asOf.monotonicNanos() - missed.monotonicNanos() > TIME_TO_SAVE.toNanos();
  }
}
