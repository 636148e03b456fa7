package muster.hub.api;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import muster.client.read.ApiException;
import muster.hub.read.ReadLimiter;
import muster.hub.read.Reads;
import org.jspecify.annotations.Nullable;

/**
 * {@code /health}: whether a read gets through, found by making one. It needs no token, so all
 * callers share one trial read a second, and learn nothing of the records.
 */
final class HealthRoute {
  static final Duration PATIENCE = Duration.ofSeconds(8);

  private static final Duration TRIAL_EVERY = Duration.ofSeconds(1);

  private record Trial(Future<Boolean> read, long startNanos) {}

  private final Reads reads;
  private final ReadLimiter turns;
  private final @Nullable ServedCertificate certificate;
  private final Duration patience;
  private @Nullable Trial last;

  HealthRoute(
      Reads reads, ReadLimiter turns, @Nullable ServedCertificate certificate, Duration patience) {
    this.reads = reads;
    this.turns = turns;
    this.certificate = certificate;
    this.patience = patience;
  }

  Route route() {
    return Route.get("/health", Role.ANYONE, Set.of(), _ -> answer())
        .disclosing(Disclosure.NO_RECORDS);
  }

  Reply answer() throws ApiException, InterruptedException {
    String expiry = certificate == null ? null : certificate.expiry();
    if (expiry != null) {
      throw new ApiException(503, expiry);
    }
    Trial trial = trial();
    try {
      long leftNanos = trial.startNanos + patience.toNanos() - System.nanoTime();
      trial.read.get(leftNanos, TimeUnit.NANOSECONDS);
      return Reply.json(Map.of("status", "serving"));
    } catch (TimeoutException _) {
      throw new ApiException(503, "The hub's reads do not finish. Ask another hub.");
    } catch (ExecutionException _) {
      throw new ApiException(503, "The hub cannot serve now. Its status and its log say why.");
    }
  }

  private synchronized Trial trial() {
    long nowNanos = System.nanoTime();
    if (last == null
        || (last.read.isDone() && nowNanos - last.startNanos > TRIAL_EVERY.toNanos())) {
      FutureTask<Boolean> read = new FutureTask<>(this::read);
      Thread.ofVirtual().name("health").start(read);
      last = new Trial(read, nowNanos);
    }
    return last;
  }

  private boolean read() throws IOException, InterruptedException {
    return turns.take(() -> {
      reads.requireServing();
      return true;
    });
  }
}
