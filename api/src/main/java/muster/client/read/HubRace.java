package muster.client.read;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import muster.api.Words;
import muster.io.os.RunningClock;
import org.jspecify.annotations.Nullable;

/**
 * One hedged request. It goes to the first hub, and to another whenever one fails, falls silent or
 * has no good answer. A hub that is only slow to answer passes its probes, so its work is not
 * repeated elsewhere. No request is given up before another has won, so a false alarm loses
 * nothing.
 */
final class HubRace<T> {
  /** How long a probe may take. It grows with each that is late, in case the link is just slow. */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  /** Between requests to a hub that is unavailable, while all the others are silent. */
  private static final Duration ASK_AGAIN = Duration.ofSeconds(1);

  /** A hub that is cut off has others with it, so several more are asked at once. */
  private static final int SECOND_OPINIONS = 4;

  /**
   * @param good whether an answer leaves no reason to ask elsewhere
   * @param probe a small request, which says whether the hub could give a good answer
   * @param quiet how long a hub may take before it is probed
   * @param limit after this long no more hubs are asked
   */
  record Rules<T>(
      Predicate<T> good, ReadConnection.Call<Boolean> probe, Duration quiet, Duration limit) {}

  record Won<T>(HubConnection hub, T answer) {}

  private final class Attempt {
    final HubConnection hub;
    long quietSinceNanos = RunningClock.PROCESS.nanos();
    boolean probing;
    boolean replaced;
    boolean ended;
    boolean hasRefused;
    @Nullable T answer;
    @Nullable Throwable failure;

    Attempt(HubConnection hub) {
      this.hub = hub;
    }
  }

  private final Iterator<HubConnection> untried;
  private final Rules<T> rules;
  private final ReadConnection.Call<T> call;
  private final long startNanos = RunningClock.PROCESS.nanos();

  /** All other state belongs to the calling thread, which runs these. */
  private final BlockingQueue<Runnable> events = new LinkedBlockingQueue<>();

  private final List<Attempt> attempts = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private long patienceNanos = PATIENCE.toNanos();
  private boolean widened;
  private boolean over;

  HubRace(List<HubConnection> inOrder, Rules<T> rules, ReadConnection.Call<T> call) {
    this.untried = inOrder.iterator();
    this.rules = rules;
    this.call = call;
  }

  /** The first good answer, or else that of the earliest hub. Any other is closed if it can be. */
  Won<T> run() throws IOException {
    try {
      startNext();
      Attempt winner;
      while ((winner = winner()) == null) {
        Runnable event = events.poll(watch(), TimeUnit.NANOSECONDS);
        if (event != null) {
          event.run();
        }
      }
      T answer = winner.answer;
      if (answer == null) {
        throw failureOf(winner);
      }
      winner.answer = null;
      return new Won<>(winner.hub, answer);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while asking a hub.");
    } finally {
      threads.forEach(Thread::interrupt);
      if (attempts.size() > 1 || !attempts.getFirst().ended) {
        Thread.ofVirtual().start(this::closeUnused);
      }
    }
  }

  /** The hubs that were asked. */
  List<HubConnection> asked() {
    return attempts.stream().map(attempt -> attempt.hub).toList();
  }

  private @Nullable Attempt winner() {
    for (Attempt attempt : attempts) {
      if (attempt.answer != null ? rules.good.test(attempt.answer) : isFinal(attempt.failure)) {
        return attempt;
      }
    }
    Attempt poor = attempts.stream().filter(a -> a.answer != null).findFirst().orElse(null);
    if (poor != null) {
      return attempts.stream().allMatch(a -> a.ended || a.replaced) ? poor : null;
    }
    return attempts.stream().allMatch(a -> a.ended)
        ? attempts.stream()
            .filter(a -> a.failure instanceof ApiException)
            .findFirst()
            .orElse(attempts.getFirst())
        : null;
  }

  /** Whether every hub would refuse the request so. */
  private static boolean isFinal(@Nullable Throwable failure) {
    return failure instanceof ApiException refusal
        ? refusal.httpStatus() < HttpURLConnection.HTTP_INTERNAL_ERROR
        : failure instanceof Error;
  }

  private IOException failureOf(Attempt attempt) {
    return switch (Objects.requireNonNull(attempt.failure)) {
      case RuntimeException e -> throw e;
      case Error e -> throw e;
      case ApiException e -> e;
      case Throwable e ->
          new IOException(
              "Asked %s in vain. %s".formatted(Words.count(attempts.size(), "hub"), e.getMessage()),
              e);
    };
  }

  /** Probes the quiet hubs and replaces the silent ones. Returns the time until it must again. */
  private long watch() {
    long waitNanos = Long.MAX_VALUE;
    for (Attempt attempt : attempts) {
      long quietNanos = RunningClock.PROCESS.nanos() - attempt.quietSinceNanos;
      if (attempt.failure instanceof ApiException && awaitsOnlySilentHubs()) {
        if (quietNanos >= ASK_AGAIN.toNanos()) {
          ask(attempt);
        } else {
          waitNanos = Math.min(waitNanos, ASK_AGAIN.toNanos() - quietNanos);
        }
      }
      if (attempt.ended || attempt.replaced) {
        continue;
      }
      // On a thin link, a probe waits behind the very answer that is coming.
      long leftNanos =
          attempt.hub.openingNanos()
              + (attempt.probing
                  ? patienceNanos - Math.min(quietNanos, attempt.hub.silentNanos())
                  : rules.quiet.toNanos() - quietNanos);
      if (leftNanos <= 0) {
        events.add(attempt.probing ? () -> noteSilence(attempt) : () -> probe(attempt));
        return 0;
      }
      waitNanos = Math.min(waitNanos, leftNanos);
    }
    return waitNanos;
  }

  private void noteSilence(Attempt attempt) {
    patienceNanos += PATIENCE.toNanos() / 4;
    replace(attempt);
  }

  private void startNext() {
    boolean late =
        !attempts.isEmpty() && RunningClock.PROCESS.nanos() - startNanos > rules.limit.toNanos();
    if (late || !untried.hasNext()) {
      return;
    }
    Attempt attempt = new Attempt(untried.next());
    attempts.add(attempt);
    ask(attempt);
  }

  /** They may take a minute to fail, in which a hub that has just started comes to serve. */
  private boolean awaitsOnlySilentHubs() {
    return attempts.stream().allMatch(a -> a.replaced)
        && attempts.stream().anyMatch(a -> !a.ended && !a.hasRefused);
  }

  private void ask(Attempt attempt) {
    attempt.ended = false;
    attempt.failure = null;
    start(() -> {
      try {
        T answer = call.at(attempt.hub);
        events.add(() -> answered(attempt, answer));
      } catch (IOException | RuntimeException | Error e) {
        events.add(() -> failed(attempt, e));
      }
    });
  }

  private void answered(Attempt attempt, T answer) {
    attempt.ended = true;
    attempt.answer = answer;
    if (!rules.good.test(answer)) {
      widen();
    }
  }

  private void failed(Attempt attempt, Throwable failure) {
    attempt.ended = true;
    attempt.failure = failure;
    attempt.hasRefused |= failure instanceof ApiException;
    attempt.quietSinceNanos = RunningClock.PROCESS.nanos();
    if (!isFinal(failure)) {
      replace(attempt);
    }
  }

  private void probe(Attempt attempt) {
    if (attempt.probing) {
      return;
    }
    attempt.probing = true;
    attempt.quietSinceNanos = RunningClock.PROCESS.nanos();
    start(() -> {
      try {
        boolean promising = rules.probe.at(attempt.hub);
        events.add(() -> probed(attempt, promising));
      } catch (IOException | RuntimeException _) {
        events.add(() -> replace(attempt));
      }
    });
  }

  private void probed(Attempt attempt, boolean promising) {
    attempt.probing = false;
    attempt.quietSinceNanos = RunningClock.PROCESS.nanos();
    if (!promising) {
      widen();
    }
  }

  /** With some answer at hand, a reader is not kept waiting while every silent hub is tried. */
  private void replace(Attempt attempt) {
    if (!attempt.replaced && (attempt.ended || attempts.stream().allMatch(a -> a.answer == null))) {
      startNext();
    }
    attempt.replaced = true;
  }

  private void widen() {
    for (int i = 0; !widened && i < SECOND_OPINIONS; i++) {
      startNext();
    }
    widened = true;
  }

  private void start(Runnable work) {
    if (!over) {
      threads.add(Thread.ofVirtual().name("hub-request").start(work));
    }
  }

  /** It takes over the state from the calling thread. */
  private void closeUnused() {
    over = true;
    try {
      for (Thread thread : threads) {
        thread.join();
      }
      events.forEach(Runnable::run);
      for (Attempt attempt : attempts) {
        if (attempt.answer instanceof Closeable unused) {
          unused.close();
        }
      }
    } catch (IOException | InterruptedException _) {
      // The hub closes an idle connection by itself.
    }
  }
}
