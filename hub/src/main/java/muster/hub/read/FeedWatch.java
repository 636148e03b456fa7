package muster.hub.read;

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
import muster.hub.index.Caller;
import muster.hub.index.IndexBehindException;
import muster.hub.index.QueryIndex;
import muster.hub.index.feed.Outlines;
import muster.proof.log.Entry;
import muster.proof.roster.Roster;
import muster.protocol.replica.DamagedException;
import org.jspecify.annotations.Nullable;

/**
 * Looks at new records once for all the streams that are up to date. It wakes those that they
 * concern, and tells each which logs to read.
 */
final class FeedWatch implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(FeedWatch.class.getName());
  private static final Duration LOOK_EVERY = Duration.ofMillis(100);

  /** A stream that was served within so many looks waits for a round number, with all its like. */
  private static final int LOOKS_BETWEEN_PAGES = 5;

  /** Every stream is woken this often, those of one token together. */
  private static final Duration WAKE_EVERY = Duration.ofSeconds(8);

  private static final int KEPT_LOOKS = 20;

  /** A hub that catches up gains more between two looks, and streams then page by themselves. */
  private static final long MAX_LOOK_RECORDS = 500_000;

  /** Stands for the look of a proof that the watch did not offer. */
  static final long NO_LOOK = -1;

  /**
   * Tells a stream to read a page.
   *
   * @param proof the one to read at, which is indexed if the index keeps up
   * @param units the only logs with news for it since its last page; null if any may have
   */
  record Call(long look, SharedProof proof, @Nullable Set<Long> units) {}

  /**
   * A stream whose last page went all the way to a proof.
   *
   * @param look the one that offered that proof, or {@link #NO_LOOK}
   * @param listed whether that page listed records
   */
  record Reached(SharedProof proof, long look, boolean listed) {}

  private record Look(long number, News news) {}

  private static final class Waiter {
    final Subscription subscription;
    final Reached reached;
    final Predicate<SharedProof> changesLabel;
    final CompletableFuture<Call> woken = new CompletableFuture<>();
    final long period;
    boolean concerned;

    Waiter(Subscription subscription, Reached reached, Predicate<SharedProof> changesLabel) {
      this.subscription = subscription;
      this.reached = reached;
      this.changesLabel = changesLabel;
      this.period = period(subscription, System.nanoTime());
    }
  }

  private final ReadService service;
  private final QueryIndex index;
  private final Outlines outlines;
  private final Set<Waiter> waiters = new HashSet<>();
  private final Deque<Look> looks = new ArrayDeque<>();
  private final NewsSources sources = new NewsSources();
  private @Nullable Thread watcher;
  private long lookCount;
  private long awaitedAtLook;
  private boolean closed;

  FeedWatch(ReadService service, QueryIndex index, Outlines outlines) {
    this.index = index;
    this.service = service;
    this.outlines = outlines;
  }

  /** Waits until a stream should read a page. Empty if the watch fails or is held up. */
  Optional<Call> await(
      Subscription subscription, Reached reached, Predicate<SharedProof> changesLabel)
      throws InterruptedException {
    Waiter waiter = new Waiter(subscription, reached, changesLabel);
    enter(waiter);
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

  private synchronized void enter(Waiter waiter) {
    long after = waiter.reached.look;
    waiter.concerned =
        !sources.knowsAllAfter(after)
            || (after < lookCount - looks.size()
                ? sources.after(after, waiter.subscription, 0) == null
                : looks.stream()
                    .anyMatch(
                        look -> look.number > after && look.news.concerns(waiter.subscription)));
    waiters.add(waiter);
    awaitedAtLook = lookCount;
    if (watcher == null && !closed) {
      watcher = Thread.ofVirtual().name("feed-watch").start(this::watch);
    }
  }

  private void watch() {
    try {
      for (SharedProof last = null; isWanted(); ) {
        long startNanos = System.nanoTime();
        last = look(last);
        Thread.sleep(LOOK_EVERY.minusNanos(System.nanoTime() - startNanos));
      }
    } catch (InterruptedException _) {
      // The hub is stopping.
    }
  }

  private synchronized boolean isWanted() {
    if (closed || (waiters.isEmpty() && lookCount - awaitedAtLook > 5 * KEPT_LOOKS)) {
      watcher = null;
    }
    return watcher != null;
  }

  /** Returns the proof that it looked at, if any. */
  private @Nullable SharedProof look(@Nullable SharedProof last) throws InterruptedException {
    try {
      SharedProof proof = service.newestIndexed();
      wake(proof, last == null ? null : newsBetween(last, proof));
      return proof;
    } catch (ApiException | RuntimeException e) {
      if (!(e instanceof ApiException || e instanceof DamagedException)) {
        LOG.log(System.Logger.Level.ERROR, "New records could not be looked at", e);
      }
      sendAway(e);
      return null;
    }
  }

  /** Null if it cannot be told. */
  private @Nullable News newsBetween(SharedProof last, SharedProof proof) throws ApiException {
    Roster roster = proof.claim().roster();
    if (last.era() != proof.era()
        || !roster.hasPrefix(last.claim().roster().entry())
        || recordsIn(proof) - recordsIn(last) > MAX_LOOK_RECORDS) {
      return null;
    }
    try {
      return News.between(
              last.frontier(),
              proof.frontier(),
              roster,
              service.state().view().holdings(),
              outlines)
          .withCompletedCovers(index, proof.frontier(), roster);
    } catch (IndexBehindException _) {
      return null;
    }
  }

  private static long recordsIn(SharedProof proof) {
    return proof.frontier().entries().stream().mapToLong(Entry::size).sum();
  }

  /** The streams then find out for themselves what is wrong. */
  private synchronized void sendAway(Exception cause) {
    waiters.forEach(waiter -> waiter.woken.completeExceptionally(cause));
  }

  private synchronized void wake(SharedProof proof, @Nullable News news) {
    lookCount++;
    if (news == null) {
      sources.forgetUpTo(lookCount);
      looks.clear();
    } else {
      news.addTo(sources, lookCount);
      looks.add(new Look(lookCount, news));
    }
    if (looks.size() > KEPT_LOOKS) {
      looks.remove();
    }
    long nowNanos = System.nanoTime();
    int fewUnits = proof.claim().roster().units().size() / 4 + 1;
    for (Iterator<Waiter> each = waiters.iterator(); each.hasNext(); ) {
      Waiter waiter = each.next();
      waiter.concerned = waiter.concerned || news == null || news.concerns(waiter.subscription);
      if (isDue(waiter, proof, nowNanos)) {
        // A follower that queries a key after its page must not be shown less.
        service.adopt(proof);
        Set<Long> units =
            waiter.concerned
                ? sources.after(waiter.reached.look, waiter.subscription, fewUnits)
                : Set.of();
        waiter.woken.complete(new Call(lookCount, proof, units));
        each.remove();
      }
    }
  }

  private boolean isDue(Waiter waiter, SharedProof proof, long nowNanos) {
    Reached reached = waiter.reached;
    if (reached.proof.isNewerThan(proof)) {
      return false;
    }
    boolean roundNumber = lookCount % LOOKS_BETWEEN_PAGES == 0;
    boolean rested = !reached.listed || lookCount - reached.look >= LOOKS_BETWEEN_PAGES;
    return (waiter.concerned && (roundNumber || rested))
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
