package muster.lab.timed;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import muster.lab.scenario.Scenario;

/**
 * Advances all computers together, in steps too short for a packet to arrive in the step that sent
 * it. Within a step they are independent, so threads share them out, and each runs with a warm
 * cache.
 */
final class Stepper implements AutoCloseable {
  /** Shorter steps hold too little work to be worth waking threads for. */
  private static final long MIN_SHARED_STEP_NANOS = Computer.MILLI;

  private final List<Computer> computers;
  private final List<SharedLink> bottlenecks = new ArrayList<>();
  private final int helpers;
  private final ExecutorService pool =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("sim-", 0).daemon().factory());

  Stepper(List<Computer> computers, Scenario scenario, int threads) {
    for (Scenario.Bottleneck each : scenario.bottlenecks()) {
      bottlenecks.add(new SharedLink(each.one(), each.other(), each.mbit()));
      bottlenecks.add(new SharedLink(each.other(), each.one(), each.mbit()));
    }
    this.computers = computers;
    this.helpers = threads - 1;
  }

  /** Does all that is due before this time. */
  void advance(long untilNanos, long stepNanos) {
    List<Computer> due = new ArrayList<>();
    for (long fromNanos = firstNanos(); fromNanos < untilNanos; fromNanos = firstNanos()) {
      long toNanos = Math.min(untilNanos, fromNanos + stepNanos);
      bottlenecks.forEach(bottleneck -> bottleneck.advance(toNanos));
      due.clear();
      for (Computer computer : computers) {
        if (computer.nextNanos() < toNanos) {
          due.add(computer);
        }
      }
      step(
          due,
          toNanos,
          stepNanos < MIN_SHARED_STEP_NANOS ? 0 : Math.clamp(due.size() - 1L, 0, helpers));
      due.forEach(computer -> computer.card.flush(bottlenecks));
    }
  }

  private void step(List<Computer> due, long toNanos, int helping) {
    AtomicInteger taken = new AtomicInteger();
    Runnable share =
        () -> {
          for (int i = taken.getAndIncrement(); i < due.size(); i = taken.getAndIncrement()) {
            due.get(i).advance(toNanos);
          }
        };
    List<CompletableFuture<Void>> others =
        Stream.generate(() -> CompletableFuture.runAsync(share, pool)).limit(helping).toList();
    share.run();
    others.forEach(CompletableFuture::join);
  }

  private long firstNanos() {
    long first = EventQueue.NEVER;
    for (Computer computer : computers) {
      first = Math.min(first, computer.nextNanos());
    }
    for (SharedLink bottleneck : bottlenecks) {
      first = Math.min(first, bottleneck.nextNanos());
    }
    return first;
  }

  @Override
  public void close() {
    pool.close();
  }
}
