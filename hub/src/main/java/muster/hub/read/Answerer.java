package muster.hub.read;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import muster.api.print.ResultJson;
import muster.client.read.ApiException;
import muster.client.read.KeyDoubt;
import muster.client.read.Question;
import muster.hub.index.Caller;
import muster.hub.index.IndexBehindException;
import muster.hub.index.QueryIndex;
import muster.io.os.RunningClock;
import muster.proof.cache.BoundedCache;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.StateTrees;
import muster.proof.log.UnitId;
import muster.proof.merge.Answer;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Result;
import muster.proof.merge.RowCounter;
import muster.protocol.replica.DamagedException;
import org.jspecify.annotations.Nullable;

/**
 * Asks the index. An answer depends on the query and the frontier alone, so readers who share a
 * proof also share the large answers, which are those of the hot keys.
 */
final class Answerer {
  /** A smaller answer is kept only if its query comes again and again. */
  private static final int MIN_KEPT_BYTES = 1 << 10;

  private static final int RECENT_QUERIES = 1 << 10;

  /** Of answers being turned into JSON at once, which can take thirty times their size. */
  private static final int MAX_RENDERING_BYTES = 4 << 20;

  /** Of an answer that is to be rendered: as rows, as the signed bytes, and as JSON. */
  private static final long RENDERED_COPIES = 3;

  private static final Duration INDEX_WAIT = Duration.ofSeconds(5);

  /** The index has no record of the roster's own log, so this costs only the wait for it. */
  private static final Query NOTHING = new Query.Unit(UnitId.ROSTER, 0, Page.FIRST);

  private final BoundedCache<Hash, Answered> kept =
      new BoundedCache<>(12 << 20, page -> MIN_KEPT_BYTES + page.heldBytes());

  /** Their hashes, each in the place that it picks. A race only has an answer made again. */
  private final int[] recentQueries = new int[RECENT_QUERIES];

  private final Semaphore rendering = new Semaphore(MAX_RENDERING_BYTES, true);
  private final StateTrees trees = new StateTrees();
  private final QueryIndex index;

  Answerer(QueryIndex index) {
    this.index = index;
  }

  /** Throws {@link IndexBehindException} if the index does not reach the frontier in time. */
  Answered answer(Query query, boolean rendered, ReadPoint proof) throws ApiException {
    return answer(query, rendered, proof, () -> false);
  }

  /** The page that a reader was given at this proof, whatever its label was. */
  Answered answerAgain(Query query, ReadPoint proof) throws ApiException {
    return answer(query, true, proof, () -> true);
  }

  private Answered answer(
      Query query, boolean rendered, ReadPoint proof, BooleanSupplier provisional)
      throws ApiException {
    byte[] asked = query.encode();
    Hash name = Hash.of(new Encoder().hash(proof.frontier().root()).bool(rendered).raw(asked));
    Answered known = kept.get(name);
    if (known != null) {
      return known;
    }
    try {
      Query abridging = query.with(query.page().abridging());
      Answer answer = ask(abridging, proof);
      byte[] canonical = answer.encode();
      ReadRoom.hold((rendered ? RENDERED_COPIES : 1L) * canonical.length);
      String unknown =
          query instanceof Query.Select select && select.page().after() == null
              ? UnknownNames.objection(select, answer, index, proof)
              : null;
      if (unknown != null && !provisional.getAsBoolean()) {
        throw ApiException.badRequest(unknown);
      }
      // With nothing left out, this is also the answer to the query as it was asked.
      boolean abridged = answer.results().stream().anyMatch(Result::abridged);
      Answered made =
          render(abridged ? abridging : query, answer, canonical, proof, rendered, unknown);
      if (unknown == null && (made.heldBytes() >= MIN_KEPT_BYTES || wasAskedLately(asked))) {
        kept.put(name, made);
      }
      return made;
    } catch (DamagedException e) {
      throw damaged();
    } catch (RowCounter.TooManyGroupsException e) {
      throw ApiException.badRequest("No answer: " + e.getMessage() + ".");
    }
  }

  Answered answer(Question question, @Nullable Cursor cursor, ReadPoint point) throws ApiException {
    return answer(question, cursor, point, () -> false);
  }

  /**
   * A provisional copy may only be behind, so a kind or field that it lacks gets just a warning.
   */
  Answered answer(
      Question question, @Nullable Cursor cursor, ReadPoint point, BooleanSupplier provisional)
      throws ApiException {
    Answered page =
        answer(Queries.of(question, cursor, point), question.rendered(), point, provisional);
    if (question.subject() instanceof Question.OneCandidate one) {
      return page.only(one.id());
    }
    return question.checked() ? checked(page, point) : page;
  }

  private Answered checked(Answered page, ReadPoint point) throws ApiException {
    Query query = Query.decode(page.query());
    if (!(query instanceof Query.Values
        || (query instanceof Query.Select some && !some.history()))) {
      return page;
    }
    try {
      return page.withDoubts(new KeyChecks(index, point, query).allDoubts(page));
    } catch (DamagedException e) {
      throw damaged();
    }
  }

  private boolean wasAskedLately(byte[] query) {
    int hash = Arrays.hashCode(query);
    int place = Math.floorMod((hash * 0x9e3779b1) >> 16, RECENT_QUERIES);
    boolean again = recentQueries[place] == hash;
    recentQueries[place] = hash;
    return again;
  }

  static ApiException damaged() {
    return new ApiException(
        503, "This hub found damage on its disk, and is repairing it. Ask another hub.");
  }

  /** Throws {@link IndexBehindException} if the index does not reach the frontier in time. */
  void requireIndexed(ReadPoint proof) {
    ask(NOTHING, proof);
  }

  private Answered render(
      Query query,
      Answer answer,
      byte[] canonical,
      ReadPoint proof,
      boolean rendered,
      @Nullable String unknown) {
    List<KeyDoubt> doubts =
        switch (query) {
          case Query.Values values when rendered ->
              new PageDoubts(index, proof, query.version()).ofValues(values, answer);
          case Query.Select select when rendered ->
              new PageDoubts(index, proof, query.version()).ofSelected(select, answer);
          default -> List.of();
        };
    ResultJson json =
        rendered
            ? new ResultJson(proof.roster(), true)
                .marking(index.supersedesDenied(answer, proof.frontier(), proof.roster()))
            : null;
    String warning =
        rendered && unknown == null ? UnknownNames.warning(query, answer, index, proof) : unknown;
    int bytes = Math.min(canonical.length, MAX_RENDERING_BYTES);
    rendering.acquireUninterruptibly(bytes);
    try {
      return Answered.of(query, answer, canonical, doubts, warning, proof, json, trees);
    } finally {
      rendering.release(bytes);
    }
  }

  /** Returns once a query at this proof need not wait for the index, or after the longest wait. */
  void awaitIndexed(ReadPoint proof) {
    var _ =
        isIndexed(
            proof,
            index.roughBacklogRecords() > QueryIndex.MAX_AWAITED_RECORDS
                ? Duration.ZERO
                : INDEX_WAIT);
  }

  /**
   * Returns whether the index lacked some of the proof, and came to have it all within the wait.
   */
  boolean becomesIndexed(ReadPoint proof, Duration wait) throws InterruptedException {
    if (isIndexed(proof, Duration.ZERO)) {
      return false;
    }
    try (var _ = ReadLimiter.lend()) {
      return Caller.await(() -> isIndexed(proof, wait));
    }
  }

  private boolean isIndexed(ReadPoint proof, Duration wait) {
    return RunningClock.PROCESS.await(
        wait, left -> index.reaches(proof.frontier(), proof.roster(), left));
  }

  private Answer ask(Query query, ReadPoint proof) {
    try {
      return ask(query, proof, Duration.ZERO);
    } catch (IndexBehindException _) {
      try (var _ = ReadLimiter.lend()) {
        awaitIndexed(proof);
      }
      return ask(query, proof, Duration.ZERO);
    }
  }

  private Answer ask(Query query, ReadPoint proof, Duration wait) {
    return index.answer(query, proof.frontier(), proof.roster(), wait);
  }
}
