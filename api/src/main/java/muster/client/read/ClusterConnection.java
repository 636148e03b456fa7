package muster.client.read;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import muster.io.transfer.SignedRoster;
import muster.proof.cache.BoundedCache;
import muster.proof.codec.MalformedException;
import muster.proof.file.Proof;
import muster.proof.log.Frontier;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * Reads at one hub of a cluster for as long as it serves, and then at another, so that reads do not
 * go back. journal/moving-readers.md has the reasons. Thread-safe.
 */
final class ClusterConnection implements ReadConnection {
  static final Duration QUIET = Duration.ofSeconds(1);

  /** Reads at a new hub are fresh until one is complete, so that they have all that was saved. */
  private static final Duration FIRST_WAIT = Duration.ofSeconds(3);

  /** Less than a probe may take. */
  private static final Duration PROBE_WAIT = Duration.ofMillis(750);

  /** After no hub had a complete answer, provisional ones are taken as they are for this long. */
  private static final Duration SEARCH_GAP = Duration.ofSeconds(10);

  private static final int REMEMBERED = 4_096;

  /** Where the page before was read, and at which frontier if that is known. */
  private record Paging(HubConnection hub, @Nullable Frontier frontier) {
    long weight() {
      return 1L + (frontier == null ? 0 : frontier.entries().size() / 128);
    }
  }

  private final KnownHubs hubs;
  private final Duration timeout;
  private final boolean fetchesProofs;
  private final BoundedCache<String, HubConnection> makers = new BoundedCache<>(REMEMBERED);
  private final BoundedCache<String, Paging> pagings =
      new BoundedCache<>(REMEMBERED, Paging::weight);
  private final BoundedCache<String, Frontier> lastFrontier = new BoundedCache<>(1);
  private final CaughtUpHubs<HubConnection> caughtUp = new CaughtUpHubs<>();
  private volatile ReadSoFar shown = ReadSoFar.NONE;
  private volatile @Nullable HubConnection lastRead;
  private volatile @Nullable HubConnection holderOfShown;

  /** By unit, the end of the records that some answer has lacked, and when that last grew. */
  private final Map<String, Long> awaited = new HashMap<>();

  private long awaitedSinceNanos;
  private volatile long nextSearchNanos = System.nanoTime();
  private volatile Duration failedWait = Duration.ZERO;

  /**
   * Unless it {@code fetchesProofs}, it knows what a read had only if the caller wanted its proof.
   */
  ClusterConnection(KnownHubs hubs, Duration timeout, boolean fetchesProofs) {
    this.hubs = hubs;
    this.timeout = timeout;
    this.fetchesProofs = fetchesProofs;
  }

  @Override
  public InputStream open(
      String path, Map<String, @Nullable Object> parameters, byte @Nullable [] body, Duration wait)
      throws IOException {
    return anyAnswer(null, hub -> hub.open(path, parameters, body, wait)).answer();
  }

  @Override
  public InputStream openAlike(Call<InputStream> call) throws IOException {
    return new ResumedReply(() -> anyAnswer(null, call).answer());
  }

  @Override
  public <T> T atAny(Call<T> call) throws IOException {
    return anyAnswer(null, call).answer();
  }

  @Override
  public <T> T atBest(Predicate<T> good, Call<T> call) throws IOException {
    return race(null, until(good), call).answer();
  }

  @Override
  public <T> T atMakerOf(String proofHash, Call<T> call) throws IOException {
    return onlyAt(makerOf(proofHash), call).answer();
  }

  @Override
  public Reading read(ReadOptions options, @Nullable String cursor, Read<Reading> read)
      throws IOException {
    if (options.proof() != null) {
      return remember(onlyAt(makerOf(options.proof().hex()), hub -> read.at(hub, options)), null);
    }
    if (cursor != null) {
      return nextPage(
          pagings.get(cursor, () -> new Paging(present(), options.at())), options, read);
    }
    if (options.at() != null) {
      return remember(
          race(null, until((Reading page) -> !page.provisional()), hub -> read.at(hub, options)),
          options.at());
    }
    try {
      return options.confirmable() ? confirmablePage(options, read) : firstPage(options, read);
    } catch (MalformedException e) {
      throw new IOException("The hub's proof will not do: " + e.getMessage() + ".", e);
    }
  }

  @Override
  public Changes changes(ReadOptions options, Read<Changes> read) throws IOException {
    return noteShown(current(null, QUIET, options, read, Changes::reading).answer());
  }

  /** Holds later answers to the records that this page has passed. */
  synchronized Changes noteShown(Changes page) {
    if (fetchesProofs && page.reading().cursor() != null) {
      shown = shown.with(page.cursor());
    }
    return page;
  }

  @Override
  public ChangeStream follow(ChangeFilter filter, @Nullable FeedCursor since, ReadOptions options)
      throws IOException {
    return new MovingChangeStream(this, filter, since, options);
  }

  /** A read at the current frontier of the first hub that can call it complete. */
  <T> HubRace.Won<T> current(
      @Nullable HubConnection first,
      Duration quiet,
      ReadOptions options,
      Read<T> read,
      Function<T, Reading> label)
      throws IOException {
    long startNanos = System.nanoTime();
    boolean searches =
        options.fresh() == null
            ? startNanos - nextSearchNanos >= 0
            : !isRestOfFailedSearch(options.fresh(), startNanos);
    Duration wait = Objects.requireNonNullElse(options.fresh(), FIRST_WAIT);
    long begun = caughtUp.now();
    Set<HubConnection> askedFresh = ConcurrentHashMap.newKeySet();
    var rules =
        new HubRace.Rules<T>(
            answer -> !searches || label.apply(answer).complete(),
            hub -> (searches && askedFresh.contains(hub)) ? proves(hub, options) : serves(hub),
            quiet,
            timeout.plus(wait));
    HubRace.Won<T> won =
        race(
            first,
            rules,
            hub -> {
              if (options.fresh() == null
                  && (first == null ? caughtUp.has(hub) : hub.equals(first))) {
                return read.at(hub, options);
              }
              askedFresh.add(hub);
              boolean justFailed = !searches && options.fresh() == null && hub.equals(lastRead);
              return read.at(
                  hub, options.withFresh(justFailed ? PROBE_WAIT : left(wait, startNanos)));
            });
    // The next page of an open stream may have been sent before this call.
    if (askedFresh.contains(won.hub())
        && !won.hub().equals(first)
        && label.apply(won.answer()).complete()) {
      caughtUp.completedFreshRead(won.hub(), begun);
    }
    if (!won.hub().equals(lastRead) && !won.hub().equals(first)) {
      lastRead = won.hub();
    }
    if (searches && !label.apply(won.answer()).complete()) {
      nextSearchNanos = System.nanoTime() + SEARCH_GAP.toNanos();
      failedWait = Objects.requireNonNullElse(options.fresh(), Duration.ZERO);
    }
    return won;
  }

  /** As when a decision that got no short proof asks at once for a full one, in the time left. */
  private boolean isRestOfFailedSearch(Duration wait, long nowNanos) {
    return nowNanos - nextSearchNanos < QUIET.minus(SEARCH_GAP).toNanos()
        && wait.compareTo(failedWait) < 0;
  }

  /** A hub that is asked late still gets the time that a proof takes. */
  private static Duration left(Duration wait, long startNanos) {
    Duration rest = wait.minusMillis((System.nanoTime() - startNanos) / 1_000_000);
    return Collections.max(List.of(rest, Collections.min(List.of(wait, FIRST_WAIT))));
  }

  /**
   * Its frontier leaves out unsaved records, so only a plain read shows whether the hub has them.
   */
  private Reading confirmablePage(ReadOptions options, Read<Reading> read) throws IOException {
    Reading page = firstPage(options, read);
    Evidence evidence = page.evidence();
    if (!fetchesProofs
        || shown.equals(ReadSoFar.NONE)
        || evidence == null
        || !page.complete()
        || makerOf(evidence.proofHash()).equals(holderOfShown)) {
      return page;
    }
    Reading plain = firstPage(options.withConfirmable(false), read);
    return page.relabelled(plain.status(), plain.reasons(), plain.gaps().unoffered());
  }

  private Reading firstPage(ReadOptions options, Read<Reading> read) throws IOException {
    ReadSoFar before = shown;
    HubRace.Won<Reading> won =
        current(
            null,
            QUIET,
            fetchesProofs && !options.confirmable() ? options.withProof() : options,
            (hub, asked) -> withProofIfPaged(hub, read.at(hub, asked)),
            reading -> reading);
    Evidence evidence = won.answer().evidence();
    if (evidence == null || evidence.proof() == null) {
      return remember(won, null);
    }
    byte[] proof = evidence.proof();
    Frontier frontier =
        lastFrontier.get(evidence.proofHash(), () -> Proof.fromBytes(proof).frontier());
    synchronized (this) {
      shown = shown.with(frontier);
    }
    Reading reading = remember(won, frontier);
    List<Reading.Range> lacking =
        options.confirmable()
            ? List.of()
            : before.beyond(
                frontier,
                () ->
                    Roster.governing(
                        Proof.fromBytes(proof).parse().rosterBranches().stream()
                            .map(Roster::of)
                            .toList(),
                        frontier));
    if (!options.confirmable()) {
      holderOfShown = lacking.isEmpty() ? won.hub() : null;
    }
    if (!lacking.isEmpty()) {
      reading = ReadSoFar.label(reading, lacking, waitedFor(lacking));
    }
    return options.includeProof() || evidence.query() == null ? reading : reading.withProof(null);
  }

  private synchronized Duration waitedFor(List<Reading.Range> lacking) {
    for (Reading.Range range : lacking) {
      if (range.to() > awaited.getOrDefault(range.unit(), 0L)) {
        awaited.put(range.unit(), range.to());
        awaitedSinceNanos = System.nanoTime();
      }
    }
    return Duration.ofNanos(System.nanoTime() - awaitedSinceNanos);
  }

  /** Another hub can give the later pages only to a reader that knows the frontier. */
  private static Reading withProofIfPaged(HubConnection hub, Reading page) throws IOException {
    Evidence evidence = page.evidence();
    return page.cursor() == null || evidence == null || evidence.proof() != null
        ? page
        : page.withProof(ReadRequests.proofAt(hub, evidence.proofHash()));
  }

  private Reading nextPage(Paging last, ReadOptions options, Read<Reading> read)
      throws IOException {
    Frontier frontier = last.frontier();
    if (frontier == null) {
      return remember(onlyAt(last.hub(), hub -> read.at(hub, options)), null);
    }
    return remember(
        anyAnswer(
            last.hub(),
            hub ->
                hub.equals(last.hub())
                    ? pageAtSameHub(frontier, hub, options, read)
                    : pageAt(frontier, hub, read)),
        frontier);
  }

  /** A hub that has restarted has lost the cursor's proof, but still holds its frontier. */
  private Reading pageAtSameHub(
      Frontier frontier, HubConnection hub, ReadOptions options, Read<Reading> read)
      throws IOException {
    try {
      return read.at(hub, options);
    } catch (ApiException e) {
      e.rethrowUnless(HttpURLConnection.HTTP_GONE);
      return pageAt(frontier, hub, read);
    }
  }

  /**
   * A hub whose index is behind answers at an older frontier, so it is asked until it has caught
   * up.
   */
  private Reading pageAt(Frontier frontier, HubConnection hub, Read<Reading> read)
      throws IOException {
    long startNanos = System.nanoTime();
    do {
      Reading page = held(read.at(hub, ReadOptions.RECENT.at(frontier)));
      if (page.root().equals(frontier.root().hex())) {
        return page;
      }
      LockSupport.parkNanos(QUIET.toNanos());
    } while (!Thread.currentThread().isInterrupted()
        && System.nanoTime() - startNanos < timeout.toNanos());
    throw new ApiException(
        HttpURLConnection.HTTP_UNAVAILABLE,
        "The hub that gave the first pages is gone, and another has yet to index their records. Read again from the first page.");
  }

  /** Or else an empty page with no cursor would pass for the end of the answer. */
  private static Reading held(Reading page) throws ApiException {
    if (page.evidence() == null) {
      throw new ApiException(
          HttpURLConnection.HTTP_UNAVAILABLE,
          "The hub that gave the first pages is gone, and no other holds all their records. Read again from the first page.");
    }
    return page;
  }

  private Reading remember(HubRace.Won<Reading> won, @Nullable Frontier frontier) {
    Reading reading = won.answer();
    if (reading.evidence() != null) {
      makers.put(reading.evidence().proofHash(), won.hub());
    }
    if (reading.cursor() != null) {
      pagings.put(reading.cursor(), new Paging(won.hub(), frontier));
    }
    return reading;
  }

  private HubConnection makerOf(String proofHash) {
    return makers.get(proofHash, this::present);
  }

  private HubConnection present() {
    return hubs.inOrder(null).getFirst();
  }

  /** Gives up on that hub once another is found to serve, as if it had dropped the proof. */
  private <T> HubRace.Won<T> onlyAt(HubConnection only, Call<T> call) throws IOException {
    Call<Optional<T>> orProbe =
        hub -> {
          if (hub.equals(only)) {
            return Optional.of(call.at(hub));
          }
          serves(hub);
          return Optional.empty();
        };
    return new HubRace.Won<>(
        only,
        anyAnswer(only, orProbe)
            .answer()
            .orElseThrow(() ->
                new ApiException(
                    HttpURLConnection.HTTP_GONE,
                    "The hub that made the proof has stopped answering. Read again from the first page.")));
  }

  private <T> HubRace.Won<T> anyAnswer(@Nullable HubConnection first, Call<T> call)
      throws IOException {
    return race(first, until(_ -> true), call);
  }

  private <T> HubRace.Rules<T> until(Predicate<T> good) {
    return new HubRace.Rules<>(good, ClusterConnection::serves, QUIET, timeout);
  }

  private <T> HubRace.Won<T> race(
      @Nullable HubConnection first, HubRace.Rules<T> rules, Call<T> call) throws IOException {
    HubRace<T> race = new HubRace<>(hubs.inOrder(first), rules, hub -> learningHubs(hub, call));
    HubRace.Won<T> won = race.run();
    caughtUp.replied(won.hub());
    if (race.asked().size() > 1) {
      hubs.prefer(won.hub(), race.asked());
    }
    return won;
  }

  private <T> T learningHubs(HubConnection hub, Call<T> call) throws IOException {
    T answer = call.at(hub);
    if (hubs.shouldSeek(hub.hubsDigest())) {
      try {
        hubs.learn(hub.readRoster(SignedRoster::readFrom));
      } catch (IOException | MalformedException _) {
        hubs.seekAgain();
      }
    }
    return answer;
  }

  private static boolean serves(HubConnection hub) throws IOException {
    HubReplies.whole(hub.open("/health", Map.of(), null, Duration.ZERO));
    return true;
  }

  /** The list of kinds is the least that a hub answers with a label and without its proof. */
  private static boolean proves(HubConnection hub, ReadOptions wanted) throws IOException {
    var fresh = new ReadOptions(null, PROBE_WAIT, wanted.covers(), null, null, null, false, false);
    return ReadRequests.kindsAt(hub, null, fresh).complete();
  }
}
