package muster.hub.read;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import muster.client.read.ApiException;
import muster.client.read.Names;
import muster.client.read.ReadOptions;
import muster.io.os.RunningClock;
import muster.proof.cache.BoundedCache;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.protocol.Moment;
import muster.protocol.node.Event;
import muster.protocol.prove.Claim;
import muster.protocol.prove.Isolation;
import muster.protocol.prove.Prover;
import muster.protocol.prove.Reasons;
import muster.protocol.view.Holdings;
import muster.protocol.view.HubView;
import org.jspecify.annotations.Nullable;

/** Chooses the proof that a read's options call for, and keeps those that answers have cited. */
final class ProofPicker {
  /** The hub does not hold the frontier that a caller named. */
  static final class Lacking extends Exception {
    private static final long serialVersionUID = 1;
    final transient Hash root;
    final transient List<Reasons.Range> ranges;

    Lacking(Hash root, List<Reasons.Range> ranges) {
      super(null, null, false, false);
      this.root = root;
      this.ranges = ranges;
    }
  }

  /** The part of a wanted proof that the index had reached. */
  private record Substitute(SharedProof.Name wanted, SharedProof proof) {}

  /** A past proof carries the hub's newest roster, which a checker may have pinned. */
  private record Past(Hash stateRoot, Entry carriedRoster) {
    Past(Frontier frontier, Published state) {
      this(frontier.root(), state.view().roster().entry());
    }
  }

  /** How long a tight maximum age waits for a build that can start at once. */
  private static final Duration BUILD_WAIT = Duration.ofSeconds(5);

  /**
   * How often a hub that cannot prove looks for the records that a reader has named, at first and
   * at last.
   */
  private static final long LOOK_MILLIS = 50;

  private static final long MAX_LOOK_MILLIS = 1_000;

  /** {@link BuildPace} sees to it that each shared proof stays in these for five seconds. */
  static final long CITED_BYTES = 64 << 20;

  private static final Duration SPREAD_LOOK = Duration.ofMillis(5);
  private static final int MAX_SPREAD_LOOKS = 60;

  private final ProofService desk;
  private final CommonProof common;
  private final Supplier<Moment> clock;
  private final Consumer<Event> node;

  private final KeptProofs<SharedProof.Name> cited = new KeptProofs<>(CITED_BYTES);

  /** Those that were built for one reader, which no pace holds back. */
  private final KeptProofs<SharedProof.Name> unshared = new KeptProofs<>(24 << 20);

  /** Apart from the others, so that a stream of new proofs does not push out a slow pager's. */
  private final KeptProofs<SharedProof.Name> paged = new KeptProofs<>(16 << 20);

  private final KeptProofs<Past> pastByRoot = new KeptProofs<>(8 << 20);

  /** By state root, proofs that were cited. Most frontiers that callers name are from these. */
  private final BoundedCache<Hash, SharedProof.Name> namesByRoot = new BoundedCache<>(256);

  /** One past proof is built at a time. It also guards {@link #lastIndexed}. */
  private final Semaphore pastBuilds = new Semaphore(1, true);

  private @Nullable Substitute lastIndexed;

  ProofPicker(ProofService desk, CommonProof common, Supplier<Moment> clock, Consumer<Event> node) {
    this.desk = desk;
    this.common = common;
    this.clock = clock;
    this.node = node;
  }

  /** A fresh read must be current as of {@code asked}. */
  Basis pick(ReadOptions options, Moment asked, @Nullable Cursor cursor, Published state)
      throws ApiException, InterruptedException, Lacking {
    long maxAgeMillis = maxAgeMillis(options, state.view());
    refuseConflicts(options, cursor != null || options.proof() != null);
    // With its frontier, an answer that another hub began can go on here.
    if (cursor != null && (options.at() == null || kept(cursor.proof(), state) != null)) {
      return new Basis(orGone(kept(cursor.proof(), state)), maxAgeMillis, null);
    }
    if (options.proof() != null) {
      return new Basis(named(options.proof(), state), maxAgeMillis, null);
    }
    if (options.at() != null) {
      return new Basis(past(options.at(), state), maxAgeMillis, null);
    }
    boolean lean = options.confirmable() && state.view().roster().quorum().liars() > 0;
    Need need = need(options, asked, state.view());
    Basis current =
        options.fresh() != null
            ? fresh(lean ? need.lean(asked) : need, options.fresh(), maxAgeMillis, state)
            : recent(state.view(), clock.get(), maxAgeMillis);
    common.adopt(current.proof());
    return lean && options.fresh() == null ? leanIfAhead(current, state.view()) : current;
  }

  /** It keeps to the shared proof unless that has a backlog in it, so that reads seldom go back. */
  private Basis leanIfAhead(Basis shared, HubView view) throws InterruptedException {
    Claim claim = shared.proof().claim();
    Moment asOf = claim.asOf();
    if (asOf == null
        || !claim.completeAt(clock.get(), shared.maxAgeMillis(), view)
        || spreadsSoon(shared.proof().frontier())) {
      return shared;
    }
    SharedProof lean = desk.await(new Need(asOf, 0, 0, null).lean(clock.get()), BUILD_WAIT);
    if (lean == null) {
      return shared;
    }
    common.adopt(lean);
    return new Basis(lean, shared.maxAgeMillis(), null);
  }

  private boolean spreadsSoon(Frontier frontier) throws InterruptedException {
    for (int looks = 1; ; looks++) {
      HubView view = Objects.requireNonNull(desk.published()).view();
      boolean spread = Prover.hasSpread(view, frontier, clock.get());
      if (spread || looks == MAX_SPREAD_LOOKS) {
        return spread;
      }
      try (var _ = ReadLimiter.lend()) {
        Thread.sleep(SPREAD_LOOK);
      }
    }
  }

  Basis recent(HubView view, Moment asked, long maxAgeMillis) throws InterruptedException {
    SharedProof proof = common.get();
    if (maxAgeMillis < view.roster().maxAgeMillis()
        && !proof.claim().completeAt(asked, maxAgeMillis, view)) {
      // The shared proof may be too old where the hub's newest evidence is not.
      Moment since =
          new Moment(
              asked.monotonicNanos() - maxAgeMillis * 1_000_000, asked.wallMillis() - maxAgeMillis);
      if (proof.claim().asOf() != null && Prover.currentSince(view, since)) {
        SharedProof newer = desk.await(new Need(since, 0, 0, null), BUILD_WAIT);
        return new Basis(newer == null ? proof : newer, maxAgeMillis, null);
      }
    }
    return new Basis(proof, maxAgeMillis, null);
  }

  /**
   * Stands in for a basis that the index has not reached. It is never complete, and has nothing
   * that the basis lacks, since the next read may be answered at that.
   */
  Basis indexed(Basis wanted, BiFunction<Holdings, Frontier, Frontier> reflected, Published state)
      throws InterruptedException {
    pastBuilds.acquire();
    try {
      Moment now = clock.get();
      SharedProof proof =
          lastIndexed != null && lastIndexed.wanted().equals(wanted.proof().name())
              ? unlessWithdrawn(lastIndexed.proof(), state)
              : null;
      if (proof == null
          || now.millisSince(proof.builtAt())
              >= Math.max(BuildPace.MAX_MILLIS, desk.intervalMillis())) {
        Frontier reached = reflected.apply(state.view().holdings(), wanted.proof().frontier());
        Claim bare = Prover.proveAt(state.view(), reached, now);
        Reasons reasons = wanted.proof().claim().reasons();
        Claim claim = new Claim(bare.proof(), bare.roster(), null, reasons, bare.version());
        proof = new SharedProof(claim, state.era(), now, SharedProof.Choice.INDEXED);
        lastIndexed = new Substitute(wanted.proof().name(), proof);
      }
      return new Basis(proof, wanted.maxAgeMillis(), wanted.unmet());
    } finally {
      pastBuilds.release();
    }
  }

  /** Keeps a proof for as long as there is room. {@code morePages} says that a cursor names it. */
  void keep(SharedProof proof, boolean morePages) {
    boolean shared = proof.choice() == SharedProof.Choice.NEWEST;
    (morePages ? paged : shared ? cited : unshared).put(proof.name(), proof);
    namesByRoot.put(proof.frontier().root(), proof.name());
  }

  /**
   * Of two proofs with one hash it takes the current one, so provisional never turns historical.
   */
  SharedProof named(Hash hash, Published state) throws ApiException {
    SharedProof current = kept(new SharedProof.Name(hash, false), state);
    return orGone(current != null ? current : kept(new SharedProof.Name(hash, true), state));
  }

  private @Nullable SharedProof kept(SharedProof.Name name, Published state) {
    return Stream.of(cited, unshared, paged)
        .map(some -> unlessWithdrawn(some.get(name), state))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private static SharedProof orGone(@Nullable SharedProof proof) throws ApiException {
    if (proof == null) {
      throw new ApiException(
          410, "This hub does not have that proof any more. Read again from the first page.");
    }
    return proof;
  }

  private Basis fresh(Need need, Duration wait, long maxAgeMillis, Published state)
      throws InterruptedException {
    ReadRoom.Proved earlier = ReadRoom.proved();
    SharedProof had = earlier == null ? null : kept(earlier.proof(), state);
    Need unmet = earlier == null ? null : earlier.unmet();
    if (had != null
        && (unmet != null || had.claim().completeAt(clock.get(), maxAgeMillis, state.view()))) {
      return new Basis(had, maxAgeMillis, unmet);
    }
    ReadRoom.releaseSpare();
    if (need.challenge() != null) {
      node.accept(new Event.Challenge(need.challenge()));
    }
    node.accept(new Event.FreshRead(need.unit(), need.size()));
    SharedProof proof = unlessBlocked(need, wait);
    Basis basis =
        proof != null
            ? new Basis(proof, maxAgeMillis, null)
            : new Basis(desk.ofAllHeld(), maxAgeMillis, need);
    keep(basis.proof(), false);
    ReadRoom.noteProved(basis);
    return basis;
  }

  /**
   * Waits for a proof, but not at a hub that has been unable to make one for longer than a stutter
   * and for longer than this reader would wait. It still waits there for the reader's own records.
   */
  private @Nullable SharedProof unlessBlocked(Need need, Duration wait)
      throws InterruptedException {
    long patienceMillis = Math.max(Isolation.LASTING_MILLIS, wait.toMillis());
    long startNanos = RunningClock.PROCESS.nanos();
    for (Duration waited = Duration.ZERO; ; ) {
      Published state = Objects.requireNonNull(desk.published());
      long hopeMillis = patienceMillis - state.blockedMillis(clock.get());
      if (hopeMillis <= 0 && need.heldIn(state.view().holdings())) {
        return null;
      }
      long lookMillis = Math.clamp(waited.toMillis() / 4, LOOK_MILLIS, MAX_LOOK_MILLIS);
      Duration turn = Duration.ofMillis(Math.max(hopeMillis, lookMillis));
      SharedProof proof = desk.await(need, Collections.min(List.of(wait.minus(waited), turn)));
      waited = RunningClock.PROCESS.since(startNanos);
      if (proof != null || waited.compareTo(wait) >= 0) {
        return proof;
      }
    }
  }

  private SharedProof past(Frontier frontier, Published state)
      throws ApiException, InterruptedException, Lacking {
    Past wanted = new Past(frontier, state);
    SharedProof known = unlessWithdrawn(pastByRoot.get(wanted), state);
    if (known != null) {
      return known;
    }
    SharedProof.Name name = namesByRoot.get(frontier.root());
    SharedProof earlier = name == null ? null : kept(name, state);
    if (earlier != null && earlier.claim().roster().entry().equals(wanted.carriedRoster())) {
      Moment now = clock.get();
      return keepPast(Prover.recall(state.view(), earlier.claim(), now), state, now);
    }
    pastBuilds.acquire();
    try {
      known = unlessWithdrawn(pastByRoot.get(wanted), state);
      return known != null ? known : buildPast(frontier, state);
    } finally {
      pastBuilds.release();
    }
  }

  private SharedProof buildPast(Frontier frontier, Published state) throws ApiException, Lacking {
    try {
      List<Reasons.Range> missing = Prover.missing(state.view(), frontier);
      if (!missing.isEmpty()) {
        throw new Lacking(frontier.root(), missing);
      }
      Moment now = clock.get();
      return keepPast(Prover.proveAt(state.view(), frontier, now), state, now);
    } catch (IllegalArgumentException e) {
      throw ApiException.badRequest(
          "That is no frontier of this cluster: " + e.getMessage() + ". Take it from a proof.");
    }
  }

  private SharedProof keepPast(Claim claim, Published state, Moment now) {
    var proof = new SharedProof(claim, state.era(), now, SharedProof.Choice.NAMED);
    pastByRoot.put(new Past(proof.frontier(), state), proof);
    return proof;
  }

  private static @Nullable SharedProof unlessWithdrawn(
      @Nullable SharedProof proof, Published state) {
    return proof != null && proof.era() == state.era() ? proof : null;
  }

  private static Need need(ReadOptions options, Moment asked, HubView view) throws ApiException {
    ReadOptions.Covers covers = options.covers();
    return covers == null
        ? new Need(asked, 0, 0, options.challenge())
        : new Need(
            asked,
            new Names(view.roster()).idOf(covers.unit()),
            covers.size(),
            options.challenge());
  }

  private static long maxAgeMillis(ReadOptions options, HubView view) throws ApiException {
    long allowed = view.roster().maxAgeMillis();
    if (options.maxAge() != null && options.maxAge().toMillis() > allowed) {
      throw ApiException.badRequest(
          "The maximum age can only be tighter than the roster's, which is " + allowed + " ms.");
    }
    return options.maxAge() == null ? allowed : options.maxAge().toMillis();
  }

  private static void refuseConflicts(ReadOptions options, boolean namesProof) throws ApiException {
    if (options.fresh() == null && (options.covers() != null || options.challenge() != null)) {
      throw ApiException.badRequest("covers and nonce need fresh_ms, which says how long to wait.");
    }
    if (options.fresh() != null && namesProof) {
      throw ApiException.badRequest(
          "Leave out fresh_ms: a cursor, like proof, names a proof that the hub made earlier.");
    }
  }
}
