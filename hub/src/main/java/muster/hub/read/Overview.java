package muster.hub.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import muster.api.ApiJson;
import muster.api.Words;
import muster.client.read.ApiException;
import muster.client.read.ChangeFilter;
import muster.client.read.Changes;
import muster.client.read.FeedCursor;
import muster.client.read.Names;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.client.read.RecentIntake;
import muster.hub.index.Caller;
import muster.hub.index.IndexBehindException;
import muster.hub.index.QueryIndex;
import muster.hub.index.feed.Outlines;
import muster.proof.cache.BoundedCache;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.merge.Filter;
import muster.proof.merge.Query;
import muster.protocol.Moment;
import muster.protocol.replica.DamagedException;
import muster.protocol.view.Holdings;
import org.jspecify.annotations.Nullable;

/**
 * What readers ask beside queries: the records since a cursor, the kinds, the intake, and the
 * checks of a page's keys. Thread-safe.
 */
public final class Overview implements AutoCloseable {
  /** Where a follower starts. */
  public sealed interface Start {
    /** At the frontier of the first page, which is then empty. */
    record Now() implements Start {}

    /** Before every record. */
    record Beginning() implements Start {}

    /** At the frontier of a proof that this hub has lately cited. */
    record AtProof(Hash proof) implements Start {}

    record AtCursor(FeedCursor cursor) implements Start {}
  }

  /** One follower's pages, for one thread. */
  public interface Feed {
    Changes page(Start start, ReadOptions options) throws IOException, InterruptedException;

    /** Waits until there may be news, or for some seconds, and gives the page after the last. */
    Changes next(ReadOptions options) throws IOException, InterruptedException;
  }

  private static final int KINDS_ON_A_PAGE = 1_000;

  /** For a stream that is not up to date with the hub, or waits to be fresh. */
  private static final Duration POLL = Duration.ofMillis(500);

  private final FeedTurns turns = new FeedTurns();

  /** Whether the last page was slow, for followers who ask for one at a time. */
  private final BoundedCache<Subscription, Boolean> lastWasSlow = new BoundedCache<>(1 << 12);

  private final Supplier<Moment> clock;
  private final ReadService service;
  private final ProofPicker picker;
  private final Answerer answerer;
  private final QueryIndex index;
  private final FeedPages pages;
  private final FeedWatch watch;

  Overview(
      ReadService service,
      ProofPicker picker,
      Answerer answerer,
      QueryIndex index,
      Supplier<Moment> clock) {
    this.clock = clock;
    this.service = service;
    this.picker = picker;
    this.answerer = answerer;
    this.index = index;
    Outlines outlines = new Outlines();
    this.pages = new FeedPages(index, outlines, turns, clock);
    this.watch = new FeedWatch(service, index, outlines);
  }

  public RecentIntake intake(long withinMillis) throws ApiException {
    return service.intake(withinMillis);
  }

  /** What decisions on the keys of one page would meet, at the proof that the page cited. */
  public KeyChecks.Findings check(Query page, Hash proof) throws IOException, InterruptedException {
    return turns.take(
        false,
        () -> {
          try (var _ = turns.begin()) {
            SharedProof cited = picker.named(proof, service.state());
            return new KeyChecks(index, cited, page)
                .of(answerer.answerAgain(page, cited), service.knowsOfDenials());
          } catch (IndexBehindException e) {
            throw ReadService.noAnswerYet(e);
          } catch (DamagedException e) {
            throw Answerer.damaged();
          }
        });
  }

  /** Fresh means as of this call, on any page. */
  public Feed feed(Subscription subscription) {
    return new FollowedFeed(subscription);
  }

  @Override
  public void close() {
    watch.close();
  }

  private final class FollowedFeed implements Feed {
    private final Subscription subscription;
    private final Moment asked = clock.get();
    private String cursor = "";
    private boolean more;
    private boolean slow;
    private boolean complete;
    private long maxAgeMillis;

    /**
     * The proof whose whole frontier the last page reached, unless it only stood in for another.
     */
    private FeedWatch.@Nullable Reached reached;

    FollowedFeed(Subscription subscription) {
      this.subscription = subscription;
    }

    @Override
    public Changes page(Start start, ReadOptions options) throws IOException, InterruptedException {
      slow = start instanceof Start.Beginning || Boolean.TRUE.equals(lastWasSlow.get(subscription));
      Changes page =
          turns.take(
              slow, () -> service.asFarAsIndexed(options, asked, basis -> first(start, basis)));
      lastWasSlow.put(subscription, slow);
      return page;
    }

    @Override
    public Changes next(ReadOptions options) throws IOException, InterruptedException {
      FeedWatch.Call call = awaitNews(options).orElse(null);
      return turns.take(
          slow,
          () ->
              call != null && (options.maxAge() == null || isComplete(call.proof()))
                  ? service.asFarAsIndexed(
                      new Basis(call.proof(), maxAgeMillis, null),
                      basis ->
                          after(cursor, basis, basis.proof().equals(call.proof()) ? call : null))
                  : service.asFarAsIndexed(options, asked, basis -> after(cursor, basis, null)));
    }

    private Changes first(Start start, Basis basis) throws ApiException {
      ChangeFilter filter = subscription.filter();
      if (filter.kind() != null
          && !filter.rows().equals(Filter.NONE)
          && !service.isProvisional(basis)) {
        answerer.requireIndexed(basis.proof());
        String unknown =
            UnknownNames.objection(filter.kind(), filter.rows().fields(), index, basis.proof());
        if (unknown != null) {
          throw ApiException.badRequest(unknown);
        }
      }
      return after(cursorOf(start, basis.proof()).text(), basis, null);
    }

    private Optional<FeedWatch.Call> awaitNews(ReadOptions options) throws InterruptedException {
      if (reached != null && options.fresh() == null) {
        return watch.await(subscription, reached, proof -> isComplete(proof) != complete);
      }
      return Caller.await(() -> {
        Thread.sleep(more ? Duration.ZERO : POLL);
        return Optional.empty();
      });
    }

    private boolean isComplete(SharedProof proof) {
      return service.isComplete(proof, maxAgeMillis);
    }

    private FeedPages.Made read(String from, SharedProof proof, @Nullable Set<Long> onlyUnits)
        throws ApiException {
      answerer.requireIndexed(proof);
      Holdings held = service.state().view().holdings();
      try {
        FeedPages.Made page =
            reached == null || onlyUnits == null
                ? null
                : pages.after(reached.proof().frontier(), onlyUnits, subscription, proof, held);
        return pages.withFollowedDoubts(
            page != null ? page : pages.after(from, subscription, proof, held),
            subscription,
            proof);
      } catch (DamagedException e) {
        throw Answerer.damaged();
      }
    }

    private Changes after(String from, Basis basis, FeedWatch.@Nullable Call call)
        throws ApiException {
      SharedProof proof = basis.proof();
      FeedPages.Made page = read(from, proof, call == null ? null : call.units());
      Reading label = label(basis, page.heldBack(), page.authors());
      cursor = page.cursor();
      more = page.more();
      slow = page.slow();
      complete = label.complete();
      maxAgeMillis = basis.maxAgeMillis();
      long look = call == null ? FeedWatch.NO_LOOK : call.look();
      reached =
          page.isWhole() && proof.choice() == SharedProof.Choice.NEWEST
              ? new FeedWatch.Reached(proof, look, !page.results().isEmpty())
              : null;
      return new Changes(
          label.withPage(service.opened(page.results(), null), cursor).withDoubts(page.doubts()),
          more,
          page.readAgain(),
          page.lacking() == 0 ? null : page.lacking());
    }
  }

  /**
   * A page of kinds. It has all those of the frontier, and perhaps newer ones. Its cursor is the
   * last.
   */
  public Reading kinds(Predicate<String> kinds, @Nullable String after, ReadOptions options)
      throws IOException, InterruptedException {
    return turns.take(false, () -> pageOfKinds(kinds, after, options));
  }

  private Reading pageOfKinds(Predicate<String> kinds, @Nullable String after, ReadOptions options)
      throws ApiException, InterruptedException {
    if (after != null && after.getBytes(UTF_8).length > FieldRecord.MAX_KIND_BYTES) {
      throw ApiException.badRequest("That is no cursor. Pass the one from the page before, as is.");
    }
    return service.asFarAsIndexed(
        options,
        clock.get(),
        basis -> {
          SharedProof proof = basis.proof();
          answerer.requireIndexed(proof);
          List<String> found =
              index.kinds(
                  after, kinds, KINDS_ON_A_PAGE + 1, proof.frontier(), proof.claim().roster());
          List<JsonNode> page =
              found.stream()
                  .limit(KINDS_ON_A_PAGE)
                  .<JsonNode>map(kind -> ApiJson.MAPPER.createObjectNode().put("kind", kind))
                  .toList();
          return service
              .finish(basis, null, new long[0], false)
              .withPage(
                  page, found.size() > KINDS_ON_A_PAGE ? found.get(KINDS_ON_A_PAGE - 1) : null);
        });
  }

  /** A page that holds a log back may lack saved records, however current the copy is. */
  private Reading label(Basis basis, Map<Long, Long> heldBack, long[] authors) throws ApiException {
    if (heldBack.isEmpty()) {
      return service.finish(basis, null, authors, false);
    }
    Map.Entry<Long, Long> first = heldBack.entrySet().iterator().next();
    Need unmet =
        basis.unmet() != null
            ? basis.unmet()
            : new Need(oldestAllowed(basis), first.getKey(), first.getValue(), null);
    Reading reading =
        service.finish(new Basis(basis.proof(), basis.maxAgeMillis(), unmet), null, authors, false);
    List<String> reasons = new ArrayList<>(reading.reasons());
    reasons.add(
        "The cursor is past records of %s that this hub lacks, so their changes are held back. Wait, or ask another hub; if no hub has them, read the whole answer again, without the cursor."
            .formatted(
                Words.some(
                    new Names(basis.proof().claim().roster())
                        .units(List.copyOf(heldBack.keySet())))));
    return reading.withReasons(reasons);
  }

  private static Moment oldestAllowed(Basis basis) {
    Moment built = basis.proof().builtAt();
    return new Moment(
        built.monotonicNanos() - basis.maxAgeMillis() * 1_000_000,
        built.wallMillis() - basis.maxAgeMillis());
  }

  private FeedCursor cursorOf(Start start, SharedProof now) throws ApiException {
    Hash cluster = now.claim().roster().cluster();
    return switch (start) {
      case Start.Now() -> FeedCursor.at(cluster, now.frontier());
      case Start.Beginning() -> FeedCursor.start(cluster);
      case Start.AtProof(Hash proof) ->
          FeedCursor.at(cluster, picker.named(proof, service.state()).frontier());
      case Start.AtCursor(FeedCursor cursor) when cursor.belongsTo(cluster) -> cursor;
      case Start.AtCursor _ ->
          throw ApiException.badRequest(
              "That cursor or proof is from another cluster. Start without it.");
    };
  }
}
