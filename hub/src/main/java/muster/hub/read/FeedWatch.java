package muster.hub.read;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import muster.client.read.ApiException;
import muster.client.read.FeedCursor;
import muster.hub.index.ChangeScan;
import muster.hub.index.Outlines;
import muster.proof.roster.Roster;
import muster.protocol.replica.DamagedException;
import org.jspecify.annotations.Nullable;

/**
 * Looks at new records once for all the streams that are up to date, and wakes those that they
 * concern. It decides only when a stream reads its next page, and never what that holds.
 */
final class FeedWatch implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(FeedWatch.class.getName());
  private static final Duration LOOK_EVERY = Duration.ofMillis(100);

  /** A stream that was served within so many looks waits for a round number, with all its like. */
  private static final int LOOKS_BETWEEN_PAGES = 5;

  /** Every stream is woken this often, those of one token together. */
  private static final Duration WAKE_EVERY = Duration.ofSeconds(8);

  private static final int KEPT_LOOKS = 20;
  private static final ChangeScan.Hindsight NO_HINDSIGHT =
      new ChangeScan.Hindsight(ids -> !ids.isEmpty(), _ -> false, (_, _) -> false);

  /** The news up to a proof, since that of the look before. */
  private record Look(SharedProof proof, News news) {}

  private static final class Waiter {
    final Subscription subscription;
    final Predicate<SharedProof> changesLabel;
    final SharedProof reached;
    final CompletableFuture<SharedProof> woken = new CompletableFuture<>();
    final long period;
    long servedAtLook = Long.MIN_VALUE / 2;
    boolean concerned = true;

    Waiter(Subscription subscription, SharedProof reached, Predicate<SharedProof> changesLabel) {
      this.subscription = subscription;
      this.reached = reached;
      this.changesLabel = changesLabel;
      this.period = period(subscription, System.nanoTime());
    }
  }

  private final ReadService service;
  private final Outlines outlines;
  private final Set<Waiter> waiters = new HashSet<>();
  private final Deque<Look> looks = new ArrayDeque<>();
  private @Nullable Thread watcher;
  private @Nullable FeedCursor cursor;
  private long lookCount;
  private long awaitedAtLook;
  private boolean closed;

  FeedWatch(ReadService service, Outlines outlines) {
    this.service = service;
    this.outlines = outlines;
  }

  /**
   * Waits until a stream that has had all up to one proof should read a page, and gives the proof
   * for it, which is indexed if the index keeps up. Empty if the watch is held up.
   *
   * @param listed whether the stream's last page listed records
   */
  Optional<SharedProof> await(
      Subscription subscription,
      SharedProof reached,
      boolean listed,
      Predicate<SharedProof> changesLabel)
      throws InterruptedException {
    Waiter waiter = new Waiter(subscription, reached, changesLabel);
    enter(waiter, listed);
    try {
      return Caller.await(() -> {
        try {
          return Optional.of(waiter.woken.get(WAKE_EVERY.toSeconds() + 2, TimeUnit.SECONDS));
        } catch (TimeoutException | ExecutionException _) {
          return Optional.empty();
        }
      });
    } finally {
      synchronized (this) {
        waiters.remove(waiter);
      }
    }
  }

  private synchronized void enter(Waiter waiter, boolean listed) {
    boolean missedNews = false;
    for (Look look : looks.reversed()) {
      if (!look.proof.isNewerThan(waiter.reached)) {
        waiter.concerned = missedNews;
        break;
      }
      missedNews |= look.news.concerns(waiter.subscription);
    }
    waiter.servedAtLook = listed ? lookCount : waiter.servedAtLook;
    waiters.add(waiter);
    awaitedAtLook = lookCount;
    if (watcher == null && !closed) {
      watcher = Thread.ofVirtual().name("feed-watch").start(this::watch);
    }
  }

  private void watch() {
    try {
      while (isWanted()) {
        long startNanos = System.nanoTime();
        look();
        Thread.sleep(LOOK_EVERY.minusNanos(System.nanoTime() - startNanos));
      }
    } catch (InterruptedException _) {
      // The hub is stopping.
    }
  }

  private synchronized boolean isWanted() {
    if (closed || (waiters.isEmpty() && lookCount - awaitedAtLook > KEPT_LOOKS)) {
      watcher = null;
      cursor = null;
      looks.clear();
    }
    return watcher != null;
  }

  private void look() throws InterruptedException {
    SharedProof proof = null;
    News news = new News();
    try {
      proof = service.newestIndexed();
      gather(proof, news);
    } catch (ApiException | RuntimeException e) {
      boolean expected = e instanceof ApiException || e instanceof DamagedException;
      LOG.log(expected ? Level.DEBUG : Level.ERROR, "New records could not be looked at", e);
      cursor = null;
      news.concernAll();
    }
    wake(proof, news);
  }

  private void gather(SharedProof proof, News news) throws ApiException {
    Roster roster = proof.claim().roster();
    Look last = lastLook();
    if (cursor != null && last != null && last.proof.frontier().equals(proof.frontier())) {
      return;
    }
    ChangeScan.Found found =
        cursor == null
            ? null
            : new ChangeScan(
                    service.state().view().holdings(),
                    outlines,
                    cursor,
                    news.listener(),
                    Integer.MAX_VALUE)
                .upTo(proof.frontier(), roster, NO_HINDSIGHT);
    boolean sawAll = found != null && !found.more() && found.heldBack().isEmpty();
    if (found == null || !sawAll || found.readAgain()) {
      news.concernAll();
    }
    cursor =
        found != null && sawAll ? found.next() : FeedCursor.at(roster.cluster(), proof.frontier());
  }

  private synchronized @Nullable Look lastLook() {
    return looks.peekLast();
  }

  /** With no proof, the streams find out for themselves what is wrong. */
  private synchronized void wake(@Nullable SharedProof proof, News news) {
    lookCount++;
    if (proof == null) {
      looks.clear();
      waiters.forEach(waiter -> waiter.woken.completeExceptionally(new TimeoutException()));
      return;
    }
    looks.add(new Look(proof, news));
    if (looks.size() > KEPT_LOOKS) {
      looks.remove();
    }
    long nowNanos = System.nanoTime();
    for (Iterator<Waiter> each = waiters.iterator(); each.hasNext(); ) {
      Waiter waiter = each.next();
      waiter.concerned = waiter.concerned || news.concerns(waiter.subscription);
      if (isDue(waiter, proof, nowNanos)) {
        // A follower that queries a key after its page must not be shown less.
        service.adopt(proof);
        waiter.woken.complete(proof);
        each.remove();
      }
    }
  }

  private boolean isDue(Waiter waiter, SharedProof proof, long nowNanos) {
    if (waiter.reached.isNewerThan(proof)) {
      return false;
    }
    boolean roundNumber = lookCount % LOOKS_BETWEEN_PAGES == 0;
    return (waiter.concerned
            && (roundNumber || lookCount - waiter.servedAtLook >= LOOKS_BETWEEN_PAGES))
        || period(waiter.subscription, nowNanos) != waiter.period
        || (roundNumber && waiter.changesLabel.test(proof));
  }

  private static long period(Subscription subscription, long nowNanos) {
    long offsetMillis = 7919L * subscription.token().hashCode();
    return Math.floorDiv(nowNanos / 1_000_000 + offsetMillis, WAKE_EVERY.toMillis());
  }

  /** Returns once nothing is waiting for a proof or reading the replica. */
  @Override
  public void close() {
    Thread running;
    synchronized (this) {
      closed = true;
      running = watcher;
    }
    try {
      if (running != null) {
        running.join();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
