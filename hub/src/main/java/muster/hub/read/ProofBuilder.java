package muster.hub.read;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import muster.hub.pace.LastingLag;
import muster.proof.crypto.Hash;
import muster.proof.file.Proof;
import muster.proof.log.Sizes;
import muster.protocol.Moment;
import muster.protocol.prove.Claim;
import muster.protocol.prove.Prover;
import muster.protocol.view.Holdings;
import muster.protocol.view.HubView;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a proof is built, and for whom. It has no thread and reads no clock but the one it
 * is given, so the simulator runs it too. One thread publishes, one takes turns, and any may ask.
 */
public final class ProofBuilder {
  /** Views come a thousand times a second, and most change nothing for those who wait. */
  private static final long REST_NANOS = 1_000_000;

  /** A longer wait is for a late record or at a hub that lags, and need not be watched closely. */
  private static final long USUAL_WAIT_MILLIS = 400;

  /** Views are then passed over for this part of the rest of the wait. */
  private static final long WAIT_FOR_EACH_PAUSE = 20;

  private static final long MAX_PAUSE_MILLIS = 50;

  /** With a newer proof than this, most of what has changed will change again before the next. */
  private static final long STALE_DRAFT_MILLIS = 250;

  private record Waiter(Need need, CompletableFuture<SharedProof> proof) {}

  private final Supplier<Moment> clock;
  private final Runnable bell;
  private final Consumer<Proof> built;
  private final Prover prover = new Prover();
  private final BuildPace pace;
  private final Queue<Waiter> waiters = new ConcurrentLinkedQueue<>();
  private final AtomicReference<@Nullable CompletableFuture<SharedProof>> order =
      new AtomicReference<>();
  private final AtomicReference<@Nullable CompletableFuture<SharedProof>> orderOfAllHeld =
      new AtomicReference<>();
  private volatile @Nullable SharedProof ofAllHeld;
  private volatile @Nullable Published published;
  private volatile @Nullable SharedProof latest;

  /** Of those who waited at the last turn. A view that will not do for it needs no turn. */
  private volatile @Nullable Moment earliestNeed;

  private volatile long pausedUntilMillis = Long.MIN_VALUE;
  private @Nullable SharedProof lastShared;
  private @Nullable Moment seemedCurrentSince;
  private long workedAtMillis = Long.MIN_VALUE / 2;

  /**
   * @param bell asks for a {@link #turn}, once the last one's rest is over
   * @param built is told of each proof, as the last step of its build
   */
  public ProofBuilder(
      Supplier<Moment> clock, LastingLag lag, Runnable bell, Consumer<Proof> built) {
    this.clock = clock;
    this.pace = new BuildPace(lag);
    this.bell = bell;
    this.built = built;
  }

  /** Called from one thread. Never blocks. */
  public void publish(HubView view) {
    Published before = published;
    published = before == null ? new Published(view, 0, clock.get()) : before.then(view, clock);
    Moment since = earliestNeed;
    if (since != null
        && hasWaiters()
        && clock.get().millis() >= pausedUntilMillis
        && Prover.isNearlyHeard(view, since)) {
      bell.run();
    }
  }

  /** Whether anyone waits for a proof {@link #meeting} a need. */
  public boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  /** Null until the first view. No other method may be used before that. */
  @Nullable Published published() {
    return published;
  }

  /** How long ordinary reads share one proof. */
  long intervalMillis() {
    return pace.intervalMillis();
  }

  /** While reads keep coming, no shared proof gets this old. */
  long quietMillis() {
    return pace.longestMillis() + BuildPace.MAX_MILLIS;
  }

  /** The last proof if it {@link #isNew}, and otherwise the next. */
  public CompletableFuture<SharedProof> newest() {
    return within(pace.intervalMillis());
  }

  /** The same for followers of changes, who see a record only once a proof has it. */
  CompletableFuture<SharedProof> newestForFollowers() {
    return within(pace.followedIntervalMillis());
  }

  /** A proof with all that the hub holds now, current or not. */
  CompletableFuture<SharedProof> ofAllHeld() {
    SharedProof last = lastOfAllHeld();
    return last != null ? CompletableFuture.completedFuture(last) : place(orderOfAllHeld);
  }

  private @Nullable SharedProof lastOfAllHeld() {
    SharedProof last = ofAllHeld;
    Holdings held = Objects.requireNonNull(published).view().holdings();
    return last != null && last.claim().version() == held.version() && !isSpent(last, clock.get())
        ? last
        : null;
  }

  private CompletableFuture<SharedProof> within(long intervalMillis) {
    SharedProof last = latestIfNew(intervalMillis);
    return last != null ? CompletableFuture.completedFuture(last) : place(order);
  }

  private CompletableFuture<SharedProof> place(
      AtomicReference<@Nullable CompletableFuture<SharedProof>> wanted) {
    CompletableFuture<SharedProof> next =
        Objects.requireNonNull(wanted.updateAndGet(o -> o == null ? new CompletableFuture<>() : o));
    bell.run();
    return next;
  }

  /** The first proof that meets the need. A reader who gives up must cancel it. */
  public CompletableFuture<SharedProof> meeting(Need need) {
    Waiter waiter = new Waiter(need, new CompletableFuture<>());
    waiters.add(waiter);
    var _ = waiter.proof.whenComplete((_, _) -> waiters.remove(waiter));
    bell.run();
    return waiter.proof;
  }

  /** Whether the proof was for one reader, has been withdrawn, or was complete and no longer is. */
  boolean isSpent(SharedProof proof, Moment now) {
    Published state = Objects.requireNonNull(published);
    return proof.choice() == SharedProof.Choice.CHALLENGED
        || proof.choice() == SharedProof.Choice.LEAN
        || proof.era() != state.era()
        || (proof.claim().asOf() != null
            && !proof.claim().completeAt(now, Long.MAX_VALUE, state.view()));
  }

  /** Whether another proof is not yet worth its cost, unless this one {@link #isSpent}. */
  boolean isNew(SharedProof proof, Moment now) {
    return isNew(proof, now, pace.intervalMillis());
  }

  private boolean isNew(SharedProof proof, Moment now, long intervalMillis) {
    long ageMillis = now.millisSince(proof.builtAt());
    return ageMillis < intervalMillis
        || (proof.claim().asOf() != null
            && ageMillis < BuildPace.MAX_MILLIS
            && proof.claim().version()
                == Objects.requireNonNull(published).view().holdings().version());
  }

  private @Nullable SharedProof latestIfNew(long intervalMillis) {
    SharedProof last = latest;
    Moment now = clock.get();
    return last != null && !isSpent(last, now) && isNew(last, now, intervalMillis) ? last : null;
  }

  /** Builds what readers wait for, if it can. Returns how many nanoseconds to rest afterwards. */
  public long turn() {
    // Taken before the view, so that the proof is no older than any read that waits for it.
    CompletableFuture<SharedProof> ordered = order.getAndSet(null);
    CompletableFuture<SharedProof> orderedWhole = orderOfAllHeld.getAndSet(null);
    try {
      serveWaiters();
      if (orderedWhole != null) {
        SharedProof whole = build(null, true);
        ofAllHeld = whole;
        orderedWhole.complete(whole);
      }
      if (ordered != null) {
        SharedProof last = latestIfNew(pace.followedIntervalMillis());
        ordered.complete(last != null ? last : build(null));
      }
    } catch (RuntimeException e) {
      waiters.forEach(waiter -> waiter.proof.completeExceptionally(e));
      Stream.of(ordered, orderedWhole)
          .filter(Objects::nonNull)
          .forEach(each -> each.completeExceptionally(e));
    }
    return Math.max(REST_NANOS, pace.takeRestNanos(clock.get().monotonicNanos()));
  }

  private void serveWaiters() {
    // Set before the view is taken, so that any later view is tested against it.
    Moment earliest =
        waiters.stream()
            .map(waiter -> waiter.need.since())
            .min(Comparator.comparingLong(Moment::monotonicNanos))
            .orElse(null);
    earliestNeed = earliest;
    Published state = published;
    if (state == null || earliest == null) {
      return;
    }
    HubView view = state.view();
    pausedUntilMillis = pauseEnd(view, earliest);
    workAhead(view, earliest);
    Prover.prepare(view, earliest);
    Need easiest = null;
    for (Waiter waiter : waiters) {
      Need need = waiter.need;
      if (waiter.proof.isDone() || !need.heldIn(view.holdings())) {
        continue;
      }
      if (need.leanAt() != null) {
        offerLean(waiter, need.leanAt(), state);
      } else if (need.challenge() != null) {
        if (Prover.seemsToAnswer(view, clock.get(), need.challenge())) {
          offer(waiter, build(need.challenge()));
        }
      } else if (easiest == null
          || need.since().monotonicNanos() - easiest.since().monotonicNanos() < 0) {
        easiest = need;
      }
    }
    // A view that is not current for the earliest moment is current for no later one.
    if (easiest != null && Prover.seemsCurrentSince(view, easiest.since())) {
      if (!pace.mayShare(clock.get().monotonicNanos())) {
        bell.run();
        return;
      }
      SharedProof proof = build(null);
      for (Waiter waiter : waiters) {
        if (waiter.need.challenge() == null && waiter.need.leanAt() == null) {
          offer(waiter, proof);
        }
      }
    }
  }

  /** Uses a wait for the peers' reports, unless a recent proof has left little to do. */
  private void workAhead(HubView view, Moment earliest) {
    long nowMillis = clock.get().millis();
    if (earliest.millis() - workedAtMillis > STALE_DRAFT_MILLIS
        && !view.damaged()
        && !Prover.isNearlyHeard(view, earliest)) {
      workedAtMillis = nowMillis;
      prover.workAhead(view);
    }
  }

  /**
   * There is a pause only in a wait for records, since more views are sure to follow those. A hub
   * that is not current for the earliest moment keeps every reader waiting.
   */
  private long pauseEnd(HubView view, Moment earliest) {
    long nowMillis = clock.get().millis();
    long sinceMillis = earliest.millis();
    if (nowMillis - sinceMillis <= USUAL_WAIT_MILLIS || !Prover.isHeard(view, earliest)) {
      return nowMillis;
    }
    if (earliest.equals(seemedCurrentSince) || Prover.seemsCurrentSince(view, earliest)) {
      seemedCurrentSince = earliest;
      sinceMillis =
          waiters.stream().mapToLong(each -> each.need.since().millis()).max().orElse(nowMillis);
    }
    long overdueMillis = nowMillis - sinceMillis - USUAL_WAIT_MILLIS;
    return nowMillis + Math.clamp(overdueMillis / WAIT_FOR_EACH_PAUSE, 0, MAX_PAUSE_MILLIS);
  }

  private static void offer(Waiter waiter, SharedProof proof) {
    if (waiter.need.metBy(proof)) {
      waiter.proof.complete(proof);
    }
  }

  private void offerLean(Waiter waiter, Moment asked, Published state) {
    Moment start = clock.get();
    Claim claim =
        prover.proveLean(state.view(), start, waiter.need.since(), asked, waiter.need.challenge());
    if (claim != null) {
      noteBuilt(claim, start);
      // It may be ahead of the latest proof in some logs, so the next has all that is held.
      latest = null;
      waiter.proof.complete(new SharedProof(claim, state.era(), start, SharedProof.Choice.LEAN));
    }
  }

  private void noteBuilt(Claim claim, Moment start) {
    workedAtMillis = start.millis();
    built.accept(claim.proof());
    pace.built(clock.get().monotonicNanos() - start.monotonicNanos(), claim.proof().size());
  }

  private SharedProof build(@Nullable Hash challenge) {
    return build(challenge, false);
  }

  private SharedProof build(@Nullable Hash challenge, boolean allHeld) {
    Published state = Objects.requireNonNull(published);
    HubView view = state.view();
    Moment start = clock.get();
    long maxAgeMillis = view.roster().maxAgeMillis();
    Claim claim =
        challenge == null
            ? prover.proveOver(
                view,
                start,
                maxAgeMillis,
                allHeld ? view.holdings().sizes() : floor(view, start),
                waiters.stream()
                    .map(Waiter::need)
                    .filter(need -> need.heldIn(view.holdings()))
                    .map(Need::since)
                    .toList())
            : prover.proveAfter(view, start, maxAgeMillis, challenge);
    var choice = challenge == null ? SharedProof.Choice.NEWEST : SharedProof.Choice.CHALLENGED;
    SharedProof proof = new SharedProof(claim, state.era(), start, choice);
    noteBuilt(claim, start);
    if (challenge == null) {
      pace.shared(proof.bytesBeside(lastShared), clock.get().monotonicNanos());
      lastShared = proof;
    }
    latest = proof;
    return proof;
  }

  /** An ordinary read after a quiet spell may follow a write, so it gets all that is held. */
  private Sizes floor(HubView view, Moment now) {
    SharedProof last = latest;
    List<Need> needs = waiters.stream().map(Waiter::need).toList();
    return last == null || (needs.isEmpty() && now.millisSince(last.builtAt()) > quietMillis())
        ? view.holdings().sizes()
        : MinimumFrontier.of(view, now, last.frontier(), needs);
  }
}
